package io.bumpless.node.memory;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that runs a node's full garbage collections, as {@link FullCollectionPolicy} decides.
 */
public final class FullCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullCollector.class);

  /** A starting node compiles and catches up, and its backlog is not garbage yet. */
  private static final Duration START_DELAY = Duration.ofMinutes(2);

  private static final long PROMOTION_WINDOW_MS = 5_000;
  private static final long URGENCY_CHECK_INTERVAL_NS = 1_000_000_000;

  private final FullCollectionPolicy policy;

  public FullCollector(int nodeIndex, BooleanSupplier arePeersReady) {
    this.policy = new FullCollectionPolicy(nodeIndex, arePeersReady);
  }

  public void startThread() {
    Thread.ofPlatform().name("full-collector").daemon().start(this::runSlots);
  }

  private void runSlots() {
    try {
      monitorOldGeneration(START_DELAY.toMillis());
      while (true) {
        runNextSlot();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runNextSlot() throws InterruptedException {
    monitorOldGeneration(policy.getSlotDelayMs(System.currentTimeMillis() + PROMOTION_WINDOW_MS));
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    // Each call returns the load since the previous one.
    var _ = system.getCpuLoad();
    long earlierBytes = measureOldGenerationBytes();
    monitorOldGeneration(PROMOTION_WINDOW_MS);
    long usedBytes = measureOldGenerationBytes();
    if (policy.isCollectionDue(usedBytes, usedBytes - earlierBytes, system.getCpuLoad())) {
      collectOldGeneration(usedBytes);
    }
  }

  /** Returns after {@code durationMs}, and runs the urgent collections meanwhile. */
  private void monitorOldGeneration(long durationMs) throws InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    while (endNs - System.nanoTime() > 0) {
      long usedBytes = measureOldGenerationBytes();
      if (policy.isCollectionUrgent(usedBytes)) {
        collectOldGeneration(usedBytes);
      }
      TimeUnit.NANOSECONDS.sleep(Math.min(URGENCY_CHECK_INTERVAL_NS, endNs - System.nanoTime()));
    }
  }

  private void collectOldGeneration(long usedBytes) {
    long startNs = System.nanoTime();
    System.gc();
    long pauseMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
    long liveBytes = measureOldGenerationBytes();
    policy.recordCollection(liveBytes);
    LOGGER.info(
        "Collected the old generation from usedMib={} to liveMib={} in pauseMs={}",
        usedBytes >> 20,
        liveBytes >> 20,
        pauseMs);
  }

  /** The pools of the young generation support no usage threshold. */
  private static long measureOldGenerationBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }
}
