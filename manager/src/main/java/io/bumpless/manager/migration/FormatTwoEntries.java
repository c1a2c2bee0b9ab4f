package io.bumpless.manager.migration;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.manager.state.Transition;
import java.util.List;

/**
 * Gives an entry of log format 2 or earlier the effect that it had in its release. That release
 * kept less than this one, and its nodes have deleted the rest.
 */
public final class FormatTwoEntries {
  private FormatTwoEntries() {}

  public static void applyEntry(ClusterState state, long index, LogEntry entry) {
    DesiredState before = state.getDesired();
    FormatThreeEntries.applyEntry(state, index, entry);
    switch (entry) {
      case LogEntry.DeleteImport _ ->
          state.setDesired(state.getImports().releaseImports(index, state.getDesired(), List.of()));
      case LogEntry.Apply apply when state.getDesired().version() == index ->
          before.transitions().stream()
              .filter(transition -> transition.epoch() == apply.epoch().number())
              .forEach(transition -> convertActivation(state, index, transition));
      default -> {}
    }
    FormatTwoStateLosses.convertEntry(state, index, entry, before.deployment());
  }

  /** Empty restore points counted towards the limit, and a watch kept no later edits. */
  private static void convertActivation(ClusterState state, long index, Transition transition) {
    DesiredState desired = state.getDesired();
    state.setDesired(
        desired.withSavedStates(
            index, desired.savedStates().limitRestorePoints(SavedStates.RestorePoint::isRequired)));
    state
        .getChanges()
        .updateResult(
            transition.changeId(),
            result -> {
              Change.Details details = requireNonNull(result.details());
              return new Change.Result(
                  result.finishedUs(),
                  result.epoch(),
                  result.reason(),
                  new Change.Details(
                      details.diff(), details.substations(), false, details.failingNames()));
            });
  }
}
