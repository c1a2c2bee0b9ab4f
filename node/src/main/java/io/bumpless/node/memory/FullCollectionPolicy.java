package io.bumpless.node.memory;

import java.util.function.BooleanSupplier;

/**
 * Decides when a node collects its old generation. A fault's backlog becomes garbage there, and the
 * JVM would grow the heap to a quarter of the machine's memory before collecting it. A fixed heap
 * limit would instead limit the network's size. See journal/one-hour-run.md.
 *
 * <p>A collection pauses the node for about as long as a cycle may take. So each node has its own
 * slot in every minute, in which the other replicas mask the pause.
 */
final class FullCollectionPolicy {
  private static final long PERIOD_MS = 60_000;
  private static final long SLOT_MS = 500;

  /**
   * Coprime to the slot count, so that 120 nodes have distinct slots and neighbours distant ones.
   */
  private static final int SLOT_STRIDE = 11;

  /** Leaves room for one more backlog in the initial heap. */
  private static final long MIN_THRESHOLD_BYTES = 80L << 20;

  /** More promotion than this suggests a fault in progress, beside which no pause is masked. */
  private static final long MAX_STEADY_PROMOTION_BYTES = 2L << 20;

  /** A busier machine takes seconds to work off the backlog of a pause. */
  private static final double MAX_CPU_LOAD = 0.6;

  private static final int MAX_DEFERRAL_FACTOR = 3;

  /** Twice the largest initial heap, which holds the backlog of an outage. */
  private static final long MIN_URGENT_BYTES = 1L << 30;

  private final long slotOffsetMs;
  private final BooleanSupplier arePeersReady;
  private long thresholdBytes = MIN_THRESHOLD_BYTES;
  private long urgentThresholdBytes = MIN_URGENT_BYTES;

  /**
   * Creates the policy of the node at {@code nodeIndex} in the cluster file. {@code arePeersReady}
   * is false while another node of its role is down or recovering.
   */
  FullCollectionPolicy(int nodeIndex, BooleanSupplier arePeersReady) {
    this.arePeersReady = arePeersReady;
    this.slotOffsetMs = SLOT_MS * SLOT_STRIDE * nodeIndex;
  }

  /** Returns the time from {@code unixMs} to the start of this node's next slot. */
  long getSlotDelayMs(long unixMs) {
    return Math.floorMod(slotOffsetMs - unixMs, PERIOD_MS);
  }

  /**
   * Returns true if the node should collect in this slot.
   *
   * @param promotedBytes the growth of {@code usedBytes} in the last seconds
   * @param cpuLoad the machine's busy fraction in those seconds
   */
  boolean isCollectionDue(long usedBytes, long promotedBytes, double cpuLoad) {
    if (!arePeersReady.getAsBoolean()) {
      return false;
    }
    boolean isPauseMasked = promotedBytes <= MAX_STEADY_PROMOTION_BYTES && cpuLoad <= MAX_CPU_LOAD;
    return usedBytes > (isPauseMasked ? 1 : MAX_DEFERRAL_FACTOR) * thresholdBytes;
  }

  /**
   * Returns true if the node must not wait for its slot. An overloaded node promotes gigabytes of
   * garbage in one period.
   */
  boolean isCollectionUrgent(long usedBytes) {
    return usedBytes > urgentThresholdBytes;
  }

  void recordCollection(long liveBytes) {
    thresholdBytes = Math.max(MIN_THRESHOLD_BYTES, 2 * liveBytes);
    urgentThresholdBytes = Math.max(MIN_URGENT_BYTES, 3 * liveBytes);
  }
}
