package io.bumpless.gateway.sealing;

import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One group's decided records while the seal log is replayed, in any order and without their
 * inputs. They take less memory than in the {@link RecordIndex}, so a gateway can open the log that
 * it has written.
 */
final class StoredRecords {
  private static final int CHUNK_TICKS = 256;

  /** A record without its inputs, and the location and size of the full one in the log. */
  record Entry(SealRecord header, RecordLocation location, int sizeBytes) {}

  /** The records that start at consecutive ticks. A size of 0 stands for none. */
  private static final class Chunk {
    final long[] positions = new long[CHUNK_TICKS];
    final long[] linkPositions = new long[CHUNK_TICKS];
    final int[] sizesBytes = new int[CHUNK_TICKS];
  }

  private final NavigableMap<Long, Chunk> chunksByFirstTick = new TreeMap<>();

  /** Only for the ranges and the records with entries. */
  private final NavigableMap<Long, SealRecord> headersByTick = new TreeMap<>();

  /** Replaces the records that start within {@code sealed}. */
  void addRecord(SealRecord sealed, RecordLocation location, int sizeBytes) {
    long tick = sealed.tick();
    removeRecords(tick, sealed.getEndTick());
    int index = Math.floorMod(tick, CHUNK_TICKS);
    Chunk chunk = chunksByFirstTick.computeIfAbsent(tick - index, _ -> new Chunk());
    chunk.positions[index] = location.position();
    chunk.linkPositions[index] = location.linkPosition();
    chunk.sizesBytes[index] = sizeBytes;
    if (sealed.extraTickCount() > 0 || sealed.hasEntries()) {
      headersByTick.put(tick, SealRecords.removeInputs(sealed));
    }
  }

  /** Removes the records that start from {@code firstTick} until before {@code endTick}. */
  void removeRecords(long firstTick, long endTick) {
    headersByTick.subMap(firstTick, endTick).clear();
    var chunks = chunksByFirstTick.subMap(firstTick - CHUNK_TICKS + 1, endTick).entrySet();
    for (var iterator = chunks.iterator(); iterator.hasNext(); ) {
      var chunk = iterator.next();
      int firstIndex = Math.clamp(firstTick - chunk.getKey(), 0, CHUNK_TICKS);
      int endIndex = Math.clamp(endTick - chunk.getKey(), 0, CHUNK_TICKS);
      if (endIndex - firstIndex == CHUNK_TICKS) {
        iterator.remove();
      } else {
        Arrays.fill(chunk.getValue().sizesBytes, firstIndex, endIndex, 0);
      }
    }
  }

  /** Returns the record that starts at {@code tick}, or null. */
  @Nullable Entry findRecord(long tick) {
    int index = Math.floorMod(tick, CHUNK_TICKS);
    Chunk chunk = chunksByFirstTick.get(tick - index);
    if (chunk == null || chunk.sizesBytes[index] == 0) {
      return null;
    }
    SealRecord header = headersByTick.get(tick);
    return new Entry(
        header != null ? header : SealRecord.createEmpty(tick, tick + 1),
        new RecordLocation(chunk.positions[index], chunk.linkPositions[index]),
        chunk.sizesBytes[index]);
  }
}
