package io.bumpless.engine.memory;

/**
 * Chooses the page size for each extent of a state from the measured cost of its page faults.
 *
 * <p>Huge pages normally win. But a hypervisor can take back a guest's free huge pages, and then
 * faulting one costs several times as much as the small pages that the guest has kept.
 * journal/move-speed.md has the figures.
 */
final class PageSizePolicy {
  /** Small pages never cost half of this per extent, so below it they are not even tried. */
  private static final long MAX_CHEAP_EXTENT_NS = 1_500_000;

  /** Small pages slow down scattered accesses, so they must save much. */
  private static final int MIN_SAVING_FACTOR = 2;

  /** One extent in this many has the other page size, because the costs change. */
  static final int SAMPLE_INTERVAL = 32;

  private long hugeExtentNs;
  private long smallExtentNs;
  private int extentCount;

  /** Returns true if the next extent should be one huge page. */
  boolean isHugePageNext() {
    if (hugeExtentNs <= MAX_CHEAP_EXTENT_NS) {
      return true;
    }
    boolean isHugeBetter = hugeExtentNs < MIN_SAVING_FACTOR * smallExtentNs;
    return isHugeBetter != (extentCount % SAMPLE_INTERVAL == 0);
  }

  /** Records the CPU time for mapping an extent as {@link #isHugePageNext} has chosen. */
  void recordExtent(long cpuNs) {
    if (isHugePageNext()) {
      hugeExtentNs = (hugeExtentNs + cpuNs) / 2;
    } else {
      smallExtentNs = (smallExtentNs + cpuNs) / 2;
    }
    extentCount++;
  }
}
