package io.bumpless.manager.health;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.StopVerdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The one health function, which status, metrics, logs and {@code safe-to-stop} share. It depends
 * only on immutable reports and replicated state, so any thread may evaluate it.
 *
 * @param deployment the applied network; what a change only prepares has no health
 * @param activeManagers the leader and the followers that answer it
 * @param brokenLinks by follower, the managers that it cannot reach
 * @param versionMismatches by node, why the leader refuses its protocol version
 */
public record ClusterHealth(
    Topology topology,
    Deployment deployment,
    Layout layout,
    Observation observation,
    List<String> activeManagers,
    Map<String, List<String>> brokenLinks,
    ArtifactHealth artifacts,
    Map<String, String> versionMismatches,
    List<String> repairRefusals,
    Optional<String> utilizationWarning) {
  private static final int MAX_REASON_COUNT = 20;
  private static final int MAX_CUT_AGE_INTERVALS = 5;

  /** Returns nothing while a new leader cannot tell yet which nodes are down. */
  public static Optional<ClusterHealth> capture(LeaderContext context) {
    return Optional.ofNullable(context.monitor().getLayout())
        .filter(_ -> !context.monitor().isInGracePeriod())
        .map(
            layout ->
                new ClusterHealth(
                    context.topology(),
                    context.getState().getDesired().deployment(),
                    layout,
                    context.monitor().observe(),
                    context.log().getActiveVoters(),
                    context.log().getBrokenLinks(),
                    ArtifactHealth.capture(context.artifacts()),
                    findVersionMismatches(context),
                    context.repairs().getRefusals(),
                    context.utilization().getWarning()));
  }

  private static Map<String, String> findVersionMismatches(LeaderContext context) {
    Map<String, String> mismatches = new HashMap<>();
    for (Topology.Node node : context.topology().nodes()) {
      context
          .environment()
          .transport()
          .findVersionMismatch(node.name())
          .ifPresent(cause -> mismatches.put(node.name(), cause));
    }
    return mismatches;
  }

  public boolean isUp(String node) {
    return observation.isUp(node) || activeManagers.contains(node);
  }

  public List<RegionHealth> listRegions() {
    return layout.getRegions().stream()
        .map(this::assessRegion)
        .filter(region -> !region.groups().isEmpty())
        .toList();
  }

  /** Returns the problems of single nodes, and of the workers' capacity. */
  public List<Problem> listNodeProblems() {
    List<Problem> problems = new ArrayList<>();
    topology.nodes().forEach(node -> findProblem(node).ifPresent(problems::add));
    problems.addAll(listSavedStateProblems());
    for (String manager : artifacts.copyingManagers()) {
      problems.add(
          createProblem(
              Problem.Kind.JAR_MISSING,
              manager,
              manager + " has yet to copy a JAR from another manager"));
    }
    assessEndedGroups()
        .listCopyingGateways()
        .forEach(
            (gateway, deficit) ->
                problems.add(createProblem(Problem.Kind.GATEWAY_MISSING, gateway, deficit)));
    repairRefusals.forEach(
        refusal -> problems.add(createProblem(Problem.Kind.REPAIR_REFUSED, refusal)));
    utilizationWarning.ifPresent(
        warning -> problems.add(createProblem(Problem.Kind.HIGH_UTILIZATION, warning)));
    return problems;
  }

  public StopVerdict checkSafeToStop(String node) {
    if (topology.nodes().stream().noneMatch(candidate -> candidate.name().equals(node))) {
      throw new ApiException(ApiException.Code.NOT_FOUND, node + " is not a node of this cluster");
    }
    List<String> reasons = new ArrayList<>();
    new ManagerMajority(topology.getNames(NodeRole.MANAGER), activeManagers, brokenLinks)
        .findStopRefusal(node)
        .or(() -> artifacts.findStopRefusal(topology.getNames(NodeRole.MANAGER), node))
        .ifPresent(reasons::add);
    for (RegionHealth region : listRegions()) {
      region.groups().forEach(group -> group.findStopRefusal(node).ifPresent(reasons::add));
      region
          .components()
          .forEach(component -> component.findStopRefusal(node).ifPresent(reasons::add));
      region.findPipelineRefusal(node).ifPresent(reasons::add);
    }
    deployment.components().values().stream()
        .filter(DeployedComponent::isRemoved)
        .forEach(
            removed ->
                new ComponentHealth(removed, observation)
                    .findStopRefusal(node)
                    .ifPresent(reasons::add));
    assessSavedStates()
        .flatMap(state -> state.findStopRefusal(node).stream())
        .distinct()
        .forEach(reasons::add);
    reasons.addAll(listArchiveDeficits(node::equals).values());
    WorkerReport.Status status = observation.workers().get(node);
    if (status != null && status.pendingArchiveSources().contains(node)) {
      reasons.add(node + " may have the only copy of an archived snapshot");
    }
    assessEndedGroups().findStopRefusal(node).ifPresent(reasons::add);
    int omittedCount = reasons.size() - MAX_REASON_COUNT;
    if (omittedCount > 0) {
      reasons.subList(MAX_REASON_COUNT, reasons.size()).clear();
      reasons.add("and " + omittedCount + " more");
    }
    return new StopVerdict(node, reasons.isEmpty(), reasons);
  }

  private Stream<SavedStateHealth> assessSavedStates() {
    return layout.getSavedStates().getEntries().stream()
        .map(entry -> new SavedStateHealth(entry, observation));
  }

  private Collection<Problem> listSavedStateProblems() {
    Map<String, Problem> problemsByWorker = new TreeMap<>();
    for (SavedStateHealth state : assessSavedStates().toList()) {
      for (String worker : state.listIncompleteHolders()) {
        problemsByWorker.computeIfAbsent(
            worker,
            _ ->
                createProblem(
                    Problem.Kind.SAVED_STATE_MISSING,
                    worker,
                    worker + " has not stored " + state.entry().description()));
      }
    }
    listArchiveDeficits(_ -> true)
        .forEach(
            (worker, deficit) ->
                problemsByWorker.putIfAbsent(
                    worker, createProblem(Problem.Kind.SAVED_STATE_MISSING, worker, deficit)));
    return problemsByWorker.values();
  }

  /** Describes, by worker, the archive that it has yet to copy from a source that is up. */
  private Map<String, String> listArchiveDeficits(Predicate<String> isSelectedSource) {
    Map<String, String> deficitsByWorker = new TreeMap<>();
    if (deployment.getEpoch().number() == 0) {
      return deficitsByWorker;
    }
    observation
        .workers()
        .forEach(
            (worker, status) ->
                status.pendingArchiveSources().stream()
                    .filter(
                        isSelectedSource
                            .and(observation::isUp)
                            .and(source -> !source.equals(worker)))
                    .findFirst()
                    .ifPresent(
                        source ->
                            deficitsByWorker.put(
                                worker,
                                worker + " has not copied the archived snapshots of " + source)));
    return deficitsByWorker;
  }

  private EndedGroupHealth assessEndedGroups() {
    return new EndedGroupHealth(
        layout.getDesired().endedGroups(), topology, deployment, observation);
  }

  private RegionHealth assessRegion(Region region) {
    return new RegionHealth(
        region.getName(),
        region.getCutTick(),
        isCutOverdue(region),
        region.isPipelined(),
        region.groups().stream()
            .map(group -> deployment.groups().get(group.groupId()))
            .filter(Objects::nonNull)
            .map(group -> new GroupHealth(group, observation))
            .toList(),
        region.components().stream()
            .map(component -> deployment.components().get(component.streamId()))
            .filter(component -> component != null && !component.isRemoved())
            .map(component -> new ComponentHealth(component, observation))
            .toList());
  }

  /** A cut waits for the steps of slow components. Finding those is left to the rare case. */
  private boolean isCutOverdue(Region region) {
    long maxAgeTicks =
        MAX_CUT_AGE_INTERVALS * layout.getCheckpointSchedules().getLongestIntervalTicks(region);
    return isCutOlder(region, maxAgeTicks)
        && isCutOlder(region, maxAgeTicks + findMaxSlackTicks(region));
  }

  private static int findMaxSlackTicks(Region region) {
    return region.components().stream()
        .mapToInt(component -> component.spec().definition().rate().countSlackTicks())
        .max()
        .orElse(0);
  }

  private boolean isCutOlder(Region region, long maxAgeTicks) {
    for (GatewayAssignment.GroupPlan group : region.groups()) {
      long startTick =
          Math.max(group.cutTick(), group.revisions().getFirst().epoch().activationTick());
      if (observation.getMembers(group).values().stream()
          .anyMatch(member -> member.sealedTick() - maxAgeTicks > startTick)) {
        return true;
      }
    }
    return false;
  }

  private Optional<Problem> findProblem(Topology.Node node) {
    String name = node.name();
    if (isUp(name)) {
      return node.role() == NodeRole.GATEWAY ? findVoterProblem(name) : Optional.empty();
    }
    if (layout.isRetired(name)) {
      return Optional.empty();
    }
    String description =
        name
            + " is down"
            + (versionMismatches.containsKey(name) ? ": " + versionMismatches.get(name) : "");
    return Optional.of(
        deployment.groups().values().stream().anyMatch(group -> group.gateways().contains(name))
            ? createProblem(
                Problem.Kind.GATEWAY_DOWN,
                name,
                description
                    + ". Its groups' regions are stopped while a second gateway is down or restarted. "
                    + describeRemedy(name))
            : createProblem(Problem.Kind.NODE_DOWN, name, description));
  }

  /** A restarted voter waits for every other member of its group. */
  private Optional<Problem> findVoterProblem(String gateway) {
    return deployment.groups().values().stream()
        .filter(
            group ->
                group.gateways().contains(gateway)
                    && !observation.getVoters(group).contains(gateway))
        .flatMap(group -> group.gateways().stream())
        .filter(peer -> !isUp(peer))
        .findFirst()
        .map(
            peer ->
                createProblem(
                    Problem.Kind.GATEWAY_CANNOT_VOTE,
                    gateway,
                    gateway
                        + " has restarted, and cannot vote while "
                        + peer
                        + " is down. "
                        + describeRemedy(peer)
                        + ". If the disk of %s is current, `bumpless node trust-disk %s` lets it vote now"
                            .formatted(gateway, gateway)));
  }

  private static String describeRemedy(String gateway) {
    return "Start %s, or run `bumpless node replace %s`".formatted(gateway, gateway);
  }

  private static Problem createProblem(Problem.Kind kind, String description) {
    return new Problem(kind, kind.getSeverity(), "", List.of(), 0, description);
  }

  private static Problem createProblem(Problem.Kind kind, String node, String description) {
    return new Problem(kind, kind.getSeverity(), "", List.of(node), 1, description);
  }
}
