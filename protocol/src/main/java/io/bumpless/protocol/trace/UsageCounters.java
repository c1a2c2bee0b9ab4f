package io.bumpless.protocol.trace;

/**
 * What a process and its machine had used by {@code unixUs}. The machine's times are sums over its
 * cores, and a counter that the system lacks is 0.
 *
 * @param systemMs the process's time in the kernel, which is mostly sending and receiving
 * @param sendCount the process's writes to sockets of the cluster's own protocol
 * @param packetCount packets that the machine has sent, except on loopback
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
    long packetCount) {}
