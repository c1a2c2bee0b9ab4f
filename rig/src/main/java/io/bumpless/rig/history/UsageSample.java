package io.bumpless.rig.history;

/** A line of a usage file: what process {@code pid} of a node had used by {@code unixUs}. */
public record UsageSample(String node, long pid, long unixUs, long cpuMs, long peakRssBytes) {}
