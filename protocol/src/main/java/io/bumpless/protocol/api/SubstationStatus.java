package io.bumpless.protocol.api;

import java.util.List;

/**
 * A substation of the running network.
 *
 * @param silenceUs the time since its last accepted input, or 0 if that is under a second
 * @param recentMissedCount its missed cycles in the last minute
 * @param isReported false if no majority of its group's gateways votes, so that both numbers are
 *     unknown
 */
public record SubstationStatus(
    String name,
    String region,
    String group,
    String commandFrom,
    List<String> gateways,
    long silenceUs,
    long recentMissedCount,
    boolean isReported) {}
