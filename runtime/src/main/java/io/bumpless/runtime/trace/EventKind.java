package io.bumpless.runtime.trace;

/**
 * What a trace event records. An event also has a tick, an {@code id} and a {@code peer}.
 *
 * <p>No trace context travels between nodes. A critical path is rebuilt from the identifiers, and
 * from the order of a node's events, so record each event <em>before</em> the work that it
 * triggers. Stored traces contain the ordinals, so add a constant only at the end.
 */
public enum EventKind {
  /** A gateway has received the input of the substation {@code peer} in the group {@code id}. */
  INPUT_RECEIVED,

  /**
   * A gateway has accepted a delayed input of the group {@code ~id}, from the producer {@code
   * peer}. The following events have that negative {@code id} too, where they concern delayed
   * inputs.
   */
  DELAYED_INPUT_RECEIVED,

  /** A member has built a seal record of the group {@code id} that has every expected input. */
  PROPOSED,

  /** Like {@link #PROPOSED}, after the input wait has ended with an input missing. */
  PROPOSED_INCOMPLETE,

  /**
   * A member of the group {@code id} starts to log its estimate or vote of a round. The {@code
   * peer} is that member.
   */
  VOTE_STARTED,

  /**
   * A member of the group {@code id} has counted the estimate or vote of {@code peer}. It counts
   * its own when that is durable and about to be sent.
   */
  VOTE_COUNTED,

  /** A member of the group {@code id} knows the decision, and is about to publish the tick. */
  SEALED,

  /** A publisher has queued a frame for the subscription {@code id} of the node {@code peer}. */
  FRAME_SENT,

  /** The subscription {@code id} trusts a frame, because the copy of {@code peer} has arrived. */
  FRAME_ACCEPTED,

  /** The fragment whose first replica has the stream {@code id} has all its input frames. */
  FRAGMENT_READY,

  FRAGMENT_STARTED,

  /** The fragment has run its steps, and is about to publish its frame. */
  FRAGMENT_FINISHED,

  /** A gateway has queued the command of the substation {@code peer} in the group {@code id}. */
  COMMAND_SENT,

  /** An assignment of {@code id} bytes has arrived. The tick is its version. */
  ASSIGNMENT_RECEIVED,

  /** An assignment is durable and in effect. The tick is its version. */
  ASSIGNMENT_APPLIED,

  /** A worker reports {@code id} unprepared replicas. The tick is its assignment's version. */
  PREPARATION_REPORTED,

  /** A probe has waited {@code id} microseconds for an idle event loop. The tick is 0. */
  LOOP_WOKEN;

  /**
   * Returns true if the event takes the time of the previous one of the same message or turn. These
   * are the frequent ones, which follow that event within microseconds, and reading the clock would
   * be most of their cost.
   */
  boolean sharesTime() {
    return this == FRAME_SENT
        || this == FRAME_ACCEPTED
        || this == FRAGMENT_READY
        || this == FRAGMENT_STARTED
        || this == COMMAND_SENT
        || this == INPUT_RECEIVED;
  }
}
