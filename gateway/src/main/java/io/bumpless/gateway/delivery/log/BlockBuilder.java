package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ResultBlock;
import java.util.ArrayList;
import java.util.List;

/** Collects a group's consecutive ticks of one revision until they are written as a block. */
final class BlockBuilder {
  private static final int MAX_BLOCK_BYTES = 256 * 1024;

  private final int groupId;
  private final GatewayAssignment.GroupRevision revision;
  private final long firstTick;
  private final List<byte[]> ticks = new ArrayList<>();
  private long endTick;
  private long sizeBytes;

  BlockBuilder(int groupId, GatewayAssignment.GroupRevision revision, long firstTick) {
    this.groupId = groupId;
    this.revision = revision;
    this.firstTick = firstTick;
  }

  boolean canAddTick(long epoch, long tick) {
    return epoch == revision.epoch().number()
        && tick == endTick
        && endTick == firstTick + ticks.size()
        && sizeBytes < MAX_BLOCK_BYTES;
  }

  /** A range of more than one tick must be the only content of its block. */
  void addTicks(long rangeEndTick, byte[] results) {
    endTick = rangeEndTick;
    ticks.add(results);
    sizeBytes += results.length;
  }

  ResultBlock buildBlock() {
    List<String> substations = new ArrayList<>(revision.substations().size());
    for (GatewayAssignment.SubstationPlan substation : revision.substations()) {
      substations.add(substation.name());
    }
    return new ResultBlock(
        groupId,
        firstTick,
        endTick,
        revision.epoch().number(),
        revision.timing().deadlineUs(),
        substations,
        revision.delayedLinks(),
        List.copyOf(ticks));
  }
}
