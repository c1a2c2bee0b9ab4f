package io.bumpless.gateway.sealing;

import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.storage.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ticks in each block of one file of the {@link InputArchive}, learnt from the first scan, so
 * that later pages read only their own blocks. It is confined to the archive's executor.
 */
final class SegmentIndex {
  private static final int BLOCK_BYTES = 128 << 10;

  /** The entries from {@code offset} until the next block. */
  private static final class Block {
    final int offset;
    long firstTick = Long.MAX_VALUE;
    long lastTick;

    Block(int offset) {
      this.offset = offset;
    }
  }

  private final List<Block> blocks = new ArrayList<>(List.of(new Block(0)));

  /** Adds the records of {@code page}. The last block is always read, because it may have grown. */
  void scanFile(WriteAheadLog log, String name, InputPageBuilder page) throws IOException {
    for (int index = 0; index + 1 < blocks.size(); index++) {
      Block block = blocks.get(index);
      if (page.overlaps(block.firstTick, block.lastTick)) {
        log.scanFile(
            name, block.offset, blocks.get(index + 1).offset, (entry, _) -> addRecord(entry, page));
      }
    }
    log.scanFile(
        name,
        blocks.getLast().offset,
        Integer.MAX_VALUE,
        (entry, offset) -> {
          SealRecord sealed = addRecord(entry, page);
          if (sealed != null) {
            indexRecord(sealed, offset);
          }
        });
  }

  /** Adds the record of {@code stored} to {@code page}, and returns it, if it has one. */
  private static @Nullable SealRecord addRecord(WriteAheadLog.Entry stored, InputPageBuilder page) {
    SealLogEntry entry = stored.decode(SealLogEntry.class);
    SealRecord sealed = entry.findArchivedRecord();
    if (sealed != null) {
      page.addRecord(entry.groupId(), sealed);
    }
    return sealed;
  }

  private void indexRecord(SealRecord sealed, int offset) {
    if (offset - blocks.getLast().offset >= BLOCK_BYTES) {
      blocks.add(new Block(offset));
    }
    Block block = blocks.getLast();
    block.firstTick = Math.min(block.firstTick, sealed.tick());
    block.lastTick = Math.max(block.lastTick, sealed.getEndTick() - 1);
  }
}
