package io.bumpless.node.http;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.http.RequestProgress;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs each HTTP exchange on a virtual thread, and closes its connection when its client stalls.
 * The JDK's server can only limit the total duration, which a slow link exceeds. Thread-safe.
 */
final class ExchangeTracker implements Executor, AutoCloseable {
  private static final int CHECKS_PER_TIMEOUT = 4;
  private static final int WRITE_BYTES = 16 << 10;

  private final Duration stallTimeout;
  private final Map<Thread, Progress> progressByThread = new ConcurrentHashMap<>();
  private final Thread watchdog;

  ExchangeTracker(Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    watchdog = Thread.ofVirtual().unstarted(this::interruptStalledExchanges);
    watchdog.start();
  }

  @Override
  public void execute(Runnable exchange) {
    Thread.startVirtualThread(
        () -> {
          progressByThread.put(Thread.currentThread(), new Progress());
          try {
            exchange.run();
          } finally {
            progressByThread.remove(Thread.currentThread());
          }
        });
  }

  /** Returns the progress of the calling thread's exchange. */
  Progress getCurrentProgress() {
    return requireNonNull(progressByThread.get(Thread.currentThread()));
  }

  Optional<RequestProgress> findProgress(String user, String requestId) {
    return progressByThread.values().stream()
        .filter(progress -> user.equals(progress.user) && requestId.equals(progress.requestId))
        .findAny()
        .map(progress -> new RequestProgress(progress.isWorking, progress.transferredBytes.get()));
  }

  @Override
  public void close() {
    watchdog.interrupt();
    progressByThread.keySet().forEach(Thread::interrupt);
  }

  /** Interrupting a thread closes the channel on which it is blocked. */
  private void interruptStalledExchanges() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(stallTimeout.toNanos() / CHECKS_PER_TIMEOUT);
      progressByThread.forEach(
          (thread, progress) -> {
            if (!progress.isWorking
                && System.nanoTime() - progress.waitStartNs > stallTimeout.toNanos()) {
              thread.interrupt();
            }
          });
    }
  }

  /**
   * One exchange, which waits for its client from the TLS handshake on. Its own thread updates it.
   */
  static final class Progress {
    private final AtomicLong transferredBytes = new AtomicLong();
    private volatile long waitStartNs = System.nanoTime();
    private volatile boolean isWorking;
    private volatile @Nullable String user;
    private volatile @Nullable String requestId;

    void startWork(String newUser, @Nullable String newRequestId) {
      user = newUser;
      requestId = newRequestId;
      isWorking = true;
    }

    void waitForClient() {
      waitStartNs = System.nanoTime();
      isWorking = false;
    }

    /** Returns a view of {@code body} whose reads count as waiting for the client. */
    InputStream trackBody(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          boolean wasWorking = isWorking;
          waitForClient();
          int count = super.read(target, offset, length);
          transferredBytes.addAndGet(Math.max(count, 0));
          isWorking = wasWorking;
          return count;
        }
      };
    }

    void sendBody(InputStream body, OutputStream client) throws IOException {
      byte[] buffer = new byte[WRITE_BYTES];
      for (int count; (count = body.read(buffer)) >= 0; ) {
        waitForClient();
        client.write(buffer, 0, count);
        transferredBytes.addAndGet(count);
      }
      client.flush();
    }
  }
}
