package io.bumpless.manager.planning;

import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.AreaMap;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.model.plan.Regions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.KosarajuStrongConnectivityInspector;
import org.jgrapht.graph.DefaultDirectedGraph;
import org.jgrapht.graph.DefaultEdge;

/**
 * Divides the edits of a rollout into the smallest units that can be applied in any order. A unit
 * has the edits of one {@link AreaMap area}, or of several that must change together.
 */
final class RolloutUnits {
  /** {@code areaNames} are those of groups, or else one name for a region's shared components. */
  record Unit(List<String> areaNames, List<String> entryNames) {}

  /** No component or substation name starts with a space. */
  private static final String AREA_PREFIX = " area ";

  private final NetworkDiff diff;
  private final Set<String> editedNames;
  private final List<Network> versions;
  private final Function<SubstationSpec, String> groupNames;

  /** Connects the edited entries with each other and with their areas. */
  private final Regions units = new Regions();

  /** The groups in the order of their substations, then the shared parts. */
  private final Set<String> areaNames = new LinkedHashSet<>();

  RolloutUnits(Deployment deployment, Network network, NetworkDiff diff) {
    this.diff = diff;
    editedNames = new TreeSet<>(diff.collectNames());
    versions = List.of(deployment.network(), network);
    Map<String, String> runningGroups = GroupPlanner.getGroupNames(deployment);
    groupNames =
        substation ->
            substation.group() != null
                ? substation.group()
                : runningGroups.getOrDefault(
                    substation.name(), Deployment.AUTOMATIC_GROUP_PREFIX + substation.name());
    Regions regions = new Regions();
    versions.forEach(version -> regions.addNetwork(version, groupNames));
    Map<String, String> namesByRegion = nameAreas(regions, canFormLoop(network));
    versions.forEach(
        version ->
            connectAreas(version, name -> namesByRegion.get(regions.getKey(name)) + " (shared)"));
    connectNeighbors();
  }

  /** Returns the units that have edits. Those of shared components alone are last. */
  List<Unit> listUnits() {
    Map<String, Unit> unitsByKey = new LinkedHashMap<>();
    for (String area : areaNames) {
      unitsByKey
          .computeIfAbsent(
              units.getKey(AREA_PREFIX + area), _ -> new Unit(new ArrayList<>(), new ArrayList<>()))
          .areaNames()
          .add(area);
    }
    // Only a signal can be in no area. Any wave can then edit it.
    Unit first = unitsByKey.values().iterator().next();
    editedNames.forEach(
        name -> unitsByKey.getOrDefault(units.getKey(name), first).entryNames().add(name));
    return unitsByKey.values().stream().filter(unit -> !unit.entryNames().isEmpty()).toList();
  }

  /** Lists the groups, and returns the first one of each region, by the region's key. */
  private Map<String, String> nameAreas(Regions regions, boolean keepsRegionsWhole) {
    Map<String, String> namesByRegion = new HashMap<>();
    for (Network version : versions) {
      for (SubstationSpec substation : version.substations()) {
        String group = groupNames.apply(substation);
        areaNames.add(group);
        String region =
            namesByRegion.computeIfAbsent(regions.getKey(substation.name()), _ -> group);
        if (keepsRegionsWhole) {
          units.connect(AREA_PREFIX + group, AREA_PREFIX + region);
        }
        if (editedNames.contains(substation.name())) {
          units.connect(substation.name(), AREA_PREFIX + group);
        }
      }
    }
    if (keepsRegionsWhole) {
      diff.withoutSignalEdits()
          .collectNames()
          .forEach(
              name -> units.connect(name, AREA_PREFIX + namesByRegion.get(regions.getKey(name))));
    }
    return namesByRegion;
  }

  private void connectAreas(Network version, UnaryOperator<String> getSharedName) {
    AreaMap<String> areas = new AreaMap<>();
    version
        .substations()
        .forEach(
            spec -> areas.addSubstation(spec.name(), spec.commandFrom(), groupNames.apply(spec)));
    areas.addComponents(
        new NetworkGraph(version).getTopologicalOrder(),
        ComponentSpec::name,
        spec -> spec.definition().inputs());
    for (ComponentSpec component : version.components()) {
      if (editedNames.contains(component.name())) {
        String area = areas.findArea(component.name());
        area = area.equals(AreaMap.SHARED) ? getSharedName.apply(component.name()) : area;
        areaNames.add(area);
        units.connect(component.name(), AREA_PREFIX + area);
      }
    }
  }

  /**
   * The edits of a producer and its consumer may change the payload between them. A producer is
   * also added or removed in the same wave as the delayed inputs that name it.
   */
  private void connectNeighbors() {
    Set<String> addedOrRemovedNames = diff.collectReplacedProducers();
    for (Network entries : List.of(diff.createOldEntries(), diff.createNewEntries())) {
      for (ComponentSpec consumer : entries.components()) {
        Stream.concat(
                consumer.definition().inputs().stream().filter(editedNames::contains),
                consumer.definition().delayedInputs().stream()
                    .filter(addedOrRemovedNames::contains))
            .forEach(producer -> units.connect(producer, consumer.name()));
      }
      entries.substations().stream()
          .filter(substation -> editedNames.contains(substation.commandFrom()))
          .forEach(substation -> units.connect(substation.name(), substation.commandFrom()));
    }
  }

  /** Returns true if the old and the new inputs together have a loop, so that some wave might. */
  private boolean canFormLoop(Network network) {
    if (diff.keepsEdges()) {
      return false;
    }
    Graph<String, DefaultEdge> graph = new DefaultDirectedGraph<>(DefaultEdge.class);
    for (Network entries : List.of(network, diff.createOldEntries())) {
      for (ComponentSpec consumer : entries.components()) {
        consumer
            .definition()
            .inputs()
            .forEach(input -> Graphs.addEdgeWithVertices(graph, input, consumer.name()));
      }
    }
    return new KosarajuStrongConnectivityInspector<>(graph).stronglyConnectedSets().size()
        < graph.vertexSet().size();
  }
}
