package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEventLoop;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Moves bytes between a socket and its TLS engine.
 *
 * <p>Netty's channel, pipeline and allocator do the same, but their code and objects do not stay in
 * the cache between two batches (journal/cycle-path-cpu.md). Here all sockets of an event loop
 * share four buffers, and a socket keeps only what one system call left over.
 */
final class TlsSocket extends SocketHandle {
  /** The protocol on top of TLS. */
  interface Owner {
    SSLEngine createEngine();

    void handleHandshake(SSLSession session) throws IOException;

    /** Consumes all of {@code plaintext}. */
    void handlePlaintext(ByteBuffer plaintext);

    /** Follows the plaintext, if any, of each read that has returned bytes. */
    void finishRead(boolean isRecordIncomplete);

    /** Moves queued bytes to {@code target}. Returns true if more are queued. */
    boolean takePlaintext(ByteBuffer target);

    void closeWithCause(Throwable cause);
  }

  /** The buffers of one event loop. None holds data between events. */
  record Buffers(
      SocketBuffer received, ByteBuffer decrypted, ByteBuffer unencrypted, SocketBuffer encrypted) {
    Buffers() {
      this(
          new SocketBuffer(SOCKET_BUFFER_BYTES),
          ByteBuffer.allocateDirect(2 * RECORD_BYTES),
          ByteBuffer.allocateDirect(RECORD_BYTES),
          new SocketBuffer(SOCKET_BUFFER_BYTES));
    }
  }

  /** The most plaintext in one TLS record. */
  static final int RECORD_BYTES = 16 * 1024;

  private static final int SOCKET_BUFFER_BYTES = 8 * RECORD_BYTES;

  /** Keeps a long queue from holding the event loop for over half a millisecond. */
  private static final int MAX_SENDS_PER_EVENT = 4;

  private static final byte[] NO_BYTES = {};

  /** For idle connections. {@link SilenceMonitor} notices sooner that one in use is dead. */
  private static final List<TcpOption> KEEPALIVE_OPTIONS = TcpOption.listKeepaliveOptions(15, 20);

  /**
   * RFC 8446, section 5.5, allows an AES-GCM key 2^24.5 full records. The engine cannot send a
   * KeyUpdate, so a new connection brings the new key.
   */
  private static final long MAX_BYTES_PER_KEY = (1L << 24) * RECORD_BYTES;

  /** Replaces {@link #MAX_BYTES_PER_KEY}, which no test could send. */
  static final String KEY_LIMIT_PROPERTY = "bumpless.maxBytesPerTlsKey";

  private final Owner owner;
  private final Executor taskExecutor;
  private Buffers buffers;
  private @Nullable SSLEngine engine;
  private byte[] unsentBytes = NO_BYTES;
  private byte[] undecryptedBytes = NO_BYTES;
  private long encryptedBytes;
  private boolean hasQueuedPlaintext;
  private boolean isEstablished;

  /** True while the engine runs a task, or the socket moves to another loop. */
  private boolean isSuspended;

  private boolean isReadingPaused;
  private boolean hasReceivedData;

  /** {@code taskExecutor} runs the engine's signatures and certificate checks. */
  TlsSocket(
      Socket socket, IoEventLoop eventLoop, Buffers buffers, Executor taskExecutor, Owner owner) {
    super(socket, eventLoop);
    this.buffers = buffers;
    this.taskExecutor = taskExecutor;
    this.owner = owner;
  }

  /**
   * Sends {@code preamble} in the clear once the socket is connected, then starts the handshake.
   */
  void start(byte[] preamble) throws IOException {
    socket.setTcpNoDelay(true);
    for (TcpOption option : KEEPALIVE_OPTIONS) {
      option.applyTo(socket);
    }
    unsentBytes = preamble;
    updateInterest();
  }

  boolean isKeyExhausted() {
    return encryptedBytes >= Long.getLong(KEY_LIMIT_PROPERTY, MAX_BYTES_PER_KEY);
  }

  boolean hasReceivedData() {
    return hasReceivedData;
  }

  void setReadingPaused(boolean isPaused) {
    isReadingPaused = isPaused;
    updateInterest();
  }

  /** Starts to send what the owner has queued, unless the socket is not ready for it. */
  void flush() {
    try {
      sendPlaintext();
      updateInterest();
    } catch (IOException e) {
      handleFailure(e);
    }
  }

  @Override
  public void close() {
    if (socket.isOpen()) {
      super.close();
      if (!isSuspended) {
        ReferenceCountUtil.release(engine);
      }
    }
  }

  @Override
  void handleReadiness(boolean isReadable, boolean isWritable) throws IOException {
    if (isWritable && unsentBytes.length > 0) {
      buffers.encrypted.bytes.clear().put(unsentBytes);
      sendEncrypted();
    }
    if (engine == null && unsentBytes.length == 0) {
      engine = owner.createEngine();
      engine.beginHandshake();
    }
    if (engine != null && !isSuspended && (isReadable || !isEstablished)) {
      receiveRecords(engine);
    }
    if (hasQueuedPlaintext) {
      sendPlaintext();
    }
    updateInterest();
  }

