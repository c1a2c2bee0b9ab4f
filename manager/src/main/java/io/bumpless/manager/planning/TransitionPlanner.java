package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.analysis.AnalysisCache;
import io.bumpless.model.analysis.CostModel;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.InitialValues;
import io.bumpless.protocol.RateHistory;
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
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final ChangedRegions scope;
  private final AnalysisCache analyses;

  private final RunningComponents running;

  /** The running components whose streams end: those that are removed or reset. */
  private final Map<String, DeployedComponent> removed = new HashMap<>();

  /** The entries that are added, edited, reset or removed. */
  private final Set<String> editedNames;

  /** The components that are added, edited or reset, in topological order. */
  private final List<ComponentSpec> edited;

  /** The signals that can have a current value: neither events, nor redefined by this change. */
  private final Set<String> valueSignalNames = new HashSet<>();

  TransitionPlanner(PlanRequest request, PlanningCache cache) {
    this.request = request;
    graph = cache.getGraph(request.network());
    analyses = cache.analyses;
    running = cache.getRunningComponents(request.desired().deployment());
    editedNames = request.diff().collectNames();
    editedNames.addAll(request.resetNames());
    for (String name : editedNames) {
      if (graph.findComponent(name) == null || request.resetNames().contains(name)) {
        removed.computeIfAbsent(name, running::findComponent);
      }
    }
    edited = graph.sortTopologically(editedNames);
    request.network().signals().stream()
        .filter(signal -> signal.type() != SignalSpec.Type.EVENT)
        .forEach(signal -> valueSignalNames.add(signal.name()));
    request.diff().signals().stream()
        .filter(NetworkDiff.SignalEdit::changesPayloadLayout)
        .forEach(edit -> valueSignalNames.remove(edit.name()));
    streamIds =
        new StreamIds(
            request.desired(),
            graph,
            name -> removed.containsKey(name) ? null : running.findStreamId(name));
    groups = new GroupPlanner(request, streamIds);
    scope = new ChangedRegions(request, graph, groups);
  }

  Plan createPlan(String changeId) {
    long epoch = request.desired().lastEpoch() + 1;
    AdmissionCheck check =
        new AdmissionCheck(request, running, edited, this::getProfile, groups, analyses);
    TransitionConflicts conflicts = new TransitionConflicts(request.desired(), graph);
    Optional<Transition> earlyConflict = conflicts.findConflict(editedNames, collectRewiredNames());
    Placement.Result placed =
        check.planChange(
            scope::contains,
            earlyConflict.isPresent() || request.desired().transitions().isEmpty());
    Map<String, Mode.Task> differingTasks = new HashMap<>();
    placed
        .mode()
        .findTasksDifferingFrom(check.getRunningMode())
        .forEach(task -> differingTasks.put(task.name(), task));
    List<Transition.Edit> edits = createEdits(differingTasks);
    Map<String, String> regionKeysByGroup = scope.listGroups();
    List<GatewayAssignment.GroupPlan> groupPlans =
        groups.createPlans(regionKeysByGroup.keySet(), epoch);
    RehearsalSelection rehearsals =
        RehearsalSelection.select(
            graph,
            request.desired().findRestore(changeId).isPresent()
                ? Set.of()
                : request.profiles().keySet());
    List<Integer> rehearsedIds = rehearsals.names().stream().map(streamIds::get).toList();
    PlanReporter reporter = new PlanReporter(request, edits);
    long timeoutUs =
        BASE_TIMEOUT_US
            + rehearsals.slowDurationUs()
            + reporter.getPreparedBytes() / MIN_BYTES_PER_SECOND * 1_000_000;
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
            request.desired().deployment().getEpoch().number(),
            findRegionNames(groupPlans, regionKeysByGroup),
            epoch,
            createScope(edits, groupPlans));

    PlanReport report = reporter.createReport(transition, placed, checkPayloadTypes());
    return new Plan(
        report,
        report.refusals().isEmpty() ? transition : null,
        listEarlyMoves(placed),
        differingTasks,
        earlyConflict
            .or(() -> conflicts.findConflict(transition, differingTasks.keySet()))
            .or(
                () ->
                    placed.isAdmitted() ? Optional.empty() : conflicts.findInSameRegion(transition))
            .map(other -> new Plan.Conflict(transition, other))
            .orElse(null));
  }

  private Set<String> collectRewiredNames() {
    Set<String> names = new HashSet<>(request.resetNames());
    for (NetworkDiff.ComponentEdit edit : request.diff().components()) {
      if (edit.before() == null
          || edit.after() == null
          || !edit.before().hasSameInputs(edit.after())) {
        names.add(edit.name());
      }
    }
    return names;
  }

  private Transition.Scope createScope(
      List<Transition.Edit> edits, List<GatewayAssignment.GroupPlan> groupPlans) {
    Deployment deployment = request.desired().deployment();
    List<Integer> editedGroupIds = new ArrayList<>();
    for (GatewayAssignment.GroupPlan plan : groupPlans) {
      GatewayAssignment.GroupPlan old = deployment.groups().get(plan.groupId());
      if (old == null
          || !old.name().equals(plan.name())
          || !old.revisions().getLast().hasSameContent(plan.revisions().getFirst())) {
        editedGroupIds.add(plan.groupId());
      }
    }
    return new Transition.Scope(
        groupPlans.stream().map(GatewayAssignment.GroupPlan::groupId).toList(),
        editedGroupIds,
        !editedGroupIds.isEmpty() || edits.stream().anyMatch(edit -> edit.isRewiring(deployment)));
  }

  private List<Map<Integer, List<String>>> listEarlyMoves(Placement.Result placed) {
    List<Map<Integer, List<String>>> steps = new ArrayList<>();
    steps.add(findAwaitedMoves(placed.admission().marginDuringUs()));
    for (Map<String, Mode.Task> tasksByName : placed.earlyMoves()) {
      steps.add(new TreeMap<>());
      tasksByName.forEach((name, task) -> steps.getLast().put(streamIds.get(name), task.hosts()));
    }
    steps.removeIf(Map::isEmpty);
    return steps;
  }

  /**
   * Admission counts a moving component on its new hosts, but the old ones would run its new
   * version too. Returns the moves in progress if the time that this adds could matter.
   */
  private Map<Integer, List<String>> findAwaitedMoves(long marginUs) {
    Map<Integer, List<String>> hostsByStream = new TreeMap<>();
    long addedUs = 0;
    for (ComponentSpec spec : edited) {
      DeployedComponent old = findKeptComponent(spec.name());
      if (old != null
          && spec.definition().wcetUs() > old.spec().definition().wcetUs()
          && old.hosting().hosts().stream()
              .anyMatch(
                  host ->
                      request.observation().isUp(host)
                          && !old.hosting().targets().contains(host))) {
        hostsByStream.put(old.streamId(), old.hosting().targets());
        addedUs += spec.definition().wcetUs() - old.spec().definition().wcetUs();
      }
    }
    Timing timing = request.network().timing();
    long idleUs = CostModel.getPeriodUs(timing) - CostModel.getMaxLoadUs(timing);
    return request.allowsUnproven() || addedUs <= Math.min(marginUs, idleUs)
        ? Map.of()
        : hostsByStream;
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

  private @Nullable DeployedComponent findKeptComponent(String name) {
    return removed.containsKey(name) ? null : running.findComponent(name);
  }

  private ComponentProfile getProfile(String name) {
    ComponentProfile inspected = request.profiles().get(name);
    return inspected != null ? inspected : requireNonNull(findKeptComponent(name), name).profile();
  }

  /** Checks the edges from and to the edited components. */
  private List<String> checkPayloadTypes() {
    Set<String> names = new HashSet<>();
    for (ComponentSpec spec : edited) {
      names.add(spec.name());
      names.addAll(graph.getConsumers(spec.name()));
      names.addAll(graph.getDelayedConsumers(spec.name()));
    }
    return ChangeValidator.checkPayloadTypes(
        graph.sortTopologically(names),
        name -> graph.findComponent(name) == null ? null : getProfile(name));
  }

  /**
   * Returns the components that may need an edit: those that are edited or rescheduled, that read a
   * new stream, or whose delayed inputs the groups in scope must list.
   */
  private List<ComponentSpec> listCandidates(Set<String> rescheduledNames) {
    Set<String> names = new HashSet<>(rescheduledNames);
    edited.forEach(spec -> names.add(spec.name()));
    Stream.concat(request.diff().collectNames().stream(), request.resetNames().stream())
        .filter(name -> findKeptComponent(name) == null)
        .forEach(name -> names.addAll(graph.getConsumers(name)));
    names.addAll(graph.listDelayedConsumers());
    names.removeIf(name -> !scope.contains(name));
    return graph.sortTopologically(names);
  }

  private List<Transition.Edit> createEdits(Map<String, Mode.Task> tasks) {
    List<Transition.Edit> edits = new ArrayList<>();
    for (ComponentSpec spec : listCandidates(tasks.keySet())) {
      Mode.Task task = tasks.get(spec.name());
      if (task != null) {
        createEdit(spec, task.hosts(), task.plannedFinishUs()).ifPresent(edits::add);
      } else {
        Hosting hosting = requireNonNull(findKeptComponent(spec.name())).hosting();
        createEdit(spec, hosting.targets(), hosting.plannedFinishUs()).ifPresent(edits::add);
      }
    }
    for (DeployedComponent old :
        removed.values().stream()
            .sorted(Comparator.comparingInt(DeployedComponent::streamId))
            .toList()) {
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
  private Optional<Transition.Edit> createEdit(
      ComponentSpec spec, List<String> hosts, long plannedFinishUs) {
    List<Integer> inputIds = new ArrayList<>();
    spec.definition().inputs().forEach(input -> inputIds.add(streamIds.get(input)));
    for (String producer : spec.definition().delayedInputs()) {
      String substation = findUpstreamSubstation(spec.name());
      inputIds.add(
          graph.isSignal(producer)
              ? groups.addSignal(substation, producer, spec.name())
              : groups.addDelayedLink(substation, producer, computeRates(producer), spec.name()));
    }
    DeployedComponent old = findKeptComponent(spec.name());
    boolean isRevised =
        old == null
            || request.profiles().containsKey(spec.name())
            || !inputIds.equals(old.revisions().getLast().inputStreamIds());
    boolean isPlaced =
        old == null || !hosts.equals(old.hosting().targets()) || !old.spec().hasSamePlacement(spec);
    boolean isRescheduled = old == null || plannedFinishUs != old.hosting().plannedFinishUs();
    if (!isRevised && !isPlaced && !isRescheduled) {
      return Optional.empty();
    }
    WorkerAssignment.Revision revision =
        isRevised
            ? new WorkerAssignment.Revision(
                request.desired().lastEpoch() + 1,
                spec.definition(),
                inputIds,
                spec.definition().delayedInputs().stream().filter(graph::isHeld).toList(),
                new InitialValues(listAwaitedSignals(spec, old), Map.of()),
                computeRates(spec.name()))
            : null;
    return Optional.of(
        new Transition.Edit(
            streamIds.get(spec.name()),
            spec,
            getProfile(spec.name()),
            isPlaced ? hosts : List.of(),
            revision,
            isRevised && old != null && !request.profiles().containsKey(spec.name()),
            isRescheduled ? plannedFinishUs : 0));
  }

  /** Returns the signals of {@code spec} whose current value the state of {@code old} lacks. */
  private List<String> listAwaitedSignals(ComponentSpec spec, @Nullable DeployedComponent old) {
    List<String> heldNames = old == null ? List.of() : old.revisions().getLast().heldInputs();
    return spec.definition().delayedInputs().stream()
        .filter(name -> valueSignalNames.contains(name) && !heldNames.contains(name))
        .toList();
  }

  /** Returns the rates of the component {@code name} once the change is applied. */
  private RateHistory computeRates(String name) {
    DeployedComponent old = findKeptComponent(name);
    RateHistory rates = RateHistory.EMPTY;
    if (old != null) {
      rates =
          old.revisions()
              .getLast()
              .rates()
              .resolveTicks(request.desired().deployment()::getActivationTick);
    }
    return rates.appendRate(
        request.desired().lastEpoch() + 1,
        requireNonNull(graph.findComponent(name)).definition().rate());
  }

  private String findUpstreamSubstation(String component) {
    String name = component;
    while (graph.findSubstation(name) == null) {
      name = graph.getInputs(name).getFirst();
    }
    return name;
  }
}
