package io.bumpless.protocol.trace;

import io.bumpless.model.Timing;
import java.util.List;

/**
 * Consecutive trace events of one node. Times are the cluster's.
 *
 * @param peers the names to which the events refer by index
 * @param events packed by {@code io.bumpless.runtime.trace.TraceBlockBuilder}
 */
public record TraceBlock(
    Timing timing, long clockErrorUs, List<String> peers, int eventCount, byte[] events) {}
