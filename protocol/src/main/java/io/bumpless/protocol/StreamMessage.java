package io.bumpless.protocol;

import java.util.List;

/**
 * Traffic between the publishers and subscribers of streams; both are gateways or workers.
 *
 * <p>A stream is the sequence of values, one per tick, of a substation, a component or a sealed
 * delayed input. Managers assign its identifier and never reuse it.
 */
public sealed interface StreamMessage extends Message {

  /** A tick of one stream. */
  record Position(int streamId, long tick) {}

  /** Asks for each stream's entries from its position on, replacing any earlier request. */
  record Subscribe(List<Position> positions) implements StreamMessage {}

  /**
   * Like {@link Subscribe}, from a subscriber that has received nothing for a while. A publisher
   * that has sent those ticks repeats only the last one, which shows the subscriber if any were
   * lost.
   */
  record Renew(List<Position> positions) implements StreamMessage {}

  /** Stops the entries of each stream. */
  record Unsubscribe(int[] streamIds) implements StreamMessage {}

  /**
   * Entries of any streams and ticks, packed so that neither side allocates per entry.
   *
   * @param batch holds them in its first {@code sizeBytes}. A receiver must not retain it, because
   *     the transport reuses it for the next message
   */
  record Entries(byte[] batch, int sizeBytes) implements StreamMessage {
    public Entries(byte[] batch) {
      this(batch, batch.length);
    }
  }

  /** The publisher has nothing before each position, although the subscriber asked for it. */
  record Expired(List<Position> firstPositions) implements StreamMessage {}

  /** Answers a subscription: the publisher computes each position next, or after a dispute. */
  record Pending(List<Position> positions) implements StreamMessage {}

  /**
   * Asks the publisher to recompute and retain a stream from {@code position}; nobody else has it.
   *
   * @param newestTick the highest tick of any stream that the sender has received, or {@link
   *     Long#MAX_VALUE} if it does not presume any peer dead
   */
  record Replay(Position position, long newestTick) implements StreamMessage {}

  /** Refuses a {@link Replay}: a cut has retired every tick before {@code position}. */
  record Retired(Position position) implements StreamMessage {}

  /** Tells a publisher that its entry at {@code position} differs from its peers' entries. */
  record Outvoted(Position position) implements StreamMessage {}

  /** Tells a publisher to recompute: the entries at {@code position} differ, with no majority. */
  record Disputed(Position position) implements StreamMessage {}
}
