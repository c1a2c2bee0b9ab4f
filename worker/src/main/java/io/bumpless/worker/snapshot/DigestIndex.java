package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerReport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the stored snapshots by tick, as a status lists them. Only the ticks whose
 * snapshots have changed are sorted again.
 */
final class DigestIndex {
  private static final class Entry {
    final Long2LongHashMap digestsByStream = new Long2LongHashMap(Long.MIN_VALUE);
    WorkerReport.@Nullable Checkpoint checkpoint;
  }

  private final Map<Long, Entry> entriesByTick = new TreeMap<>();

  void putDigest(int streamId, long tick, int digest) {
    Entry entry = entriesByTick.computeIfAbsent(tick, _ -> new Entry());
    entry.digestsByStream.put(streamId, digest);
    entry.checkpoint = null;
  }

  void removeDigest(int streamId, long tick) {
    entriesByTick.computeIfPresent(
        tick,
        (_, entry) -> {
          entry.digestsByStream.remove(streamId);
          entry.checkpoint = null;
          return entry.digestsByStream.isEmpty() ? null : entry;
        });
  }

  List<WorkerReport.Checkpoint> listCheckpoints() {
    return entriesByTick.entrySet().stream()
        .map(entry -> getCheckpoint(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static WorkerReport.Checkpoint getCheckpoint(long tick, Entry entry) {
    if (entry.checkpoint == null) {
      int[] streamIds = new int[entry.digestsByStream.size()];
      Long2LongHashMap.KeyIterator keys = entry.digestsByStream.keySet().iterator();
      Arrays.setAll(streamIds, _ -> (int) keys.nextValue());
      Arrays.sort(streamIds);
      int[] digests = new int[streamIds.length];
      Arrays.setAll(digests, index -> (int) entry.digestsByStream.get(streamIds[index]));
      entry.checkpoint = new WorkerReport.Checkpoint(tick, streamIds, digests);
    }
    return entry.checkpoint;
  }
}
