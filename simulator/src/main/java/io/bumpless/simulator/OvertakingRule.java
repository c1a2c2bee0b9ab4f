package io.bumpless.simulator;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Which changes may activate out of submission order, or at one tick (P3). */
final class OvertakingRule {
  private OvertakingRule() {}

  /**
   * Returns true if both have a base, and no entry is edited by, or next to an edit of, both. An
   * edge counts if it is in {@code running}, or if one of the two adds it.
   */
  static boolean areIndependent(ChangeRequest first, ChangeRequest second, Network running) {
    if (first.base() == null || second.base() == null) {
      return false;
    }
    List<Network> networks = List.of(running, first.applyTo(running), second.applyTo(running));
    return Collections.disjoint(
        findScope(NetworkDiff.compute(first.base(), first.network()), networks),
        findScope(NetworkDiff.compute(second.base(), second.network()), networks));
  }

  private static Set<String> findScope(NetworkDiff edits, List<Network> networks) {
    Set<String> editedNames = edits.collectNames();
    Set<String> scope = new HashSet<>(editedNames);
    BiConsumer<String, String> visitEdge =
        (first, second) -> {
          if (editedNames.contains(first) || editedNames.contains(second)) {
            scope.addAll(List.of(first, second));
          }
        };
    for (Network network : networks) {
      for (SubstationSpec substation : network.substations()) {
        visitEdge.accept(substation.name(), substation.commandFrom());
        visitEdge.accept(substation.name(), " group " + substation.group());
      }
      for (ComponentSpec component : network.components()) {
        component.definition().inputs().forEach(input -> visitEdge.accept(component.name(), input));
      }
    }
    return scope;
  }
}
