package io.bumpless.manager.change;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * {@link ChangeQueue#findRemainingDiff} for one component at a time. The leader asks at every poll
 * while a defect lasts, so the results are kept until the revertible changes differ.
 */
final class RemainingEdits {
  /** One change's edit of one component. */
  private record Edit(Change change, NetworkDiff diff) {}

  private final Map<String, List<Edit>> editsByComponent = new HashMap<>();
  private final Map<String, Map<String, NetworkDiff.ComponentEdit>> remainingByComponent =
      new HashMap<>();
  private List<String> indexedIds = List.of();

  void updateIndex(ChangeQueue changes) {
    List<Change> revertible = changes.getRevertible();
    List<String> ids = revertible.stream().map(Change::getId).toList();
    if (ids.equals(indexedIds)) {
      return;
    }
    indexedIds = ids;
    editsByComponent.clear();
    remainingByComponent.clear();
    for (Change change : revertible) {
      NetworkDiff diff = changes.findUnrevertedDiff(change.getId());
      if (diff != null) {
        Timing timing = diff.newTiming();
        for (NetworkDiff.ComponentEdit edit : diff.components()) {
          editsByComponent
              .computeIfAbsent(edit.name(), _ -> new ArrayList<>())
              .add(new Edit(change, new NetworkDiff(timing, timing, List.of(edit), List.of())));
        }
      }
    }
  }

  /** Returns what later changes have left of that change's edit, unless the change is reverted. */
  Optional<NetworkDiff.ComponentEdit> findEdit(String changeId, String component) {
    return Optional.ofNullable(
        remainingByComponent.computeIfAbsent(component, this::computeRemaining).get(changeId));
  }

  private Map<String, NetworkDiff.ComponentEdit> computeRemaining(String component) {
    Map<String, NetworkDiff> diffsByChange = new HashMap<>();
    for (Edit edit : editsByComponent.getOrDefault(component, List.of())) {
      if (!edit.change().isRevert()) {
        diffsByChange.replaceAll((_, earlier) -> earlier.removeOverwritten(edit.diff()));
        diffsByChange.values().removeIf(earlier -> earlier.components().isEmpty());
      }
      diffsByChange.put(edit.change().getId(), edit.diff());
    }
    Map<String, NetworkDiff.ComponentEdit> remaining = new HashMap<>();
    diffsByChange.forEach((id, diff) -> remaining.put(id, diff.components().getFirst()));
    return remaining;
  }
}
