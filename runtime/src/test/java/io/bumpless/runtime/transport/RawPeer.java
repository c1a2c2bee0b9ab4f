package io.bumpless.runtime.transport;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/** A blocking implementation of the framing, which can also send invalid frames. */
final class RawPeer implements Closeable {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final int TIMEOUT_MS = 30_000;

  private final SSLSocket socket;
  private final int protocolVersion;

  /** Connects with {@code credential}, or with no certificate if that is null. */
  RawPeer(Member node, Credential credential, Credential trust) throws Exception {
    this(node, credential, trust, Transport.TrafficClass.CYCLE);
  }

  RawPeer(Member node, Credential credential, Credential trust, Transport.TrafficClass trafficClass)
      throws Exception {
    protocolVersion =
        credential != null && credential.identity().kind().isNode()
            ? FormatVersions.NODE_PROTOCOL
            : FormatVersions.SUBSTATION_PROTOCOL;
    Socket tcp = new Socket(node.host(), node.port());
    tcp.setSoTimeout(TIMEOUT_MS);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(
        credential == null ? null : new KeyManager[] {credential.getKeyManager()},
        new TrustManager[] {trust.createTrustManager(_ -> true)},
        null);
    tcp.getOutputStream().write(trafficClass.ordinal());
    socket = (SSLSocket) context.getSocketFactory().createSocket(tcp, null, node.port(), true);
  }

  RawPeer sendHello(int version) throws IOException {
    return sendFrame(
        ByteBuffer.allocate(12).putInt(version).putLong(socket.getLocalPort()).array());
  }

  /** Throws if the node refuses the certificate. */
  RawPeer exchangeHello() throws IOException {
    sendHello(protocolVersion).readFrame();
    return this;
  }

  RawPeer sendMessage(Message message) throws IOException {
    return sendFrame(CODEC.encode(message));
  }

  RawPeer sendFrame(byte[] body) throws IOException {
    return sendBytes(
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array());
  }

  RawPeer sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  byte[] readBytes(int count) throws IOException {
    return socket.getInputStream().readNBytes(count);
  }

  /** Returns the next frame that is not a receipt. */
  byte[] readFrame() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] body = input.readNBytes(input.readInt());
    return body.length == 0 ? readFrame() : body;
  }

  String readRejection() throws IOException {
    return ((SubstationReply.Rejected) CODEC.decode(readFrame())).reason();
  }

  Certificate getNodeCertificate() throws IOException {
    return socket.getSession().getPeerCertificates()[0];
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
