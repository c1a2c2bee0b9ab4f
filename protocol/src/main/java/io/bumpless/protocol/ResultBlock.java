package io.bumpless.protocol;

import java.util.List;
import java.util.stream.LongStream;

/**
 * The final results of consecutive ticks of one group and epoch: the unit of the result log.
 *
 * @param endTick the tick after the last one
 * @param ticks per tick, one byte for each delayed link (1 if absent), then one packed {@link
 *     io.bumpless.protocol.substation.CycleRecord} for each substation; empty in an inactive block.
 *     A single element holds for every tick of the block.
 */
public record ResultBlock(
    int groupId,
    long firstTick,
    long endTick,
    long epoch,
    long deadlineUs,
    List<String> substations,
    List<GatewayAssignment.DelayedLink> delayedLinks,
    List<byte[]> ticks) {

  /** Returns a block for ticks before a group's first revision, or after its removal. */
  public static ResultBlock createInactive(int groupId, long firstTick, long endTick) {
    return new ResultBlock(groupId, firstTick, endTick, 0, 0, List.of(), List.of(), List.of());
  }

  /** Returns true if the group has neither substations nor delayed links at these ticks. */
  public boolean isInactive() {
    return substations.isEmpty() && delayedLinks.isEmpty();
  }

  /** Returns the packed results of {@code tick}, which the block must contain. */
  public byte[] getResults(long tick) {
    return isInactive() ? new byte[0] : ticks.get(ticks.size() == 1 ? 0 : (int) (tick - firstTick));
  }

  /** Returns this block with one element of {@code ticks} per tick, as clients expect it. */
  public ResultBlock expandTicks() {
    return isInactive()
        ? this
        : new ResultBlock(
            groupId,
            firstTick,
            endTick,
            epoch,
            deadlineUs,
            substations,
            delayedLinks,
            LongStream.range(firstTick, endTick).mapToObj(this::getResults).toList());
  }

  /** Returns the size of the packed ticks. */
  public long countBytes() {
    long sizeBytes = 0;
    for (byte[] tick : ticks) {
      sizeBytes += tick.length;
    }
    return sizeBytes;
  }

  /** Returns the part of this block inside a range of ticks, which must overlap it. */
  public ResultBlock clipTo(long rangeFirstTick, long rangeEndTick) {
    long first = Math.max(firstTick, rangeFirstTick);
    long end = Math.min(endTick, rangeEndTick);
    List<byte[]> clipped =
        ticks.size() <= 1
            ? ticks
            : ticks.subList((int) (first - firstTick), (int) (end - firstTick));
    return new ResultBlock(
        groupId, first, end, epoch, deadlineUs, substations, delayedLinks, clipped);
  }
}
