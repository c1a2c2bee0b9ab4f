package io.bumpless.runtime.host;

import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerCommand;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withholds the leader's polls from a node whose disk hangs, so that the node counts as down until
 * the disk responds. The node keeps doing the work that needs no disk.
 */
final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long TIMEOUT_SECONDS = 10;

  private final Map<Thread, Long> startNsByThread = new ConcurrentHashMap<>();
  private final LongSupplier clockNs;
  private boolean wasStalled;

  DiskMonitor(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Records that the calling thread starts a write or an fsync. */
  void startOperation() {
    startNsByThread.put(Thread.currentThread(), clockNs.getAsLong());
  }

  void finishOperation() {
    startNsByThread.remove(Thread.currentThread());
  }

  /** Call it on the event loop. */
  boolean admitMessage(Message message) {
    return !(message instanceof WorkerCommand.Poll || message instanceof GatewayCommand.Poll)
        || !checkStall(clockNs.getAsLong());
  }

  /** Returns true if an operation has exceeded the timeout, and logs the start of each stall. */
  private boolean checkStall(long nowNs) {
    boolean isStalled =
        startNsByThread.values().stream()
            .anyMatch(startNs -> nowNs - startNs > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
    if (isStalled && !wasStalled) {
      LOGGER.error(
          "A write or fsync has taken over {} s; this node counts as down until it returns",
          TIMEOUT_SECONDS);
    }
    wasStalled = isStalled;
    return isStalled;
  }
}
