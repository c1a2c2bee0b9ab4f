package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.MalformedDataException;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection. Each frame is a 32-bit length and a body. The first body in each direction is
 * a hello; an empty body only shows that the peer is receiving; any other is a message.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  static final int PROTOCOL_VERSION = 1;
  private static final int MAX_HANDSHAKE_SWEEPS = 20;
  private static final int HELLO_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_NODE_FRAME_BYTES = 256 << 20;
  private static final int MAX_CLIENT_FRAME_BYTES = 2 << 20;

  /** The queue length above which senders are asked to wait. */
  private static final int WRITABLE_BYTES = 1 << 20;

  /** The queue lengths above which messages are dropped. */
  private static final int MAX_NODE_QUEUE_BYTES = 64 << 20;

  private static final int MAX_CLIENT_QUEUE_BYTES = 8 << 20;

  /** The count of messages waiting for the cycle loop at which a bulk connection stops reading. */
  private static final int MAX_UNDELIVERED_COUNT = 64;

  private final ConnectionPool pool;
  private final Endpoint endpoint;
  private final Channel channel;
  private final @Nullable Member dialedMember;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicInteger undeliveredCount = new AtomicInteger();
  private volatile @Nullable Identity peer;

  /** The name under which the role knows the peer; null until the peer's hello. */
  private volatile @Nullable String peerName;

  private final X509Certificate localCertificate;
  private @Nullable X509Certificate peerCertificate;
  private @Nullable ByteBuf unflushedFrames;
  private boolean owesReceipt;
  private boolean isAwaitingData = true;
  private boolean hasReceivedData;
  private int silentSweepCount;
  private int failedAttemptCount;

  /** Takes over {@code channel}. {@code dialedMember} is null if the peer opened it. */
  Connection(
      ConnectionPool pool, Endpoint endpoint, Channel channel, @Nullable Member dialedMember) {
    this.pool = pool;
    this.endpoint = endpoint;
    this.channel = channel;
    this.dialedMember = dialedMember;
    this.localCertificate = endpoint.credential.certificate();
    reserveFrame(HELLO_BYTES).writeInt(PROTOCOL_VERSION).writeLong(endpoint.instanceId);
  }

  /** Starts TLS on the connected channel. */
  void startHandshake() {
    channel.pipeline().addLast(endpoint.createSslHandler(channel, dialedMember != null), this);
  }

  @Nullable Identity getPeer() {
    return peer;
  }

  @Nullable String getPeerName() {
    return peerName;
  }

  /**
   * After failed attempts to reach a peer, this one waits longer, and its failure is rarely logged.
   */
  void setFailedAttemptCount(int count) {
    failedAttemptCount = count;
  }

  boolean hasShortQueue() {
    return queuedBytes.get() < WRITABLE_BYTES;
  }

  void sendMessage(Message message) {
    boolean isNode = dialedMember != null;
    if (channel.isOpen()
        && queuedBytes.get() < (isNode ? MAX_NODE_QUEUE_BYTES : MAX_CLIENT_QUEUE_BYTES)) {
      ByteSink sink = pool.getEmptySink();
      endpoint.codec.encode(message, sink);
      ByteBuffer body = sink.toByteBuffer();
      reserveFrame(body.remaining()).writeBytes(body);
    }
  }

  /** Writes the frames since the last flush together, once the peer is authenticated. */
  void flushFrames() {
    if (unflushedFrames != null && peer != null) {
      ByteBuf frames = unflushedFrames;
      unflushedFrames = null;
      int sizeBytes = frames.readableBytes();
      channel.writeAndFlush(frames).addListener(_ -> queuedBytes.addAndGet(-sizeBytes));
    }
  }

  /**
   * Sends a due receipt, and closes the connection if the peer's is overdue. After a partition, a
   * new connection works long before TCP would retransmit on the old one.
   */
  void sweep(int maxSilentSweepCount) {
    // A handshake that times out on an overloaded machine would only be repeated, and add load.
    int limit = peerName == null && hasReceivedData ? MAX_HANDSHAKE_SWEEPS : maxSilentSweepCount;
    if (peerName == null) {
      limit += Math.min(failedAttemptCount, 2 * maxSilentSweepCount);
    }
    if (isAwaitingData && ++silentSweepCount > limit) {
      closeWithCause(new IOException("the peer does not respond"));
    } else if (owesReceipt && peerName != null) {
      reserveFrame(0);
    }
  }

  /** Closes the connection if the peer's certificate has expired or is revoked. */
  void recheckPeer() {
    try {
      if (peerCertificate != null) {
        endpoint.credential.recheckCertificate(peerCertificate);
      }
    } catch (CertificateException e) {
      closeWithCause(e);
    }
  }

  boolean hasOutdatedCertificate() {
    return !localCertificate.equals(endpoint.credential.certificate());
  }

  void closeWithCause(Throwable cause) {
    if (channel.isOpen()) {
      Object remote = dialedMember != null ? dialedMember.name() : channel.remoteAddress();
      if (Integer.bitCount(failedAttemptCount) <= 1) {
        pool.logFailure(peerName != null ? peerName : remote, cause);
      }
      // Closing below the TLS handler does not wait for the peer to take a close_notify.
      ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
      var _ = tls == null ? channel.close() : tls.close();
    }
  }

  void releaseFrames() {
    if (unflushedFrames != null) {
      unflushedFrames.release();
      unflushedFrames = null;
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        authenticatePeer(context);
      } else {
        closeWithCause(handshake.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    ByteBuf body = (ByteBuf) frame;
    try {
      String sender = peerName;
      if (!channel.isOpen()) {
        return;
      } else if (sender == null) {
        handleHello(body);
      } else {
        endpoint.clientLimits.admitFrame(requireNonNull(peer), body.nioBuffer(), System.nanoTime());
        if (body.isReadable()) {
          handleMessage(sender, endpoint.codec.decode(body.nioBuffer()));
        }
      }
    } catch (ProtocolException | MalformedDataException e) {
      rejectPeer(e);
    } finally {
      body.release();
    }
  }

  /** Counts parts of frames too, because a large one takes long on a slow link. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    hasReceivedData = true;
    if (peerName != null) {
      isAwaitingData = false;
      silentSweepCount = 0;
      owesReceipt = dialedMember == null && unflushedFrames == null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      rejectPeer(cause);
    } else {
      closeWithCause(cause);
    }
  }

  /** Closes the connection. A client is told the cause, because it cannot read this node's log. */
  private void rejectPeer(Throwable cause) {
    Identity identity = peer;
    if (identity != null && !identity.kind().isNode()) {
      sendMessage(new SubstationReply.Rejected(String.valueOf(cause.getMessage())));
      flushFrames();
    }
    closeWithCause(cause);
  }

  private void authenticatePeer(ChannelHandlerContext context)
      throws IOException, CertificateException {
    var session = context.pipeline().get(SslHandler.class).engine().getSession();
    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
    // A resumed TLS session bypasses the trust manager.
    endpoint.credential.recheckCertificate(certificate);
    peerCertificate = certificate;
    Identity identity = Identity.fromCertificate(certificate);
    if (dialedMember != null
        && !(identity.kind().isNode() && identity.name().equals(dialedMember.name()))) {
      throw new CertificateException("the peer's certificate has name=" + identity.name());
    }
    int maxFrameBytes = identity.kind().isNode() ? MAX_NODE_FRAME_BYTES : MAX_CLIENT_FRAME_BYTES;
    context
        .pipeline()
        .addBefore(
            context.name(),
            null,
            new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES));
    peer = identity;
    flushFrames();
  }

  private void handleHello(ByteBuf hello) throws ProtocolException {
    int version = hello.readInt();
    if (version != PROTOCOL_VERSION) {
      throw new ProtocolException(
          "the peer has protocol version "
              + version
              + "; this build has version "
              + PROTOCOL_VERSION);
    }
    Identity identity = requireNonNull(peer);
    endpoint.clientLimits.admitConnection(identity, System.nanoTime());
    // Node names have no slash, so a client cannot be mistaken for a node.
    String name =
        identity.kind().isNode()
            ? identity.name()
            : String.join(
                "/", identity.kind().name(), identity.name(), Long.toHexString(hello.readLong()));
    peerName = name;
    if (dialedMember == null) {
      pool.registerInbound(name, identity, this);
    }
  }

  private void handleMessage(String sender, Message message) throws ProtocolException {
    Identity.Kind kind = requireNonNull(peer).kind();
    if (!MessagePolicy.isAllowed(kind, endpoint.identity.kind(), message)) {
      throw new ProtocolException(
          "kind=" + kind + " may not send " + message.getClass().getSimpleName());
    }
    EventLoop cycleLoop = endpoint.threads.cycleLoop();
    if (cycleLoop.inEventLoop()) {
      endpoint.receiver.accept(sender, message);
      return;
    }
    undeliveredCount.incrementAndGet();
    updateAutoRead();
    cycleLoop.execute(
        () -> {
          endpoint.receiver.accept(sender, message);
          if (undeliveredCount.getAndDecrement() == MAX_UNDELIVERED_COUNT) {
            channel.eventLoop().execute(this::updateAutoRead);
          }
        });
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(undeliveredCount.get() < MAX_UNDELIVERED_COUNT);
  }

  /** Appends a frame's length, and returns the buffer to which the caller appends its body. */
  private ByteBuf reserveFrame(int bodyBytes) {
    if (unflushedFrames == null) {
      unflushedFrames = channel.alloc().directBuffer(Integer.BYTES + bodyBytes);
      pool.addUnflushed(this);
    }
    owesReceipt = false;
    isAwaitingData |= dialedMember != null;
    queuedBytes.addAndGet(Integer.BYTES + bodyBytes);
    return unflushedFrames.writeInt(bodyBytes);
  }
}
