package io.bumpless.protocol.substation;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of ticks, stored as disjoint ranges. Each range excludes its end tick. */
public final class TickRanges {
  private static final class Range {
    final long firstTick;
    long endTick;

    Range(long firstTick, long endTick) {
      this.firstTick = firstTick;
      this.endTick = endTick;
    }
  }

  private final NavigableMap<Long, Range> rangesByFirstTick = new TreeMap<>();

  /** The last range. Each cycle reads or extends it, without a search or an allocation. */
  private @Nullable Range newest;

  public void addRange(long firstTick, long endTick) {
    Range before = findFloorRange(firstTick);
    if (before == null || before.endTick < firstTick) {
      replaceRanges(firstTick, findMissingTick(endTick));
    } else if (before == newest) {
      before.endTick = Math.max(before.endTick, endTick);
    } else {
      replaceRanges(before.firstTick, findMissingTick(endTick));
    }
  }

  public void addRanges(TickRanges other) {
    other.rangesByFirstTick.values().forEach(range -> addRange(range.firstTick, range.endTick));
  }

  public TickRanges copyRanges() {
    TickRanges copy = new TickRanges();
    copy.addRanges(this);
    return copy;
  }

  public void removeRange(long firstTick, long endTick) {
    long remainderEndTick = findMissingTick(endTick);
    var before = rangesByFirstTick.lowerEntry(firstTick);
    if (before != null) {
      before.getValue().endTick = Math.min(before.getValue().endTick, firstTick);
    }
    rangesByFirstTick.subMap(firstTick, endTick).clear();
    if (remainderEndTick > endTick) {
      rangesByFirstTick.put(endTick, new Range(endTick, remainderEndTick));
    }
    updateNewest();
  }

  /** Returns the first tick from {@code tick} on that is not in the set. */
  public long findMissingTick(long tick) {
    Range range = findFloorRange(tick);
    return range == null ? tick : Math.max(tick, range.endTick);
  }

  /** Returns the first tick from {@code tick} on that is in the set, or {@link Long#MAX_VALUE}. */
  public long findPresentTick(long tick) {
    if (findMissingTick(tick) > tick) {
      return tick;
    }
    Long next = rangesByFirstTick.higherKey(tick);
    return next == null ? Long.MAX_VALUE : next;
  }

  /** Returns the count of ticks before {@code endTick} that are not in the set. */
  public long countMissingTicks(long endTick) {
    long count = endTick;
    for (Range range : rangesByFirstTick.headMap(endTick).values()) {
      count -= Math.min(range.endTick, endTick) - range.firstTick;
    }
    return count;
  }

  /** Adds the ticks between the oldest ranges, until {@code maxRangeCount} ranges remain. */
  public void mergeOldestRanges(int maxRangeCount) {
    while (rangesByFirstTick.size() > maxRangeCount) {
      long firstTick = rangesByFirstTick.pollFirstEntry().getKey();
      addRange(firstTick, rangesByFirstTick.firstKey());
    }
  }

  /** Returns the last range that starts at or before {@code tick}, or null. */
  private @Nullable Range findFloorRange(long tick) {
    if (newest == null || newest.firstTick <= tick) {
      return newest;
    }
    var entry = rangesByFirstTick.floorEntry(tick);
    return entry == null ? null : entry.getValue();
  }

  private void replaceRanges(long firstTick, long endTick) {
    rangesByFirstTick.subMap(firstTick, endTick).clear();
    rangesByFirstTick.put(firstTick, new Range(firstTick, endTick));
    updateNewest();
  }

  private void updateNewest() {
    newest = rangesByFirstTick.isEmpty() ? null : rangesByFirstTick.lastEntry().getValue();
  }
}
