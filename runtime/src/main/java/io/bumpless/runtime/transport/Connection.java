package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.MalformedDataException;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.Transport.TrafficClass;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection. Each frame is a 32-bit length and a body. The first body in each direction is
 * a hello; an empty body only shows that the peer is receiving; any other is a message.
 */
final class Connection implements TlsSocket.Owner {
  private static final int REJECTION_CHECK_COUNT = 2;
  private static final int HELLO_BYTES = Integer.BYTES + Long.BYTES;
  private static final int MAX_NODE_FRAME_BYTES = 256 << 20;
  private static final int MAX_CLIENT_FRAME_BYTES = 2 << 20;

  /** The queue length above which senders are asked to wait. */
  private static final int WRITABLE_BYTES = 1 << 20;

  /** The queue lengths above which messages are dropped. */
  private static final int MAX_NODE_QUEUE_BYTES = 64 << 20;

  private static final int MAX_CLIENT_QUEUE_BYTES = 8 << 20;

  /** The count of messages waiting for the cycle loop at which a connection stops reading. */
  private static final int MAX_UNDELIVERED_COUNT = 64;

  private volatile ConnectionPool pool;
  private final Endpoint endpoint;
  private final @Nullable Member dialedMember;
  private final SilenceMonitor silence;
  private final ProgressTracker progress = new ProgressTracker();
  private final FrameQueue frames = new FrameQueue();
  private final AtomicInteger undeliveredCount = new AtomicInteger();
  private volatile @Nullable Identity peer;

  /** The name under which the role knows the peer; null until the peer's hello. */
  private volatile @Nullable String peerName;

  private final X509Certificate localCertificate;
  private @Nullable X509Certificate peerCertificate;
  private @Nullable TlsSocket socket;
  private @Nullable FrameDecoder decoder;
  private @Nullable Object remoteAddress;
  private Runnable onClosed = () -> {};
  private boolean isBetweenNodes;
  private boolean isClosed;
  private @Nullable Throwable rejection;
  private int rejectedCheckCount;
  private boolean isUnflushed;
  private boolean hasEnteredMainPool;

  /** The size of the decoder's buffer, as last reported to {@link ClientLimits}. */
  private int reportedBufferBytes;

  /**
   * A node that dials sends nothing before the peer's hello. A peer with version 1 would otherwise
   * close the connection without naming its version.
   */
  private boolean isAwaitingHello;

  /** {@code dialedMember} is null if the peer opens the connection. */
  Connection(ConnectionPool pool, Endpoint endpoint, @Nullable Member dialedMember) {
    this.pool = pool;
    this.endpoint = endpoint;
    this.dialedMember = dialedMember;
    this.silence = new SilenceMonitor(dialedMember != null);
    this.isAwaitingHello = dialedMember != null && endpoint.identity.kind().isNode();
    this.localCertificate = endpoint.credential.certificate();
    if (dialedMember != null) {
      addHello(endpoint.identity);
    }
  }

  /** Takes over a socket that the peer opened. */
  void accept(Socket accepted) {
    remoteAddress = accepted.remoteAddress();
    try {
      attachSocket(accepted).start(new byte[0]);
    } catch (IOException e) {
      closeWithCause(e);
    }
  }

  void connect(InetSocketAddress address) {
    try {
      if (address.isUnresolved()) {
        throw new UnknownHostException(address.getHostString());
      } else if (!isClosed) {
        TlsSocket dialed = attachSocket(Socket.newSocketStream());
        dialed.socket.connect(address);
        dialed.start(new byte[] {(byte) pool.trafficClass.ordinal()});
      }
    } catch (IOException | ChannelException e) {
      closeWithCause(e);
    }
  }

  void setCloseListener(Runnable listener) {
    onClosed = listener;
  }

  /** Any thread may call it. */
  ConnectionPool getPool() {
    return pool;
  }

  /** Any thread may call it. */
  void closeLater(String cause) {
    runOnOwnLoop(() -> closeWithCause(new IOException(cause)));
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
    silence.setFailedAttemptCount(count);
  }

  long getProgress() {
    return progress.getLastProgressNs();
  }

  boolean hasShortQueue() {
    return frames.getSizeBytes() < WRITABLE_BYTES;
  }

