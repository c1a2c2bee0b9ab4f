package io.bumpless.runtime.trace;

/** A decoded event of {@code node}, at {@code unixUs} of the cluster's time. */
public record TraceEvent(
    String node, EventKind kind, int id, long tick, String peer, long unixUs) {}
