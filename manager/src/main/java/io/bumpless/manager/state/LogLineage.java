package io.bumpless.manager.state;

import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Distinguishes the data of different clusters by their changes. A change's marker is the time of
 * its submission in microseconds. Within one cluster, the more recent of two logs always has the
 * last marker of the other, because a change is applied only after its submission is committed.
 *
 * @param lastMarker that of the last applied change, or 0 without one
 * @param droppedMarker changes up to this one may have been dropped from the history
 */
public record LogLineage(long lastMarker, long droppedMarker, Set<Long> markers) {
  public static final LogLineage EMPTY = new LogLineage(0, 0, Set.of());

  public static LogLineage fromState(ClusterState state) {
    return new LogLineage(
        findLastMarker(state),
        findDroppedBound(state, LogLineage::getMarker),
        listOwnChanges(state).stream().map(LogLineage::getMarker).collect(Collectors.toSet()));
  }

  public static long findLastMarker(ClusterState state) {
    List<Change> applied = state.getChanges().getRevertible();
    return applied.isEmpty() ? 0 : getMarker(applied.getLast());
  }

  /** Returns false if no change of this cluster has activated at {@code tick}. */
  public static boolean hasActivation(ClusterState state, long tick) {
    ToLongFunction<Change> getTick = change -> change.result().epoch().activationTick();
    return tick <= findDroppedBound(state, getTick)
        || listOwnChanges(state).stream().mapToLong(getTick).anyMatch(known -> known == tick);
  }

  /**
   * Returns false if a log that is no more recent, and has {@code marker}, is another cluster's.
   */
  public boolean containsMarker(long marker) {
    return marker <= droppedMarker || markers.contains(marker);
  }

  /**
   * Omits the applied changes of a restored backup. They precede the cluster's own, which have
   * unique epoch numbers, and of which the latest have their edits.
   */
  private static List<Change> listOwnChanges(ClusterState state) {
    boolean hasAllEdits =
        state.getChanges().getRevertible().size() < ChangeQueue.MAX_REVERTIBLE_COUNT;
    Set<Long> epochNumbers = new HashSet<>();
    List<Change> changes = new ArrayList<>();
    for (Change change : state.getChanges().getAll().reversed()) {
      long number = change.result().epoch().number();
      if (change.state() == ChangeState.APPLIED
          && ((hasAllEdits && change.result().details() == null)
              || number > state.getDesired().lastEpoch()
              || !epochNumbers.add(number))) {
        break;
      }
      changes.add(change);
    }
    return changes;
  }

  /** Returns 0 if the history is complete, and otherwise a value that no dropped change exceeds. */
  private static long findDroppedBound(ClusterState state, ToLongFunction<Change> getTime) {
    List<Change> changes = state.getChanges().getAll();
    return changes.size() < ChangeQueue.MAX_FINISHED_COUNT
        ? 0
        : changes.stream()
            .filter(change -> change.state() == ChangeState.APPLIED)
            .limit(ChangeQueue.MAX_REVERTIBLE_COUNT)
            .mapToLong(getTime)
            .max()
            .orElse(Long.MAX_VALUE);
  }

  private static long getMarker(Change change) {
    return change.submission().origin().unixUs();
  }
}
