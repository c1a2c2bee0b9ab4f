package io.bumpless.manager.relocation;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Modes;
import io.bumpless.manager.relocation.SlowNodeDetector.SlowNode;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.RelocationConflicts;
import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.placement.WorkerReplacements;
import io.bumpless.model.placement.WorkerReplacements.Replacement;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.Relocation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Pairs the slowest workers with the best spares. A relocation only adds hosts; like any move, it
 * ends when maintenance finds that they have recovered. It reads only immutable values.
 */
final class RelocationPlanner {
  /** At most this share of the busy workers is being left at a time. */
  private static final int MAX_MOVING_PERCENT = 10;

  /** Masking a stall costs a round trip between sites, so it counts this little by itself. */
  private static final int OWN_RISK_DIVISOR = 4;

  /** A worker that still copies states is replaced once it has been slow for this long. */
  private static final int MIN_SLOW_LOADING_SECONDS = 5;

  private final Topology topology;
  private final DesiredState desired;
  private final Observation observation;
  private final DeadlineRisk risk;
  private final Map<String, NodeDelay> delays;
  private final RelocationHistory history;

  /** The workers that a change in progress places replicas on, or moves replicas from. */
  private final Set<String> reservedWorkers;

  private final Map<String, DeployedComponent> componentsByName = new HashMap<>();

  RelocationPlanner(
      Topology topology,
      DesiredState desired,
      Observation observation,
      DeadlineRisk risk,
      RelocationHistory history) {
    this.topology = topology;
    this.desired = desired;
    this.observation = observation;
    this.risk = risk;
    delays = risk.delays();
    this.history = history;
    reservedWorkers = RelocationConflicts.findReservedWorkers(desired);
  }

  /** {@code slowWorkers} has the slowest first. Status calls {@code flaggedNodes} slow. */
  Optional<LogEntry.Relocate> planBatch(List<SlowNode> slowWorkers, Set<String> flaggedNodes) {
    Deployment deployment = desired.deployment();
    Deployment overlap = desired.createOverlap();
    Set<String> candidates = findCandidates();
    Receivers receivers = new Receivers(candidates, overlap, delays, flaggedNodes);
    if (slowWorkers.stream().flatMap(receivers::listFasterThan).findAny().isEmpty()
        || deployment.components().values().stream()
            .anyMatch(component -> component.trust().dispute() != null)) {
      return Optional.empty();
    }
    deployment
        .listRunningComponents()
        .forEach(component -> componentsByName.put(component.spec().name(), component));
    WorkerReplacements replacements =
        new WorkerReplacements(
            new Placement(topology, candidates),
            Modes.createMode(deployment, observation),
            desired.transitions().isEmpty() ? null : Modes.createMode(overlap, observation));
    Map<String, SlowNode> pairedWorkers = new HashMap<>();
    int maxCount = countFreeSlots(deployment);
    for (SlowNode worker : sortByRisk(slowWorkers, replacements)) {
      if ((pairedWorkers.size() < maxCount || isLoadingSlowly(worker))
          && pairWorker(worker, receivers, replacements)) {
        pairedWorkers.put(worker.name(), worker);
      }
    }
    return Optional.of(replacements.listAdmitted())
        .filter(admitted -> !admitted.isEmpty())
        .map(admitted -> createEntry(admitted, pairedWorkers));
  }

  /** A worker that has not been measured is not trusted. */
  private Set<String> findCandidates() {
    Set<String> workers = new HashSet<>(observation.workers().keySet());
    workers.retainAll(delays.keySet());
    workers.removeIf(history::isQuarantined);
    workers.removeAll(reservedWorkers);
    desired.drainedNodes().forEach(workers::remove);
    return workers;
  }

  /** A cycle is late when two replicas stall together, so a worker with a slow peer comes first. */
  private List<SlowNode> sortByRisk(List<SlowNode> workers, WorkerReplacements replacements) {
    Map<SlowNode, Long> risks = new HashMap<>();
    for (SlowNode worker : workers) {
      long peerDelayUs =
          replacements.listMovableTasks(worker.name()).stream()
              .flatMap(task -> task.hosts().stream())
              .distinct()
              .filter(host -> !host.equals(worker.name()) && delays.containsKey(host))
              .mapToLong(peer -> getDelay(peer).meanUs())
              .sum();
      risks.put(
          worker, worker.latenessUs() * (worker.latenessUs() / OWN_RISK_DIVISOR + peerDelayUs));
    }
    return workers.stream()
        .sorted(Comparator.comparingLong(worker -> -risks.getOrDefault(worker, 0L)))
        .toList();
  }

