package io.bumpless.manager.state;

import io.bumpless.protocol.LogMarkers;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Distinguishes the data of different clusters by their changes. A change's marker is the time of
 * its submission in microseconds. Within one cluster, the more recent of two logs always has the
 * last marker of the other, because a change is applied only after its submission is committed.
 *
 * @param identity what this log presents to the other managers
 * @param droppedMarker changes up to this one may have been dropped from the history
 * @param markers those of the changes, and the times of the administrators' actions
 * @param droppedActionMarker actions up to this one may have been dropped from the audit record
 */
public record LogLineage(
    LogMarkers identity, long droppedMarker, long droppedActionMarker, Set<Long> markers) {
  public static final LogLineage EMPTY = new LogLineage(LogMarkers.EMPTY, 0, 0, Set.of());

  public static LogLineage fromState(ClusterState state) {
    List<Administration.Action> actions = state.getAdministration().createSnapshot().actions();
    return new LogLineage(
        findIdentity(state),
        findDroppedBound(state, LogLineage::getMarker),
        actions.size() < AdministrationLog.MAX_ACTION_COUNT
            ? 0
            : actions.stream().mapToLong(Administration.Action::unixUs).max().orElseThrow(),
        Set.copyOf(listMarkers(state)));
  }

  public static LogMarkers findIdentity(ClusterState state) {
    List<Change> applied = state.getChanges().getRevertible();
    if (!applied.isEmpty()) {
      return new LogMarkers(getMarker(applied.getLast()), List.of());
    }
    List<Long> markers = listMarkers(state);
    return markers.isEmpty()
        ? LogMarkers.EMPTY
        : new LogMarkers(0, List.of(Collections.min(markers), Collections.max(markers)));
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

  /** Like {@link #containsMarker}, for one of {@link LogMarkers#earlyMarkers}. */
  public boolean containsEarlyMarker(long marker) {
    return marker <= droppedActionMarker || containsMarker(marker);
  }

  private static List<Long> listMarkers(ClusterState state) {
    return Stream.concat(
            listOwnChanges(state).stream().map(LogLineage::getMarker),
            state.getAdministration().createSnapshot().actions().stream()
                .map(Administration.Action::unixUs))
        .toList();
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
