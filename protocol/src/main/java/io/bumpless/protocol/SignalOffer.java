package io.bumpless.protocol;

/**
 * One attempt to seal a value of a signal: into one tick of one group, and no other.
 *
 * @param originTick the tick of the first attempt. It differs between the values of one signal
 */
public record SignalOffer(int groupId, int streamId, long tick, long originTick) {

  /** What the decided record of the tick says. It never changes. */
  public enum Outcome {
    SEALED,
    MISSED,
    /** The epoch of the tick has no consumer for the stream. */
    UNREAD
  }
}
