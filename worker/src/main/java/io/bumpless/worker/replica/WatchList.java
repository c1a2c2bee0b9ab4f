package io.bumpless.worker.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * The replicas of a worker that polls and timers must visit: all but the {@linkplain
 * Replica#isSteady steady} ones. A replica adds itself whenever that may have changed, so a worker
 * without changes and faults visits only its fragments.
 */
public final class WatchList {
  private final Set<Replica> replicas = new LinkedHashSet<>();
  private final List<TickCursor> cursors = new ArrayList<>();

  /** Returns the cursor of replicas that a fragment is about to step from {@code nextTick} on. */
  public TickCursor openCursor(List<Replica> members, int regionId, long nextTick, boolean isLive) {
    TickCursor cursor = new TickCursor(members, regionId, nextTick, isLive);
    cursors.add(cursor);
    if (!cursor.isReportingProgress()) {
      replicas.addAll(members);
    }
    return cursor;
  }

  /** Returns the replicas that are not steady now. */
  public Set<Replica> findReplicas() {
    for (TickCursor cursor : cursors) {
      if (cursor.isClosed()) {
        cursor.getReplicas().stream()
            .filter(each -> each.position.hasCursor(cursor))
            .forEach(replicas::add);
      }
    }
    cursors.removeIf(TickCursor::isClosed);
    replicas.removeIf(Replica::isSteady);
    return Collections.unmodifiableSet(replicas);
  }

  /**
   * Returns, by region, the lowest next tick of its live fragments, which include all steady
   * replicas. It is {@link Long#MAX_VALUE} for a region without any.
   */
  public Long2LongHashMap findNextTicks() {
    Long2LongHashMap nextTicks = new Long2LongHashMap(Long.MAX_VALUE);
    for (TickCursor cursor : cursors) {
      if (cursor.isReportingProgress()
          && cursor.getNextTick() < nextTicks.get(cursor.getRegionId())) {
        nextTicks.put(cursor.getRegionId(), cursor.getNextTick());
      }
    }
    return nextTicks;
  }

  /** A steady replica has lost no outputs, because its fragment's log is open. */
  public void declareLostOutputsExpired() {
    List.copyOf(findReplicas()).forEach(replica -> replica.getOutputs().declareLostTicksExpired());
  }

  void addReplica(Replica replica) {
    replicas.add(replica);
  }
}