  /** Moves of any kind count, so that relocations never add to a large repair. */
  private static int countFreeSlots(Deployment deployment) {
    Set<String> busyWorkers = new HashSet<>();
    Set<String> formerHosts = new HashSet<>();
    for (DeployedComponent component : deployment.components().values()) {
      busyWorkers.addAll(component.hosting().targets());
      formerHosts.addAll(component.hosting().formerIndexes().keySet());
    }
    return Math.ceilDiv(busyWorkers.size() * MAX_MOVING_PERCENT, 100) - formerHosts.size();
  }

  /** Adds a replacement by the first suitable one of {@code receivers}. */
  private boolean pairWorker(
      SlowNode worker, Receivers receivers, WorkerReplacements replacements) {
    List<Mode.Task> tasks = replacements.listMovableTasks(worker.name());
    if (tasks.isEmpty()
        || receivers.isRemoved(worker.name())
        || reservedWorkers.contains(worker.name())
        || history.isHeld(worker.name())
        || !(isLoadingSlowly(worker) || isWorthLeaving(worker, tasks))
        || !tasks.stream().allMatch(task -> canLeave(getComponent(task), worker.name()))) {
      return false;
    }
    for (String spare : receivers.listFasterThan(worker).toList()) {
      if (replacements.addReplacement(new Replacement(worker.name(), spare, tasks))) {
        receivers.removeWorker(spare);
        receivers.removeWorker(worker.name());
        return true;
      }
    }
    return false;
  }

  /** A move that is under way ends first. */
  private boolean isWorthLeaving(SlowNode worker, List<Mode.Task> tasks) {
    return worker.justifiesCopying(tasks.stream().mapToLong(Mode.Task::stateBytes).sum())
        && tasks.stream()
            .map(task -> getComponent(task).hosting())
            .allMatch(hosting -> hosting.targets().containsAll(hosting.hosts()));
  }

  /** Returns true if a spare would probably have the states that {@code worker} copies first. */
  private boolean isLoadingSlowly(SlowNode worker) {
    WorkerReport.Status status = observation.workers().get(worker.name());
    return status != null
        && risk.isSevere(worker)
        && worker.slowSeconds() >= MIN_SLOW_LOADING_SECONDS
        && status.transfers().stream()
                .filter(transfer -> !transfer.isMigration())
                .mapToLong(transfer -> transfer.totalBytes() - 2 * transfer.completedBytes())
                .sum()
            > 0;
  }

  /** A component that is degraded is left to repair. */
  private boolean canLeave(DeployedComponent component, String worker) {
    Hosting hosting = component.hosting();
    return hosting.voters().isEmpty()
        && observation.isUp(worker)
        && hosting.targets().stream()
            .filter(host -> !host.equals(worker))
            .allMatch(peer -> canStandIn(peer, worker, component));
  }

  /**
   * The peer must also have the worker's snapshots since the cut. A new host lacks those, so
   * replacing a majority of the hosts one after another could prevent every cut.
   */
  private boolean canStandIn(String peer, String worker, DeployedComponent component) {
    int streamId = component.streamId();
    if (!observation.isCaughtUp(peer, streamId)) {
      return false;
    }
    WorkerReport.Status leaving = requireNonNull(observation.workers().get(worker));
    WorkerReport.Status staying = requireNonNull(observation.workers().get(peer));
    return leaving.checkpoints().stream()
        .map(WorkerReport.Checkpoint::tick)
        .filter(tick -> tick > component.cutTick() && leaving.findDigest(streamId, tick) != null)
        .allMatch(tick -> staying.findDigest(streamId, tick) != null);
  }

  private LogEntry.Relocate createEntry(
      List<Replacement> admitted, Map<String, SlowNode> workersByName) {
    List<Relocation> relocations = new ArrayList<>();
    Map<Integer, Hosting> hostings = new TreeMap<>();
    Map<Integer, Hosting> replacedHostings = new TreeMap<>();
    for (Replacement replacement : admitted) {
      relocations.add(
          history.createRelocation(
              relocations.size(),
              requireNonNull(workersByName.get(replacement.worker())),
              replacement.spare(),
              replacement.tasks().size()));
      for (Mode.Task task : replacement.tasks()) {
        DeployedComponent component = getComponent(task);
        replacedHostings.put(component.streamId(), component.hosting());
        hostings.put(
            component.streamId(),
            component.hosting().addTargets(replacement.replaceHost(task.hosts())));
      }
    }
    return new LogEntry.Relocate(desired.version(), hostings, replacedHostings, relocations);
  }

  private DeployedComponent getComponent(Mode.Task task) {
    return requireNonNull(componentsByName.get(task.name()));
  }

  private NodeDelay getDelay(String worker) {
    return requireNonNull(delays.get(worker));
  }
}
