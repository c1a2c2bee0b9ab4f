package io.bumpless.protocol;

import java.util.List;

/**
 * The final results of consecutive ticks of one group and epoch: the unit of the result log.
 *
 * @param endTick the tick after the last one
 * @param ticks per tick, one byte for each delayed link (1 if absent), then one packed {@link
 *     io.bumpless.protocol.substation.CycleRecord} for each substation; empty in a vacant block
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
  public static ResultBlock createVacant(int groupId, long firstTick, long endTick) {
    return new ResultBlock(groupId, firstTick, endTick, 0, 0, List.of(), List.of(), List.of());
  }

  /** Returns true if the group has neither substations nor delayed links at these ticks. */
  public boolean isVacant() {
    return substations.isEmpty() && delayedLinks.isEmpty();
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
        isVacant() ? ticks : ticks.subList((int) (first - firstTick), (int) (end - firstTick));
    return new ResultBlock(
        groupId, first, end, epoch, deadlineUs, substations, delayedLinks, clipped);
  }
}
