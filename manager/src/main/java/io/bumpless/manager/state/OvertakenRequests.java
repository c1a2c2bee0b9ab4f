package io.bumpless.manager.state;

import io.bumpless.model.Network;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the edits that a revert has undone from the requests that it overtook, which must not
 * bring them back. A request keeps the edits of its own, even if they now conflict.
 */
final class OvertakenRequests {
  private static final Set<String> INPUT_FIELDS = Set.of("inputs", "delayed_inputs");

  private final Network beforeRevert;
  private final NetworkDiff undone;

  OvertakenRequests(Network beforeRevert, Network afterRevert) {
    this.beforeRevert = beforeRevert;
    undone = NetworkDiff.compute(afterRevert, beforeRevert);
  }

  ChangeRequest removeRevertedEdits(ChangeRequest request) {
    Network base = Objects.requireNonNullElse(request.base(), beforeRevert);
    NetworkDiff requested = NetworkDiff.compute(base, request.network());
    Set<String> names = undone.collectNames();
    boolean hasConflict = names.removeAll(findConflictingNames(requested));
    if (request.base() == null && !hasConflict) {
      return request.withNetworks(null, undone.revertIn(request.network()));
    }
    Set<String> alteredNames =
        findAlteredNames(
            requested,
            NetworkDiff.compute(undone.revertIn(base), undone.revertIn(request.network())));
    names.removeAll(alteredNames);
    NetworkDiff selected = undone.selectEntries(names);
    // The fields of the timing have the empty name.
    NetworkDiff removed =
        new NetworkDiff(
            alteredNames.contains("") ? undone.newTiming() : undone.oldTiming(),
            undone.newTiming(),
            selected.components(),
            selected.substations(),
            selected.signals());
    return request.withNetworks(removed.revertIn(base), removed.revertIn(request.network()));
  }

  /** Returns the entries that are edited but now removed, or added but now restored. */
  private Set<String> findConflictingNames(NetworkDiff requested) {
    Set<String> restoredNames = collectNames(undone.createOldEntries());
    Set<String> previousNames = collectNames(undone.createNewEntries());
    Set<String> baseNames = collectNames(requested.createOldEntries());
    return collectNames(requested.createNewEntries()).stream()
        .filter(
            name ->
                restoredNames.contains(name) != previousNames.contains(name)
                    && baseNames.contains(name) == previousNames.contains(name))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the entries in which {@code rebased} sets a value that was not requested. A list of
   * inputs may differ, because each input is reverted by itself.
   */
  private static Set<String> findAlteredNames(NetworkDiff requested, NetworkDiff rebased) {
    Map<String, FieldEdit> requestedByPath = new HashMap<>();
    FieldEdit.listAll(requested).forEach(edit -> requestedByPath.put(edit.formatPath(), edit));
    Set<String> names = new HashSet<>();
    for (FieldEdit edit : FieldEdit.listAll(rebased)) {
      FieldEdit original = requestedByPath.get(edit.formatPath());
      boolean isRequested =
          original != null
              && (Objects.equals(original.after(), edit.after())
                  || INPUT_FIELDS.contains(edit.field()));
      if (!isRequested) {
        names.add(edit.name());
      }
    }
    return names;
  }

  private static Set<String> collectNames(Network entries) {
    return entries.streamNames().collect(Collectors.toSet());
  }
}
