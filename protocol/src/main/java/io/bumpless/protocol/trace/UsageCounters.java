package io.bumpless.protocol.trace;

/**
 * What a process and its machine had used by {@code unixUs}. The machine's times are sums over its
 * cores, and a counter that the system lacks is 0.
 *
 * @param systemMs the process's time in the kernel, which is mostly sending and receiving
 * @param sendCount the process's writes to sockets of the cluster's own protocol
 * @param packetCount packets that the machine has sent on its busiest interface but loopback
 */
public record UsageCounters(
    long unixUs,
    long processId,
    long userMs,
    long systemMs,
    long sendCount,
    int coreCount,
    long machineBusyMs,
    long machineIoWaitMs,
    long machineStealMs,
    long packetCount) {

  /**
   * Returns the share of its cores' time that was stolen from the machine since {@code earlier}.
   */
  public int computeStealPermille(UsageCounters earlier) {
    long coreUs = Math.max(1, (unixUs - earlier.unixUs) * coreCount);
    return Math.clamp(1_000_000 * (machineStealMs - earlier.machineStealMs) / coreUs, 0, 1000);
  }
}
