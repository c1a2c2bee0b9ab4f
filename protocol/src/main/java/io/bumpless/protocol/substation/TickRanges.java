package io.bumpless.protocol.substation;

import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of ticks, stored as disjoint ranges. Each range excludes its end tick. */
public final class TickRanges {
  private final NavigableMap<Long, Long> endTicksByFirstTick = new TreeMap<>();

  public void addRange(long firstTick, long endTick) {
    var before = endTicksByFirstTick.floorEntry(firstTick);
    long first = before != null && before.getValue() >= firstTick ? before.getKey() : firstTick;
    long end = findMissingTick(endTick);
    endTicksByFirstTick.subMap(first, end).clear();
    endTicksByFirstTick.put(first, end);
  }

  public void addRanges(TickRanges other) {
    other.endTicksByFirstTick.forEach(this::addRange);
  }

  public TickRanges copyRanges() {
    TickRanges copy = new TickRanges();
    copy.addRanges(this);
    return copy;
  }

  public void removeRange(long firstTick, long endTick) {
    long remainderEndTick = findMissingTick(endTick);
    var before = endTicksByFirstTick.lowerEntry(firstTick);
    if (before != null && before.getValue() > firstTick) {
      endTicksByFirstTick.put(before.getKey(), firstTick);
    }
    endTicksByFirstTick.subMap(firstTick, endTick).clear();
    if (remainderEndTick > endTick) {
      endTicksByFirstTick.put(endTick, remainderEndTick);
    }
  }

  /** Returns the first tick from {@code tick} on that is not in the set. */
  public long findMissingTick(long tick) {
    var range = endTicksByFirstTick.floorEntry(tick);
    return range == null ? tick : Math.max(tick, range.getValue());
  }

  /** Returns the first tick from {@code tick} on that is in the set, or {@link Long#MAX_VALUE}. */
  public long findPresentTick(long tick) {
    if (findMissingTick(tick) > tick) {
      return tick;
    }
    Long next = endTicksByFirstTick.higherKey(tick);
    return next == null ? Long.MAX_VALUE : next;
  }

  /** Returns the count of ticks before {@code endTick} that are not in the set. */
  public long countMissingTicks(long endTick) {
    long count = endTick;
    for (var range : endTicksByFirstTick.headMap(endTick).entrySet()) {
      count -= Math.min(range.getValue(), endTick) - range.getKey();
    }
    return count;
  }

  /** Adds the ticks between the oldest ranges, until {@code maxRangeCount} ranges remain. */
  public void mergeOldestRanges(int maxRangeCount) {
    while (endTicksByFirstTick.size() > maxRangeCount) {
      long firstTick = endTicksByFirstTick.pollFirstEntry().getKey();
      addRange(firstTick, endTicksByFirstTick.firstKey());
    }
  }
}
