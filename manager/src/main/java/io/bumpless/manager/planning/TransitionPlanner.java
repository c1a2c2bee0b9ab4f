package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.model.plan.Regions;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns the difference between two valid networks into a {@link Transition}: scope, hosts and
 * streams.
 */
final class TransitionPlanner {
  private static final long BASE_TIMEOUT_US = 60_000_000;

  /** A change is rolled back if its state moves more slowly than this. */
  private static final long MIN_BYTES_PER_SECOND = 4 << 20;

  private final PlanRequest request;
  private final NetworkGraph graph;
  private final StreamIds streamIds;
  private final GroupPlanner groups;
  private final Regions regions = new Regions();
  private final Map<String, DeployedComponent> running = new LinkedHashMap<>();
  private final List<DeployedComponent> removed = new ArrayList<>();
  private final Map<String, ComponentProfile> profiles = new HashMap<>();

  TransitionPlanner(PlanRequest request) {
    this.request = request;
    graph = new NetworkGraph(request.network());
    streamIds = new StreamIds(request.desired(), graph, request.resetNames());
    groups = new GroupPlanner(request, streamIds);
    for (DeployedComponent component : request.desired().deployment().listRunningComponents()) {
      String name = component.spec().name();
      if (graph.findComponent(name) == null || request.resetNames().contains(name)) {
        removed.add(component);
      } else {
        running.put(name, component);
      }
      profiles.put(name, component.profile());
    }
    profiles.putAll(request.profiles());
    // An unchanged component adds no edge to those of the running network.
    Network edited =
        new Network(
            request.network().timing(),
            request.network().substations(),
            request.diff().components().stream()
                .flatMap(edit -> Stream.ofNullable(edit.after()))
                .toList());
    for (Network network : List.of(request.desired().deployment().network(), edited)) {
      regions.addNetwork(network, substation -> groups.getGroupName(substation.name()));
    }
  }

  Plan createPlan(String changeId) {
    long epoch = request.desired().lastEpoch() + 1;
    Set<String> scopeKeys = findScope();

    List<ComponentSpec> scope =
        graph.getTopologicalOrder().stream()
            .filter(spec -> scopeKeys.contains(regions.getKey(spec.name())))
            .toList();
    Placement.Result placed = new AdmissionCheck(request, profiles, groups).planChange(scope);
    List<Transition.Edit> edits = createEdits(scope, placed.mode().indexTasks());
    Map<String, String> regionKeysByGroup = new LinkedHashMap<>();
    for (Network network : getNetworks()) {
      for (SubstationSpec substation : network.substations()) {
        if (scopeKeys.contains(regions.getKey(substation.name()))) {
          regionKeysByGroup.put(
              groups.getGroupName(substation.name()), regions.getKey(substation.name()));
        }
      }
    }
    List<GatewayAssignment.GroupPlan> groupPlans =
        groups.createPlans(regionKeysByGroup.keySet(), epoch);
    List<Integer> rehearsedIds =
        request.desired().findRestore(changeId).isPresent()
            ? List.of()
            : graph.findDownstream(request.profiles().keySet()).stream()
                .map(streamIds::get)
                .toList();
    PlanReporter reporter = new PlanReporter(request, edits);
    long timeoutUs =
        BASE_TIMEOUT_US + reporter.getPreparedBytes() / MIN_BYTES_PER_SECOND * 1_000_000;
    Transition transition =
        new Transition(
            changeId,
            epoch,
            request.network().timing(),
            edits,
            groupPlans,
            rehearsedIds,
            streamIds.getNextId(),
            timeoutUs,
            /* reservedFlag= */ false,
            request.desired().deployment().getEpoch().number(),
            findRegionNames(groupPlans, regionKeysByGroup));

    PlanReport report =
        reporter.createReport(
            transition,
            placed.admission(),
            ChangeValidator.checkPayloadTypes(request.network(), profiles));
    return new Plan(report, report.refusals().isEmpty() ? transition : null);
  }

