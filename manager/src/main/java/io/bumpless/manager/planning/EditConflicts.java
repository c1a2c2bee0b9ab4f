package io.bumpless.manager.planning;

import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds where a change contradicts the edits that others have made. */
public final class EditConflicts {
  private EditConflicts() {}

  /** Returns a refusal for each conflict, with both changes and both values. */
  public static List<String> findRefusals(ClusterState state, ChangeRequest request) {
    if (request.base() == null || state.getDesired().deployment().getEpoch().number() == 0) {
      return request.base() == null
          ? List.of()
          : List.of("the change has a base, but no network is running");
    }
    NetworkDiff edits = NetworkDiff.compute(request.base(), request.network());
    Deployment deployment = state.getDesired().deployment();
    if (hasLostItsRegions(edits, deployment)) {
      return List.of("the change only removes entries of regions that have been removed already");
    }
    List<NetworkMerge.Conflict> conflicts = NetworkMerge.findConflicts(edits, deployment.network());
    if (conflicts.isEmpty()) {
      return List.of();
    }
    RecentEdits recent =
        new RecentEdits(
            state.getChanges(),
            conflicts.stream()
                .map(conflict -> conflict.running().name())
                .collect(Collectors.toSet()));
    return conflicts.stream()
        .map(conflict -> describeConflict(conflict, request.id(), recent))
        .toList();
  }

  /**
   * Describes each field that {@code diff} returns to a value that another user has replaced, as an
   * outdated file does.
   */
  static List<String> findUndoneEdits(ClusterState state, String user, NetworkDiff diff) {
    RecentEdits recent = new RecentEdits(state.getChanges(), diff.collectNames());
    List<String> descriptions = new ArrayList<>();
    for (FieldEdit edit : FieldEdit.listAll(diff)) {
      RecentEdits.Edit undone = null;
      for (RecentEdits.Edit earlier : recent.findAll(edit).reversed()) {
        if (undone == null && !earlier.change().submission().origin().user().equals(user)) {
          undone = earlier;
        }
        if (Objects.equals(earlier.field().before(), edit.after())) {
          if (undone != null) {
            descriptions.add(
                "%s %s, of %s"
                    .formatted(
                        edit.formatPath(), undone.field().formatValues(), undone.formatChange()));
          }
          break;
        }
      }
    }
    return descriptions;
  }

  /** Such a change has no effect, and no region of its own in which it could activate. */
  private static boolean hasLostItsRegions(NetworkDiff edits, Deployment deployment) {
    Set<String> names = edits.withoutSignalEdits().collectConnectedNames();
    return !names.isEmpty()
        && edits.createNewEntries().equals(new Network(edits.oldTiming(), List.of(), List.of()))
        && (deployment.network().substations().isEmpty()
            || !names.contains(deployment.findFirstName(names)));
  }

  private static String describeConflict(
      NetworkMerge.Conflict conflict, String changeId, RecentEdits recent) {
    List<RecentEdits.Edit> others = recent.findAll(conflict.running());
    return "%s: %s sets %s %s, but %s has set %s %s"
        .formatted(
            conflict.requested().formatEntry(),
            changeId.isEmpty() ? "this change" : "change " + changeId,
            conflict.requested().field(),
            conflict.requested().formatValues(),
            others.isEmpty() ? "an earlier change" : others.getLast().formatChange(),
            conflict.running().field(),
            conflict.running().formatValues());
  }
}