  void sendMessage(Message message) {
    boolean isNode = dialedMember != null || isBetweenNodes;
    if (!isClosed
        && frames.getSizeBytes() < (isNode ? MAX_NODE_QUEUE_BYTES : MAX_CLIENT_QUEUE_BYTES)) {
      ByteSink sink = pool.getEmptySink();
      endpoint.codec.encode(message, sink);
      addFrame(sink.toByteBuffer());
      progress.recordQueuedMessage();
      if (isBetweenNodes) {
        silence.recordNodeMessage();
      }
    }
  }

  /** Sends an empty frame, which the peer must answer. Returns false before the peer's hello. */
  boolean requestReceipt() {
    if (peerName != null) {
      addFrame(ByteBuffer.allocate(0));
    }
    return peerName != null;
  }

  /** Writes a small batch at once if nothing is queued, which saves copying it to the queue. */
  void sendEntries(byte[] batch, int sizeBytes) {
    if (socket != null
        && socket.isIdle()
        && frames.getSizeBytes() == 0
        && sizeBytes <= EntriesCodec.MAX_BATCH_BYTES) {
      silence.recordQueuedFrame();
      silence.recordNodeMessage();
      ByteBuffer plaintext = pool.buffers.unencrypted().clear();
      pool.entriesCodec.writeFrame(batch, sizeBytes, plaintext);
      socket.sendRecord(plaintext.flip());
    } else {
      sendMessage(new StreamMessage.Entries(Arrays.copyOf(batch, sizeBytes)));
    }
  }

  /** Writes the frames since the last flush together, once the peer is authenticated. */
  void flushFrames() {
    isUnflushed = false;
    if (socket != null) {
      socket.flush();
    }
  }

  /**
   * Sends a due receipt, and closes the connection if the peer's is overdue. After a partition, a
   * new connection works long before TCP would retransmit on the old one.
   */
  void checkTimeouts(int maxSilentCheckCount) {
    if (rejection != null) {
      if (++rejectedCheckCount >= REJECTION_CHECK_COUNT) {
        closeWithCause(rejection);
      }
      return;
    }

    boolean isOverdue =
        peerName != null
            ? silence.countCheck(maxSilentCheckCount)
            : silence.countHandshakeCheck(
                maxSilentCheckCount, socket != null && socket.hasReceivedData());
    if (isOverdue) {
      closeWithCause(new IOException("the peer does not respond"));
    } else if (silence.pollReceipt()) {
      addFrame(ByteBuffer.allocate(0));
    }
  }

