package io.bumpless.manager.state;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The edges of the running network by name. An update visits only the entries that differ. */
final class NeighborIndex {
  private final Map<String, List<String>> neighborsByName = new HashMap<>();
  private final Map<String, List<String>> delayedConsumersByName = new HashMap<>();
  private Network indexed = Deployment.EMPTY.network();

  /** Returns the entries that inputs and commands connect to {@code name}, in either direction. */
  List<String> getNeighbors(String name) {
    return neighborsByName.getOrDefault(name, List.of());
  }

  /** Returns the components that read {@code name} as a delayed input. */
  List<String> getDelayedConsumers(String name) {
    return delayedConsumersByName.getOrDefault(name, List.of());
  }

  @SuppressWarnings("ReferenceEquality") // Only a change replaces the network.
  void updateTo(Network network) {
    if (network == indexed) {
      return;
    }
    NetworkDiff diff = NetworkDiff.compute(indexed, network);
    indexed = network;
    visitEdges(diff.createOldEntries(), List::remove);
    visitEdges(diff.createNewEntries(), List::add);
  }

  private void visitEdges(Network entries, BiConsumer<List<String>, String> edit) {
    for (SubstationSpec substation : entries.substations()) {
      editList(neighborsByName, substation.name(), substation.commandFrom(), edit);
      editList(neighborsByName, substation.commandFrom(), substation.name(), edit);
    }
    for (ComponentSpec component : entries.components()) {
      for (String input : component.definition().inputs()) {
        editList(neighborsByName, input, component.name(), edit);
        editList(neighborsByName, component.name(), input, edit);
      }
      for (String producer : component.definition().delayedInputs()) {
        editList(delayedConsumersByName, producer, component.name(), edit);
      }
    }
  }

  private static void editList(
      Map<String, List<String>> listsByName,
      String name,
      String element,
      BiConsumer<List<String>, String> edit) {
    List<String> list = listsByName.computeIfAbsent(name, _ -> new ArrayList<>(2));
    edit.accept(list, element);
    if (list.isEmpty()) {
      listsByName.remove(name);
    }
  }
}
