package io.bumpless.protocol.api;

import java.util.List;

/**
 * The chain of events that determined when the first gateway sent a substation's command.
 *
 * @param segments in the order of time; the last one ends with the command
 * @param waitedFor the node or substation that added the most time; empty if the missing part of
 *     the chain may be longer
 * @param waitedUs the time of its segments, without declared link delays
 * @param clockErrorUs bounds the error of each time
 * @param missingNode the node at whose events the chain ends early, because they are not available;
 *     empty if it reaches an input
 */
public record CyclePath(
    String substation,
    long tick,
    long deadlineUs,
    long commandUs,
    boolean isLate,
    List<Segment> segments,
    String waitedFor,
    long waitedUs,
    long clockErrorUs,
    String missingNode) {
  /** What a segment waited for. */
  public enum Activity {
    /** The substation's input had reached no gateway. */
    INPUT,

    /** An input was missing, and {@code input_wait_ms} had not passed. */
    INPUT_WAIT,

    /** A message was on its way, or waited for its receiver to run. */
    TRANSIT,

    /** The gateway had all that it needed to vote. */
    PROPOSING,

    VOTE_SYNC,

    /** The gateway had a majority of the votes. The segment ends with the seal. */
    DECIDING,

    QUEUE,
    STEPS,

    /** The node's frame was overdue, and its consumer had not yet asked the other pipelines. */
    HEDGE_WAIT,

    /** The node had a frame or command, and had not sent it. */
    SENDING
  }

  /**
   * One part of the chain.
   *
   * @param tick an earlier one than the cycle's, if that waited for a delayed input or a backlog
   * @param sender the other end of a {@link Activity#TRANSIT}; otherwise empty
   * @param endUs from the start of the cycle's tick
   */
  public record Segment(
      Activity activity, String node, String sender, long tick, long durationUs, long endUs) {}
}