  /** A region has the name of its oldest group. */
  private static List<String> findRegionNames(
      List<GatewayAssignment.GroupPlan> scope, Map<String, String> regionKeysByGroup) {
    Map<String, String> namesByKey = new LinkedHashMap<>();
    scope.stream()
        .sorted(Comparator.comparingInt(GatewayAssignment.GroupPlan::groupId))
        .forEach(
            group -> namesByKey.putIfAbsent(regionKeysByGroup.get(group.name()), group.name()));
    return List.copyOf(namesByKey.values());
  }

  /**
   * Returns the regions that differ. Even a change without edits needs one, to choose its
   * activation tick.
   */
  private Set<String> findScope() {
    NetworkDiff diff = request.diff();
    Set<String> keys = new HashSet<>();
    diff.components().forEach(edit -> keys.add(regions.getKey(edit.name())));
    request.resetNames().forEach(name -> keys.add(regions.getKey(name)));
    diff.substations().forEach(edit -> keys.add(regions.getKey(edit.name())));
    for (ComponentSpec component : request.network().components()) {
      if (component.definition().delayedInputs().stream()
          .anyMatch(request.resetNames()::contains)) {
        keys.add(regions.getKey(component.name()));
      }
    }
    for (SubstationSpec substation : request.network().substations()) {
      if (!diff.oldTiming().equals(diff.newTiming())) {
        keys.add(regions.getKey(substation.name()));
      }
    }
    if (keys.isEmpty()) {
      keys.add(
          regions.getKey(request.desired().deployment().findFirstName(request.requestedNames())));
    }
    return keys;
  }

  private List<Transition.Edit> createEdits(
      List<ComponentSpec> scope, Map<String, Mode.Task> tasks) {
    List<Transition.Edit> edits = new ArrayList<>();
    for (ComponentSpec spec : scope) {
      createEdit(spec, requireNonNull(tasks.get(spec.name()))).ifPresent(edits::add);
    }
    for (DeployedComponent old : removed) {
      WorkerAssignment.Revision removal =
          new WorkerAssignment.Revision(request.desired().lastEpoch() + 1, null, List.of());
      edits.add(
          new Transition.Edit(
              old.streamId(),
              old.spec(),
              old.profile(),
              List.of(),
              removal,
              /* isRewiredOnly= */ false,
              /* plannedFinishUs= */ 0));
    }
    return edits;
  }

  /** Returns no edit if nothing differs, and one without targets if the placement stays. */
  private Optional<Transition.Edit> createEdit(ComponentSpec spec, Mode.Task task) {
    List<String> hosts = task.hosts();
    List<Integer> inputIds = new ArrayList<>();
    spec.definition().inputs().forEach(input -> inputIds.add(streamIds.get(input)));
    for (String producer : spec.definition().delayedInputs()) {
      inputIds.add(
          groups.addDelayedLink(findUpstreamSubstation(spec.name()), producer, spec.name()));
    }
    DeployedComponent old = running.get(spec.name());
    boolean isRevised =
        old == null
            || request.profiles().containsKey(spec.name())
            || !inputIds.equals(old.revisions().getLast().inputStreamIds());
    boolean isPlaced =
        old == null || !hosts.equals(old.hosting().targets()) || !old.spec().hasSamePlacement(spec);
    boolean isRescheduled =
        old == null || task.plannedFinishUs() != old.hosting().plannedFinishUs();
    if (!isRevised && !isPlaced && !isRescheduled) {
      return Optional.empty();
    }
    WorkerAssignment.Revision revision =
        isRevised
            ? new WorkerAssignment.Revision(
                request.desired().lastEpoch() + 1, spec.definition(), inputIds)
            : null;
    return Optional.of(
        new Transition.Edit(
            streamIds.get(spec.name()),
            spec,
            requireNonNull(profiles.get(spec.name())),
            isPlaced ? hosts : List.of(),
            revision,
            isRevised && old != null && !request.profiles().containsKey(spec.name()),
            isRescheduled ? task.plannedFinishUs() : 0));
  }

  private String findUpstreamSubstation(String component) {
    String name = component;
    while (graph.findSubstation(name) == null) {
      name = graph.getInputs(name).getFirst();
    }
    return name;
  }

  private List<Network> getNetworks() {
    return List.of(request.desired().deployment().network(), request.network());
  }
}
