package io.bumpless.protocol.trace;

import io.bumpless.model.Timing;
import java.util.List;

/**
 * Consecutive trace events of one node, by column. Each tick and time is the difference from the
 * previous event's, so that it encodes as a short varint. Times are the cluster's.
 *
 * @param peerIndexes indexes into {@code peers}
 */
public record TraceBlock(
    Timing timing,
    long clockErrorUs,
    List<String> peers,
    byte[] kinds,
    int[] ids,
    int[] peerIndexes,
    long[] tickDeltas,
    long[] timeDeltasUs) {}