  @Override
  void handleFailure(IOException cause) {
    owner.closeWithCause(cause);
  }

  private void receiveRecords(SSLEngine tls) throws IOException {
    ByteBuffer records = buffers.received.bytes.clear();
    if (undecryptedBytes.length > 0) {
      records.put(undecryptedBytes);
    }
    if (records.hasRemaining()) {
      buffers.received.receiveFrom(socket);
    }
    boolean hasNewBytes = records.flip().remaining() > undecryptedBytes.length;
    hasReceivedData |= hasNewBytes;
    boolean hasProgress = true;
    while (socket.isOpen() && advanceHandshake(tls) && hasProgress) {
      hasProgress = decryptRecord(tls, records) && (records.hasRemaining() || !isEstablished);
    }
    undecryptedBytes = copyRemaining(records);
    if (hasNewBytes) {
      owner.finishRead(undecryptedBytes.length > 0);
    }
  }

  /** Returns false if the engine needs more bytes from the peer. */
  private boolean decryptRecord(SSLEngine tls, ByteBuffer records) throws IOException {
    SSLEngineResult result = tls.unwrap(records, buffers.decrypted.clear());
    if (result.getStatus() == Status.CLOSED) {
      throw new EOFException("the peer has closed the TLS session");
    }
    if (result.bytesProduced() > 0) {
      finishHandshake(tls);
      owner.handlePlaintext(buffers.decrypted.flip());
    }
    return result.bytesConsumed() > 0
        || (!isEstablished && result.getHandshakeStatus() != HandshakeStatus.NEED_UNWRAP);
  }

  /** Does this side's part of the handshake. Returns false if that continues on another thread. */
  private boolean advanceHandshake(SSLEngine tls) throws IOException {
    while (!isEstablished) {
      switch (tls.getHandshakeStatus()) {
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          return true;
        }
        case NEED_TASK -> {
          isSuspended = true;
          taskExecutor.execute(() -> runTasks(tls));
          return false;
        }
        case NEED_WRAP -> {
          buffers.encrypted.bytes.clear().put(unsentBytes);
          encryptRecord(buffers.unencrypted.limit(0));
          sendEncrypted();
        }
        case FINISHED, NOT_HANDSHAKING -> finishHandshake(tls);
      }
    }
    return !isSuspended;
  }

  private void finishHandshake(SSLEngine tls) throws IOException {
    if (!isEstablished) {
      owner.handleHandshake(tls.getSession());
      isEstablished = true;
      hasQueuedPlaintext = true;
    }
  }

  private void runTasks(SSLEngine tls) {
    // In a storm of handshakes, those that have timed out must not delay the others.
    for (Runnable task; socket.isOpen() && (task = tls.getDelegatedTask()) != null; ) {
      task.run();
    }
    eventLoop.execute(this::resumeReading);
  }

  /** Leaves all further records unread until {@link #resumeReading}. */
  void suspendReading() {
    isSuspended = true;
  }

  /** Call it on the current loop, while reading is suspended. */
  void moveToLoop(IoEventLoop newLoop, Buffers newBuffers) {
    replaceEventLoop(newLoop);
    buffers = newBuffers;
  }

  void resumeReading() {
    isSuspended = false;
    if (!socket.isOpen()) {
      ReferenceCountUtil.release(engine);
      return;
    }
    try {
      handleReadiness(true, true);
    } catch (IOException e) {
      handleFailure(e);
    }
  }

  private void sendPlaintext() throws IOException {
    hasQueuedPlaintext = isEstablished;
    for (int count = 0;
        count < MAX_SENDS_PER_EVENT
            && hasQueuedPlaintext
            && unsentBytes.length == 0
            && socket.isOpen();
        count++) {
      ByteBuffer records = buffers.encrypted.bytes.clear();
      while (hasQueuedPlaintext && records.remaining() >= 2 * RECORD_BYTES) {
        hasQueuedPlaintext = owner.takePlaintext(buffers.unencrypted.clear());
        for (ByteBuffer plaintext = buffers.unencrypted.flip(); plaintext.hasRemaining(); ) {
          encryptRecord(plaintext);
        }
      }
      sendEncrypted();
    }
  }

  private void encryptRecord(ByteBuffer plaintext) throws SSLException {
    SSLEngineResult result = requireNonNull(engine).wrap(plaintext, buffers.encrypted.bytes);
    encryptedBytes += result.bytesProduced();
    Status status = result.getStatus();
    if (status != Status.OK) {
      throw new SSLException("cannot encrypt a record: status=" + status);
    }
  }

  private void sendEncrypted() throws IOException {
    if (buffers.encrypted.bytes.flip().hasRemaining()) {
      buffers.encrypted.sendTo(socket);
    }
    unsentBytes = copyRemaining(buffers.encrypted.bytes);
  }

  private void updateInterest() {
    if (socket.isOpen()) {
      setInterest(!isSuspended && !isReadingPaused, unsentBytes.length > 0 || hasQueuedPlaintext);
    }
  }

  private static byte[] copyRemaining(ByteBuffer buffer) {
    if (!buffer.hasRemaining()) {
      return NO_BYTES;
    }
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
