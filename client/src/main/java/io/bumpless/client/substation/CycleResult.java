package io.bumpless.client.substation;

import org.jspecify.annotations.Nullable;

/**
 * The final record of a cycle. Times count from the start of the tick, on the client's clock.
 *
 * @param inputCrc CRC-32 of the input; like {@code sentUs} and {@code reportedUs}, 0 if unsent
 * @param reportedUs when the application was told {@code status}
 * @param command null if the output was absent or failed, or is unknown
 * @param hasFailed true if a component failed, also if that became known after the deadline
 * @param conflictCount copies of the answer or command that differed from the first
 */
public record CycleResult(
    String substation,
    long tick,
    InputAnswer input,
    long inputCrc,
    long sentUs,
    CycleStatus status,
    long reportedUs,
    @Nullable Command command,
    boolean hasFailed,
    int conflictCount) {}