  void checkBacklog() {
    try {
      if (peerName != null && !isClosed) {
        progress.checkBacklog(requireNonNull(socket).socket, System.nanoTime());
      }
    } catch (IOException e) {
      closeWithCause(e);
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

  /** Returns why the connection needs a new handshake, or null. */
  @Nullable String findRenewalReason() {
    if (!localCertificate.equals(endpoint.credential.certificate())) {
      return "this process has a new certificate";
    }
    return socket != null && socket.isKeyExhausted() ? "its TLS key is due for renewal" : null;
  }

  @Override
  public void closeWithCause(Throwable cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    releaseDecoder();
    Object remote = dialedMember != null ? dialedMember.name() : remoteAddress;
    boolean isOrderly = cause instanceof EOFException && peer != null;
    if (!isOrderly && silence.isFailureLogged()) {
      pool.logFailure(peerName != null ? peerName : remote, cause);
    }
    if (socket != null) {
      socket.close();
    }
    if (hasEnteredMainPool) {
      pool.group.leaveMainPool(requireNonNull(peer));
    }
    pool.removeConnection(this);
    onClosed.run();
  }

  @Override
  public SSLEngine createEngine() {
    return endpoint.createEngine(dialedMember != null);
  }

  @Override
  public boolean takePlaintext(ByteBuffer target) {
    return !isAwaitingHello && frames.moveTo(target);
  }

  @Override
  public void handleHandshake(SSLSession session) throws IOException {
    try {
      authenticatePeer((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw new SSLException(e.getMessage(), e);
    }
    if (!pool.equals(pool.group.mainPool) && pool.group.enterMainPool(requireNonNull(peer))) {
      hasEnteredMainPool = true;
      requireNonNull(socket).suspendReading();
      pool.eventLoop.execute(this::moveToMainPool);
    }
  }

  @Override
  public void handlePlaintext(ByteBuffer plaintext) {
    if (isClosed || rejection != null) {
      return;
    }
    try {
      endpoint.clientLimits.admitBytes(
          requireNonNull(peer), plaintext.remaining(), System.nanoTime());
      for (ByteBuffer body;
          !isClosed
              && rejection == null
              && (body = requireNonNull(decoder).readBody(plaintext)) != null; ) {
        handleFrame(body);
      }
      if (!reportBufferSize()) {
        throw new ProtocolException(
            "the incomplete frames of this certificate exceed the limit of "
                + ClientLimits.MAX_BUFFER_BYTES
                + " bytes");
      }
    } catch (ProtocolException | MalformedDataException | BufferUnderflowException e) {
      rejectPeer(e);
    }
  }

  /** Parts of frames and records count too, because a large one takes long on a slow link. */
  @Override
  public void finishRead(boolean isRecordIncomplete) {
    if (peerName != null
        && decoder != null
        && (isRecordIncomplete || decoder.isFrameIncomplete())) {
      silence.recordReceivedData(isBetweenNodes, isUnflushed);
      progress.recordIncompleteFrame(System.nanoTime());
    }
  }

  /** Returns false if the peer's buffers exceed their limit. */
  private boolean reportBufferSize() {
    int growthBytes = (decoder == null ? 0 : decoder.getBufferBytes()) - reportedBufferBytes;
    reportedBufferBytes += growthBytes;
    Identity identity = peer;
    return identity == null || endpoint.clientLimits.resizeBuffers(identity, growthBytes);
  }

  private void releaseDecoder() {
    decoder = null;
    reportBufferSize();
  }

  private void handleFrame(ByteBuffer body) throws ProtocolException {
    String sender = peerName;
    // This precedes the role's reply, which awaits a receipt of its own.
    silence.recordReceivedData(
        isBetweenNodes && sender != null && body.hasRemaining(), isUnflushed);
    progress.recordCompleteFrame();
    if (sender == null) {
      handleHello(body);
      return;
    }
    endpoint.clientLimits.admitFrame(requireNonNull(peer), body, System.nanoTime());
    if (pool.trafficClass == TrafficClass.CYCLE && pool.entriesCodec.canRead(body)) {
      handleMessage(sender, pool.entriesCodec.readMessage(body));
    } else if (body.hasRemaining()) {
      handleMessage(sender, endpoint.codec.decode(body));
    }
  }

  /**
   * Closes the connection. A client is told the cause, because it cannot read this node's log. Its
   * connection then stays unread for up to a second, or it would reconnect at once, and each
   * handshake takes time from cycles.
   */
  private void rejectPeer(Throwable cause) {
    Identity identity = peer;
    if (identity != null && !identity.kind().isNode()) {
      sendMessage(new SubstationReply.Rejected(String.valueOf(cause.getMessage())));
      flushFrames();
      rejection = cause;
      releaseDecoder();
      updateReading();
    } else {
      closeWithCause(cause);
    }
  }

  private void authenticatePeer(X509Certificate certificate) throws CertificateException {
    // A resumed TLS session bypasses the trust manager.
    endpoint.credential.recheckCertificate(certificate);
    peerCertificate = certificate;
    Identity identity = Identity.fromCertificate(certificate);
    if (dialedMember != null
        && !(identity.kind().isNode() && identity.name().equals(dialedMember.name()))) {
      throw new CertificateException("the peer's certificate has name=" + identity.name());
    }
    int maxFrameBytes = identity.kind().isNode() ? MAX_NODE_FRAME_BYTES : MAX_CLIENT_FRAME_BYTES;
    decoder = new FrameDecoder(maxFrameBytes);
    peer = identity;
    isBetweenNodes = identity.kind().isNode() && endpoint.identity.kind().isNode();
    if (dialedMember == null) {
      addHello(identity);
    }
  }

  private void handleHello(ByteBuffer hello) throws ProtocolException {
    Identity identity = requireNonNull(peer);
    isAwaitingHello = false;
    checkVersion(identity, hello.getInt());
    endpoint.clientLimits.admitConnection(identity, System.nanoTime());
    // Node names have no slash, so a client cannot be mistaken for a node.
    String name =
        identity.kind().isNode()
            ? identity.name()
            : String.join(
                "/", identity.kind().name(), identity.name(), Long.toHexString(hello.getLong()));
    peerName = name;
    if (dialedMember == null) {
      pool.group.inbound.addConnection(name, identity, this);
    } else {
      requireNonNull(socket).flush();
    }
  }

  private void checkVersion(Identity identity, int peerVersion) throws ProtocolException {
    int version = getProtocolVersion(identity);
    if (peerVersion == version) {
      endpoint.recordVersionMismatch(identity, null);
      return;
    }
    String mismatch =
        "%s has protocol version %d, and %s has version %d"
            .formatted(identity.name(), peerVersion, endpoint.identity.name(), version);
    endpoint.recordVersionMismatch(identity, mismatch);
    // The peer needs this side's hello to report the cause.
    requireNonNull(socket).flush();
    throw new ProtocolException(mismatch);
  }

  private int getProtocolVersion(Identity other) {
    return endpoint.identity.kind().isNode() && other.kind().isNode()
        ? FormatVersions.NODE_PROTOCOL
        : FormatVersions.SUBSTATION_PROTOCOL;
  }

  private void addHello(Identity dialer) {
    addFrame(
        ByteBuffer.allocate(HELLO_BYTES)
            .putInt(getProtocolVersion(dialer))
            .putLong(endpoint.instanceId)
            .flip());
  }

  private void handleMessage(String sender, Message message) throws ProtocolException {
    Identity.Kind kind = requireNonNull(peer).kind();
    if (!MessagePolicy.isAllowed(kind, endpoint.identity.kind(), message)) {
      throw new ProtocolException(
          "kind=" + kind + " may not send " + message.getClass().getSimpleName());
    }
    if (endpoint.threads.cycleLoop().inEventLoop()) {
      endpoint.receiver.accept(sender, message);
    } else {
      if (undeliveredCount.incrementAndGet() == MAX_UNDELIVERED_COUNT) {
        updateReading();
      }
      pool.queueReceived(this, message);
    }
  }

  /** Passes on a message that another loop has read. Call it on the cycle loop. */
  void deliverMessage(Message message) {
    endpoint.receiver.accept(requireNonNull(peerName), message);
    if (undeliveredCount.getAndDecrement() == MAX_UNDELIVERED_COUNT) {
      runOnOwnLoop(this::updateReading);
    }
  }

  private void moveToMainPool() {
    ConnectionPool target = pool.group.mainPool;
    TlsSocket moved = requireNonNull(socket);
    pool.releaseConnection(this);
    moved.moveToLoop(target.eventLoop, target.buffers);
    // This write hands the connection over, so the current thread may not touch it afterwards.
    pool = target;
    runOnOwnLoop(
        () -> {
          if (!isClosed) {
            target.adoptConnection(this);
          }
          moved.resumeReading();
        });
  }

  private void runOnOwnLoop(Runnable action) {
    ConnectionPool owner = pool;
    if (!owner.eventLoop.isShuttingDown()) {
      owner.eventLoop.execute(
          () -> {
            if (owner.equals(pool)) {
              action.run();
            } else {
              runOnOwnLoop(action);
            }
          });
    }
  }

  private void updateReading() {
    requireNonNull(socket)
        .setReadingPaused(rejection != null || undeliveredCount.get() >= MAX_UNDELIVERED_COUNT);
  }

  private TlsSocket attachSocket(Socket attached) throws IOException {
    socket =
        new TlsSocket(attached, pool.eventLoop, pool.buffers, endpoint.threads.connector(), this);
    if (pool.trafficClass == TrafficClass.CYCLE) {
      for (TcpOption option : RetransmissionOptions.SUPPORTED) {
        option.applyTo(attached);
      }
    }
    return socket;
  }

  private void addFrame(ByteBuffer body) {
    if (!isUnflushed) {
      isUnflushed = true;
      pool.addUnflushed(this);
    }
    silence.recordQueuedFrame();
    frames.addFrame(body);
  }
}
