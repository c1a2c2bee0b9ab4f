package io.bumpless.manager.planning;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.model.plan.Regions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The regions of the running and the new network together, and those in which they differ. */
final class ChangedRegions {
  private final NetworkGraph graph;

  /** Joins the connected parts of the new network by groups, and by the edges that it removes. */
  private final Regions regions = new Regions();

  private final Set<String> changedKeys = new HashSet<>();

  /** A substation of each group of both networks. */
  private final Map<String, String> firstMembersByGroup = new LinkedHashMap<>();

  ChangedRegions(PlanRequest request, NetworkGraph graph, GroupPlanner groups) {
    this.graph = graph;
    NetworkDiff diff = request.diff();
    Network oldEntries = diff.createOldEntries();
    for (ComponentSpec component : oldEntries.components()) {
      component.definition().inputs().forEach(input -> connect(input, component.name()));
    }
    oldEntries.substations().forEach(spec -> connect(spec.name(), spec.commandFrom()));
    for (List<SubstationSpec> substations :
        List.of(
            request.desired().deployment().network().substations(),
            diff.createNewEntries().substations())) {
      for (SubstationSpec spec : substations) {
        String group = groups.getGroupName(spec.name());
        connect(spec.name(), firstMembersByGroup.computeIfAbsent(group, _ -> spec.name()));
      }
    }
    findChangedKeys(request);
  }

  /** Returns true if the component or substation {@code name} is in a region that differs. */
  boolean contains(String name) {
    return changedKeys.contains(getKey(name));
  }

  /** Returns the groups of the regions that differ, each with a key of its region. */
  Map<String, String> listGroups() {
    Map<String, String> keysByGroup = new LinkedHashMap<>();
    firstMembersByGroup.forEach(
        (group, substation) -> {
          if (contains(substation)) {
            keysByGroup.put(group, getKey(substation));
          }
        });
    return keysByGroup;
  }

  /** Even a change without edits needs a region, to choose its activation tick. */
  private void findChangedKeys(PlanRequest request) {
    Set<String> names = request.diff().withoutSignalEdits().collectNames();
    // A signal is in no region, and only its addition or removal affects its consumers.
    for (NetworkDiff.SignalEdit edit : request.diff().signals()) {
      if (edit.before() == null || edit.after() == null) {
        names.addAll(graph.getDelayedConsumers(edit.name()));
      }
    }
    for (String name : request.resetNames()) {
      names.add(name);
      names.addAll(graph.getDelayedConsumers(name));
    }
    request.diff().listRateEdits().forEach(name -> names.addAll(graph.getDelayedConsumers(name)));
    if (!request.diff().oldTiming().equals(request.diff().newTiming())) {
      request.network().substations().forEach(substation -> names.add(substation.name()));
    }
    if (names.isEmpty()) {
      names.add(request.desired().deployment().findFirstName(request.requestedNames()));
    }
    names.forEach(name -> changedKeys.add(getKey(name)));
  }

  private String getKey(String name) {
    return regions.getKey(graph.getPartKey(name));
  }

  private void connect(String first, String second) {
    regions.connect(graph.getPartKey(first), graph.getPartKey(second));
  }
}
