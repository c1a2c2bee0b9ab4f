package io.bumpless.runtime.transport;

import io.bumpless.protocol.Message;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.security.Identity;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Turns one authenticated peer's bytes into messages, within its limits and permissions. */
final class MessageReader {
  private static final int MAX_NODE_FRAME_BYTES = 256 << 20;
  private static final int MAX_CLIENT_FRAME_BYTES = 2 << 20;

  private final Endpoint endpoint;
  private final Identity peer;
  private final FrameDecoder decoder;

  /** The size of the decoder's buffer, as last reported to {@link ClientLimits}. */
  private int reportedBufferBytes;

  MessageReader(Endpoint endpoint, Identity peer) {
    this.endpoint = endpoint;
    this.peer = peer;
    decoder =
        new FrameDecoder(peer.kind().isNode() ? MAX_NODE_FRAME_BYTES : MAX_CLIENT_FRAME_BYTES);
  }

  /** Charges the peer for {@code plaintext}. Call it before {@link #readBody}. */
  void admitBytes(ByteBuffer plaintext) throws ProtocolException {
    endpoint.clientLimits.admitBytes(peer, plaintext.remaining(), System.nanoTime());
  }

  /** See {@link FrameDecoder#readBody}. */
  @Nullable ByteBuffer readBody(ByteBuffer plaintext) throws ProtocolException {
    ByteBuffer body = decoder.readBody(plaintext);
    if (body == null && !reportBufferSize(decoder.getBufferBytes())) {
      throw new ProtocolException(
          "the incomplete frames of this certificate exceed the limit of "
              + ClientLimits.MAX_BUFFER_BYTES
              + " bytes");
    }
    return body;
  }

  /** Returns the message in a {@code body} that {@code pool} has read, or null for a receipt. */
  @Nullable Message decodeMessage(ByteBuffer body, ConnectionPool pool) throws ProtocolException {
    endpoint.clientLimits.admitFrame(peer, body, System.nanoTime());
    if (!body.hasRemaining()) {
      return null;
    }
    Message message =
        pool.trafficClass == TrafficClass.CYCLE && pool.entriesCodec.canRead(body)
            ? pool.entriesCodec.readMessage(body)
            : endpoint.codec.decode(body);
    if (!MessagePolicy.isAllowed(peer.kind(), endpoint.identity.kind(), message)) {
      throw new ProtocolException(
          "kind=" + peer.kind() + " may not send " + message.getClass().getSimpleName());
    }
    return message;
  }

  boolean isFrameIncomplete() {
    return decoder.isFrameIncomplete();
  }

  /** Returns the buffer to the peer's limit. */
  void close() {
    reportBufferSize(0);
  }

  /** Returns false if the peer's buffers exceed their limit. */
  private boolean reportBufferSize(int sizeBytes) {
    int growthBytes = sizeBytes - reportedBufferBytes;
    reportedBufferBytes = sizeBytes;
    return endpoint.clientLimits.resizeBuffers(peer, growthBytes);
  }
}
