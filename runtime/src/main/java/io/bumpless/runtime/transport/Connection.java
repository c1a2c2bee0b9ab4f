package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.MalformedDataException;
import io.bumpless.protocol.Message;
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
  private final Handshake handshake;
  private @Nullable TlsSocket socket;
  private @Nullable MessageReader reader;
  private @Nullable Object remoteAddress;
  private Runnable onClosed = () -> {};
  private boolean isClosed;
  private @Nullable Throwable rejection;
  private int rejectedCheckCount;
  private boolean isUnflushed;
  private boolean hasEnteredMainPool;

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
    this.handshake = new Handshake(endpoint, dialedMember);
    if (dialedMember != null) {
      addFrame(handshake.createHello(endpoint.identity));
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
    return handshake.getPeer();
  }

  @Nullable String getPeerName() {
    return handshake.getPeerName();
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
    if (hasQueueSpace()) {
      ByteSink sink = pool.getEmptySink();
      endpoint.codec.encode(message, sink);
      ByteBuffer body = sink.toByteBuffer();
      if (body.remaining() > TlsSocket.RECORD_BYTES) {
        writeMessage(body);
      } else {
        addFrame(body);
        recordMessage();
      }
    }
  }

  /** Sends an empty frame, which the peer must answer. Returns false before the peer's hello. */
  boolean requestReceipt() {
    if (hasReceivedHello()) {
      addFrame();
    }
    return hasReceivedHello();
  }

  void sendEntries(byte[] batch, int sizeBytes) {
    if (hasQueueSpace()) {
      writeMessage(pool.entriesCodec.encodeParts(batch, sizeBytes));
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
        hasReceivedHello()
            ? silence.countCheck(maxSilentCheckCount)
            : silence.countHandshakeCheck(
                maxSilentCheckCount, socket != null && socket.hasReceivedData());
    if (isOverdue) {
      closeWithCause(new IOException("the peer does not respond"));
    } else if (silence.pollReceipt()) {
      addFrame();
    }
  }

  void checkBacklog() {
    try {
      if (hasReceivedHello() && !isClosed) {
        progress.checkBacklog(requireNonNull(socket).socket, System.nanoTime());
      }
    } catch (IOException e) {
      closeWithCause(e);
    }
  }

  /** Closes the connection if the peer's certificate has expired or is revoked. */
  void recheckPeer() {
    try {
      handshake.recheckPeer();
    } catch (CertificateException e) {
      closeWithCause(e);
    }
  }

  /** Returns why the connection needs a new handshake, or null. */
  @Nullable String findRenewalReason() {
    if (handshake.isLocalCertificateOutdated()) {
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
    closeReader();
    Object remote = dialedMember != null ? dialedMember.name() : remoteAddress;
    boolean isOrderly = cause instanceof EOFException && getPeer() != null;
    if (!isOrderly && silence.isFailureLogged()) {
      pool.logFailure(hasReceivedHello() ? getPeerName() : remote, cause);
    }
    if (socket != null) {
      socket.close();
    }
    if (hasEnteredMainPool) {
      pool.group.leaveMainPool(requireNonNull(getPeer()));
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
    Identity peer;
    try {
      peer = handshake.authenticatePeer((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw new SSLException(e.getMessage(), e);
    }
    reader = new MessageReader(endpoint, peer);
    if (dialedMember == null) {
      addFrame(handshake.createHello(peer));
    }
    if (pool.trafficClass == TrafficClass.CYCLE) {
      RetransmissionOptions.applyOptions(requireNonNull(socket).socket, endpoint, peer);
    }
    if (!pool.equals(pool.group.mainPool) && pool.group.enterMainPool(peer)) {
      hasEnteredMainPool = true;
      requireNonNull(socket).suspendReading();
      pool.eventLoop.execute(this::moveToMainPool);
    }
  }

  @Override
  public void handlePlaintext(ByteBuffer plaintext) {
    if (reader == null) {
      return;
    }
    try {
      reader.admitBytes(plaintext);
      for (ByteBuffer body; reader != null && (body = reader.readBody(plaintext)) != null; ) {
        handleFrame(reader, body);
      }
    } catch (ProtocolException | MalformedDataException | BufferUnderflowException e) {
      rejectPeer(e);
    }
  }

  /** Parts of frames and records count too, because a large one takes long on a slow link. */
  @Override
  public void finishRead(boolean isRecordIncomplete) {
    if (hasReceivedHello()
        && reader != null
        && (isRecordIncomplete || reader.isFrameIncomplete())) {
      silence.recordReceivedData(handshake.isBetweenNodes(), isUnflushed);
      progress.recordIncompleteFrame(System.nanoTime());
    }
  }

  /** Returns true once the peer's hello has arrived. */
  private boolean hasReceivedHello() {
    return getPeerName() != null;
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private void handleFrame(MessageReader source, ByteBuffer body) throws ProtocolException {
    String sender = getPeerName();
    // This precedes the role's reply, which awaits a receipt of its own.
    silence.recordReceivedData(
        handshake.isBetweenNodes() && sender != null && body.hasRemaining(), isUnflushed);
    progress.recordCompleteFrame();
    if (sender == null) {
      handleHello(body);
      return;
    }
    Message message = source.decodeMessage(body, pool);
    if (message != null) {
      handleMessage(sender, message);
    }
  }

  /**
   * Closes the connection. A client is told the cause, because it cannot read this node's log. Its
   * connection then stays unread for up to a second, or it would reconnect at once, and each
   * handshake takes time from cycles.
   */
  private void rejectPeer(Throwable cause) {
    if (!requireNonNull(getPeer()).kind().isNode()) {
      sendMessage(new SubstationReply.Rejected(String.valueOf(cause.getMessage())));
      flushFrames();
      rejection = cause;
      closeReader();
      updateReading();
    } else {
      closeWithCause(cause);
    }
  }

  private void handleHello(ByteBuffer hello) throws ProtocolException {
    isAwaitingHello = false;
    try {
      String name = handshake.readHello(hello);
      if (dialedMember == null) {
        pool.group.inbound.addConnection(name, requireNonNull(getPeer()), this);
      }
    } finally {
      // A peer with another version needs this side's hello to report the cause.
      requireNonNull(socket).flush();
    }
  }

  private void handleMessage(String sender, Message message) {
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
    endpoint.receiver.accept(requireNonNull(getPeerName()), message);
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

  private TlsSocket attachSocket(Socket attached) {
    socket =
        new TlsSocket(attached, pool.eventLoop, pool.buffers, endpoint.threads.connector(), this);
    return socket;
  }

  private boolean hasQueueSpace() {
    boolean isNode = dialedMember != null || handshake.isBetweenNodes();
    return !isClosed
        && frames.getSizeBytes() < (isNode ? MAX_NODE_QUEUE_BYTES : MAX_CLIENT_QUEUE_BYTES);
  }

  /**
   * Writes a message at once, so that only what the socket does not take is copied to the queue.
   * The turn's earlier messages to all peers leave first: votes and commands must not wait for the
   * batches to a hundred workers.
   */
  private void writeMessage(ByteBuffer... parts) {
    frames.borrowFrame(parts);
    recordFrame();
    recordMessage();
    pool.flushConnections();
    frames.copyBorrowedFrame();
  }

  private void addFrame(ByteBuffer... parts) {
    frames.addFrame(parts);
    recordFrame();
  }

  private void recordMessage() {
    progress.recordQueuedMessage();
    if (handshake.isBetweenNodes()) {
      silence.recordNodeMessage();
    }
  }

  private void recordFrame() {
    if (!isUnflushed) {
      isUnflushed = true;
      pool.addUnflushed(this);
    }
    silence.recordQueuedFrame();
  }
}
