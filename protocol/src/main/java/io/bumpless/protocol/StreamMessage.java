package io.bumpless.protocol;

import java.util.List;

/**
 * Traffic between the publishers and subscribers of frames; both are gateways or workers.
 *
 * <p>A stream is the sequence of values, one per tick, of a substation, a component or a sealed
 * delayed input. Managers assign its identifier and never reuse it. A subscription names a list of
 * streams, and each of its frames has one value for each of them.
 */
public sealed interface StreamMessage extends Message {
  /** As a first tick: the newest one that the publisher has, once that has the requested epoch. */
  long NEWEST_TICK = Long.MAX_VALUE;

  /** A message about the subscription {@code id}, which its subscriber chose. */
  sealed interface Control {}

  /**
   * Asks for the frames from {@code firstTick} on, replacing any earlier request with that {@code
   * id}.
   *
   * @param windowEndTick no frame may start at or after it
   * @param generation a publisher whose route has another one sends nothing
   * @param isReplay asks the publisher to recompute frames that it no longer has
   * @param isProbe the sender has heard nothing, so the frames that were sent may only be delayed
   */
  record Subscribe(
      int id,
      int[] streamIds,
      long firstTick,
      long firstEpoch,
      long windowEndTick,
      long generation,
      boolean isReplay,
      boolean isProbe)
      implements Control {}

  /** Keeps a subscription open and moves its window. No tick before {@code firstTick} is needed. */
  record Renew(int id, long firstTick, long windowEndTick) implements Control {}

  /** Ends a subscription. */
  record Unsubscribe(int id) implements Control {}

  /** The publisher does not have the next frame: not yet or, if {@code isExpired}, no longer. */
  record Unavailable(int id, boolean isExpired) implements Control {}

  /**
   * The publisher's value at {@code tick} differs from that of a quorum.
   *
   * @param isConclusive true if the sender is a gateway or in the publisher's own pipeline. Another
   *     worker might have corrupted the value itself
   */
  record Outvoted(int streamId, long tick, boolean isConclusive) implements Control {}

  /** One turn's control messages. {@code unixUs} is the sender's wall clock. */
  record Controls(List<Control> controls, long unixUs) implements StreamMessage {}

  /**
   * Frames of any subscriptions and ticks, packed so that neither side allocates per frame.
   *
   * @param batch holds them in its first {@code sizeBytes}. A receiver must not retain it, because
   *     the transport reuses it for the next message
   */
  record Entries(byte[] batch, int sizeBytes) implements StreamMessage {
    public Entries(byte[] batch) {
      this(batch, batch.length);
    }
  }
}
