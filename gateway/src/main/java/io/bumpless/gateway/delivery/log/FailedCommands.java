package io.bumpless.gateway.delivery.log;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Searches a result log for failed commands. Unlike opening the log, it changes no file. */
public final class FailedCommands {
  private FailedCommands() {}

  /** Returns the newest tick after {@code afterTick} with a failed command, or 0. It blocks. */
  public static long findLastTick(Storage storage, long afterTick) throws IOException {
    long lastTick = afterTick;
    for (String name : storage.list(ResultStore.FILE_PREFIX)) {
      try (SegmentFile file = new SegmentFile(storage, name)) {
        for (SegmentFile.BlockLocation location : listBlocks(file)) {
          ResultBlock block = location.endTick() > lastTick + 1 ? file.readBlock(location) : null;
          lastTick = block == null ? lastTick : Math.max(lastTick, findLastTick(block));
        }
      }
    }
    return lastTick == afterTick ? 0 : lastTick;
  }

  private static List<SegmentFile.BlockLocation> listBlocks(SegmentFile file) throws IOException {
    if (!file.readHeader()) {
      return List.of();
    }
    List<SegmentFile.BlockLocation> locations = file.readIndex();
    return locations == null ? file.scanBlocks() : locations;
  }

  private static long findLastTick(ResultBlock block) {
    CycleRecord record = new CycleRecord();
    // The only element of a range holds for its last tick too.
    long tick = block.endTick();
    for (byte[] results : block.ticks().reversed()) {
      tick--;
      ByteBuffer batch = BatchBuffer.wrap(results).position(block.delayedLinks().size());
      while (batch.hasRemaining()) {
        record.readFrom(batch);
        if (record.command().kind() == ValueKind.FAILED) {
          return tick;
        }
      }
    }
    return 0;
  }
}
