package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultBlock;
import java.util.ArrayList;
import java.util.List;

/** The blocks that one read of the result log has collected so far. */
final class ResultPage {
  record LostRange(String fileName, long firstTick, long endTick) {}

  final int groupId;
  final List<ResultBlock> blocks = new ArrayList<>();
  final List<LostRange> lostRanges = new ArrayList<>();
  private final long endTick;
  private long nextTick;
  private long remainingBytes;

  ResultPage(ResultRange range) {
    this.groupId = range.groupId();
    this.nextTick = range.firstTick();
    this.endTick = range.endTick();
    this.remainingBytes = range.maxBytes();
  }

  long getNextTick() {
    return nextTick;
  }

  boolean isFull() {
    return nextTick >= endTick || remainingBytes <= 0;
  }

  void skipTo(long tick) {
    nextTick = tick;
  }

  boolean isContinuedBy(SegmentFile.BlockLocation location) {
    return location.groupId() == groupId
        && location.firstTick() <= nextTick
        && nextTick < location.endTick()
        && !isFull();
  }

  /** Adds the requested part of a block that holds the next tick. */
  void addBlock(ResultBlock block) {
    blocks.add(block.clipTo(nextTick, endTick));
    nextTick = block.endTick();
    remainingBytes -= blocks.getLast().countBytes();
  }

  void addLostRange(String fileName, long firstTick, long lostEndTick) {
    lostRanges.add(new LostRange(fileName, firstTick, lostEndTick));
  }
}
