package io.bumpless.gateway.sealing;

import io.bumpless.gateway.delivery.log.InputHistory;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Collects the records of one read of the {@link InputArchive}. Its end tick falls until they fit.
 */
final class InputPageBuilder {
  private final Map<Integer, FetchResults> rangesByGroupId = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, SealRecord>> recordsByGroupId = new TreeMap<>();

  /** The parts with the delayed links, which may precede or follow the other ones. */
  private final Map<Integer, Map<Long, SealRecord>> linksByGroupId = new HashMap<>();

  /** The bytes collected for each tick, replaced records included. */
  private final NavigableMap<Long, Long> bytesByTick = new TreeMap<>();

  private final int maxBytes;
  private long endTick = Long.MAX_VALUE;
  private long sizeBytes;

  InputPageBuilder(List<FetchResults> ranges, int maxBytes) {
    this.maxBytes = maxBytes;
    ranges.forEach(range -> rangesByGroupId.put(range.groupId(), range));
  }

  /** Returns true if a file with these ticks may have a record of this page. */
  boolean overlaps(long firstTick, long lastTick) {
    return firstTick < endTick
        && rangesByGroupId.values().stream()
            .anyMatch(range -> firstTick < range.endTick() && lastTick >= range.firstTick());
  }

  /** Adds {@code sealed} if it was requested. It replaces earlier records of its ticks and part. */
  void addRecord(int groupId, SealRecord sealed) {
    FetchResults range = rangesByGroupId.get(groupId);
    if (range == null) {
      return;
    }
    long first = Math.max(sealed.tick(), range.firstTick());
    long end = Math.min(sealed.getEndTick(), Math.min(range.endTick(), endTick));
    if (first >= end) {
      return;
    }
    if (sealed.part() == SealRecord.Part.LINKS) {
      linksByGroupId.computeIfAbsent(groupId, _ -> new HashMap<>()).put(first, sealed);
    } else {
      var records = recordsByGroupId.computeIfAbsent(groupId, _ -> new TreeMap<>());
      records.subMap(first, end).clear();
      records.put(
          first, sealed.extraTickCount() == 0 ? sealed : SealRecord.createEmpty(first, end));
    }
    long recordBytes = RecordIndex.estimateBytes(sealed);
    bytesByTick.merge(first, recordBytes, Long::sum);
    sizeBytes += recordBytes;
    while (sizeBytes > maxBytes && bytesByTick.size() > 1) {
      endTick = bytesByTick.lastKey();
      sizeBytes -= bytesByTick.pollLastEntry().getValue();
      recordsByGroupId.values().forEach(each -> each.tailMap(endTick).clear());
    }
  }

  InputHistory.Page buildPage() {
    Map<Integer, List<SealRecord>> lists = new TreeMap<>();
    recordsByGroupId.forEach(
        (groupId, records) -> lists.put(groupId, joinParts(groupId, records.values())));
    return new InputHistory.Page(endTick, lists);
  }

  /** Leaves out the ticks whose part with the delayed links is missing. */
  private List<SealRecord> joinParts(int groupId, Collection<SealRecord> records) {
    List<SealRecord> joined = new ArrayList<>(records.size());
    for (SealRecord sealed : records) {
      SealRecord links = linksByGroupId.getOrDefault(groupId, Map.of()).get(sealed.tick());
      if (sealed.part() == SealRecord.Part.WHOLE) {
        joined.add(sealed);
      } else if (links != null) {
        joined.add(SealRecords.joinParts(sealed, links));
      }
    }
    return joined;
  }
}
