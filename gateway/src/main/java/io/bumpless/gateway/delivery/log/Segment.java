package io.bumpless.gateway.delivery.log;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.log.SegmentFile.BlockLocation;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.substation.TickRanges;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of one file of the result log: which ticks it holds. The locations of its
 * blocks are in memory only while it is being written.
 */
final class Segment {
  private final Storage storage;
  private final String name;
  private final Map<Integer, TickRanges> ticksByGroupId = new TreeMap<>();
  private List<BlockLocation> writtenLocations = new ArrayList<>();
  private @Nullable SegmentFile writer;
  private long sizeBytes;
  private long newestTick;
  private long oldestTick = Long.MAX_VALUE;

  private Segment(Storage storage, String name) {
    this.storage = storage;
    this.name = name;
  }

  static Segment createSegment(Storage storage, String name) throws IOException {
    Segment segment = new Segment(storage, name);
    segment.writer = new SegmentFile(storage, name);
    segment.writer.appendHeader();
    return segment;
  }

  /** Reads a file's index. A file that a crash left without one is scanned and completed. */
  static Segment recoverSegment(Storage storage, String name) throws IOException {
    Segment segment = new Segment(storage, name);
    try (SegmentFile file = new SegmentFile(storage, name)) {
      if (file.readHeader()) {
        List<BlockLocation> locations = file.readIndex();
        if (locations == null) {
          locations = file.scanBlocks();
          file.appendIndex(locations);
        }
        locations.forEach(segment::addLocation);
      }
      segment.sizeBytes = file.getSizeBytes();
    }
    return segment;
  }

  Map<Integer, TickRanges> getTicksByGroupId() {
    return ticksByGroupId;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getNewestTick() {
    return newestTick;
  }

  /** Returns the first tick that has results, or {@link Long#MAX_VALUE}. */
  long getOldestTick() {
    return oldestTick;
  }

  boolean isComplete() {
    return writer == null;
  }

  /** Returns the group's first tick here from {@code tick} on, or {@link Long#MAX_VALUE}. */
  long findPresentTick(int groupId, long tick) {
    TickRanges ticks = ticksByGroupId.get(groupId);
    return ticks == null ? Long.MAX_VALUE : ticks.findPresentTick(tick);
  }

  /** Writes and syncs {@code blocks}. */
  void appendBlocks(List<ResultBlock> blocks) throws IOException {
    SegmentFile file = requireNonNull(writer);
    for (ResultBlock block : blocks) {
      writtenLocations.add(file.appendBlock(block));
      addLocation(writtenLocations.getLast());
    }
    file.sync();
    sizeBytes = file.getSizeBytes();
  }

  void completeFile() throws IOException {
    try (SegmentFile file = requireNonNull(writer)) {
      file.appendIndex(writtenLocations);
      sizeBytes = file.getSizeBytes();
    }
    writer = null;
    writtenLocations = List.of();
  }

  void deleteFile() throws IOException {
    storage.delete(name);
  }

  /**
   * Adds the blocks that continue {@code page} at its next tick, which this segment must hold.
   * Ticks that it cannot read are reported to {@code page} and forgotten.
   */
  void readBlocks(ResultPage page) throws IOException {
    try (SegmentFile file = new SegmentFile(storage, name)) {
      var _ = file.readHeader();
      List<BlockLocation> locations = isComplete() ? file.readIndex() : writtenLocations;
      long firstTick = page.getNextTick();
      TickRanges ticks = requireNonNull(ticksByGroupId.get(page.groupId));
      long lostEndTick = ticks.findMissingTick(firstTick);
      for (BlockLocation location : locations == null ? file.scanBlocks() : locations) {
        if (page.isContinuedBy(location)) {
          ResultBlock block = file.readBlock(location);
          if (block == null) {
            lostEndTick = location.endTick();
          } else {
            page.addBlock(block);
          }
        }
      }
      if (page.getNextTick() == firstTick) {
        ticks.removeRange(firstTick, lostEndTick);
        page.addLostRange(name, firstTick, lostEndTick);
      }
    }
  }

  private void addLocation(BlockLocation location) {
    ticksByGroupId
        .computeIfAbsent(location.groupId(), _ -> new TickRanges())
        .addRange(location.firstTick(), location.endTick());
    if (!location.isInactive()) {
      oldestTick = Math.min(oldestTick, location.firstTick());
    }
    newestTick =
        Math.max(newestTick, location.isInactive() ? location.firstTick() : location.endTick() - 1);
  }
}
