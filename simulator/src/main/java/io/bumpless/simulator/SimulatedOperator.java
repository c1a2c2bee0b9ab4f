package io.bumpless.simulator;

import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Submits batches of random changes, and checks what managers say about them (P3, P5). A batch is
 * one whole network, several concurrent edits of one base, perhaps with a revert, or a rollout.
 */
final class SimulatedOperator {
  static final String USER = "operator";
  private static final double DEFECT_PROBABILITY = 0.15;
  private static final long MAX_HOLD_NS = 3_000_000_000L;
  private static final int MAX_STREAM_LENGTH = 12;
  private static final long MAX_STREAM_GAP_NS = 300_000_000;

  /** No applied version is defective, so a revert that a fault triggers shows as wrong commands. */
  private static final long AUTO_REVERT_MS = 60_000;

  /** An applied change, and the network that runs from its activation tick on. */
  record Activation(Network network, ChangeStatus status) {}

  private record AppliedChange(ChangeRequest request, ChangeStatus status) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final SubstationFeed feed;
  private final RunLog log;
  private final RandomGenerator random;
  private final ChangeCoverage coverage;
  private final List<Activation> activations = new ArrayList<>();
  private final Map<String, ChangeTracker> trackersById = new LinkedHashMap<>();
  private final List<AppliedChange> appliedInBatch = new ArrayList<>();
  private final List<ChangeRequest> conflictingInBatch = new ArrayList<>();
  private Network running;
  private @Nullable RolloutTracker rollout;
  private @Nullable Network completedRolloutNetwork;
  private String lastBatchDescription = "";
  private int changeCount;

  /** The submissions of the current batch that are still to come. */
  private int scheduledCount;

  /** The edits of the last applied change. */
  private @Nullable NetworkDiff lastEdits;

  SimulatedOperator(
      Simulation simulation, SimulatedCluster cluster, SubstationFeed feed, RunLog log) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.feed = feed;
    this.log = log;
    random = simulation.splitRandom();
    running = new Network(feed.getTiming(), List.of(), List.of());
    coverage = new ChangeCoverage(log);
  }

  /** Returns the applied changes of the finished batches, by activation tick. */
  List<Activation> getActivations() {
    return activations;
  }

  boolean isIdle() {
    return trackersById.isEmpty() && rollout == null && scheduledCount == 0;
  }

  /** Returns the last known states of the current batch. */
  String describeChange() {
    return isIdle()
        ? lastBatchDescription
        : (rollout == null ? "" : rollout.describeRollout() + "; ")
            + trackersById.values().stream()
                .map(ChangeTracker::describeChange)
                .collect(Collectors.joining("; "));
  }

  /** Submits one valid network or, if {@code mayBeDefective}, a batch of any kind. */
  void submitChange(NetworkGenerator generator, boolean mayBeDefective) {
    int choice = mayBeDefective ? random.nextInt(6) : -1;
    Network valid = generator.changeNetwork(running);
    if (choice == 0 && !NetworkDiff.compute(running, valid).isEmpty()) {
      startRollout(valid);
    } else if (choice == 1 || choice == 2) {
      submitConcurrentEdits(generator);
    } else {
      boolean hasDefect = mayBeDefective && random.nextDouble() < DEFECT_PROBABILITY;
      submitNetwork(hasDefect ? generator.addDefect(valid) : valid, hasDefect);
    }
  }

  /** Submits a stream of small edits of the running network, or a rollout. */
  void submitEdits(GridEditor editor) {
    if (random.nextInt(8) == 0) {
      startRollout(editor.upgradeMany(running));
      return;
    }
    List<Network> networks = new ArrayList<>();
    List<Runnable> submissions = new ArrayList<>();
    Set<String> editedNames = new HashSet<>();
    for (int count = random.nextInt(2, MAX_STREAM_LENGTH + 1); count > 0; count--) {
      boolean hasDefect = random.nextDouble() < DEFECT_PROBABILITY;
      Network network = hasDefect ? editor.addDefect(running) : editor.editNetwork(running);
      ChangeRequest request = createRequest(network, random.nextInt(5) == 0).withBase(running);
      networks.add(network);
      editedNames.addAll(NetworkDiff.compute(running, network).collectNames());
      submissions.add(() -> submitRequest(request, hasDefect));
    }
    // A revert rewrites the edits that it overtakes, so the expected network is known only without.
    if (activations.size() > 1
        && lastEdits != null
        && Collections.disjoint(editedNames, lastEdits.collectNames())) {
      Network reverted = lastEdits.revertIn(running);
      ChangeRequest request = createRequest(reverted, false).withBase(running);
      networks.add(reverted);
      submissions.add(random.nextInt(submissions.size()), () -> submitRevert(request));
    }
    stopFeedsRemovedBy(networks);
    long maxGapNs = random.nextLong(1, MAX_STREAM_GAP_NS);
    long delayNs = 0;
    for (Runnable submission : submissions) {
      scheduledCount++;
      simulation.schedule(
          delayNs,
          () -> {
            scheduledCount--;
            submission.run();
          });
      delayNs += random.nextLong(maxGapNs);
    }
  }

  /** Submits {@code network}, and runs the simulation until it is applied. */
  void applyNetwork(Network network) {
    submitNetwork(network, false);
    awaitActivation();
  }

  /** Runs the simulation until the pending change has ended, and checks that it was applied. */
  void awaitActivation() {
    int activationCount = activations.size();
    simulation.runUntil(this::isIdle, SimulationRun.PROGRESS_TIMEOUT);
    if (activations.size() == activationCount) {
      throw new AssertionError("a valid change was not applied: " + describeChange());
    }
  }

  void submitNetwork(Network network, boolean hasDefect) {
    stopFeedsRemovedBy(List.of(network));
    submitRequest(createRequest(network, false), hasDefect);
  }

  private void submitConcurrentEdits(NetworkGenerator generator) {
    List<Network> networks =
        Stream.generate(() -> generator.changeOneGroup(running))
            .limit(random.nextInt(2, 5))
            .toList();
    stopFeedsRemovedBy(networks);
    networks.forEach(
        network ->
            submitRequest(createRequest(network, random.nextInt(3) == 0).withBase(running), false));
  }

  private ChangeRequest createRequest(Network network, boolean hold) {
    return new ChangeRequest("change-" + changeCount++, network, null, hold, "")
        .withAutoRevertMs(AUTO_REVERT_MS);
  }

  private void submitRequest(ChangeRequest request, boolean hasDefect) {
    log.addEvent(request.id() + " is submitted: " + request.withoutUneditedEntries());
    ChangeTracker tracker =
        new ChangeTracker(simulation, cluster, log, service -> service.submitChange(USER, request));
    trackersById.put(request.id(), tracker);
    coverage.addChange(request.id());
    long decisionNs = simulation.getNowNs() + (request.hold() ? random.nextLong(MAX_HOLD_NS) : 0);
    boolean isCancelled = request.hold() && random.nextInt(3) == 0;
    tracker.startPolling(
        status -> {
          if (status.committedUs() != 0
              && (hasDefect || isCancelled || simulation.getNowNs() < decisionNs)) {
            throw new AssertionError("a defective or held change was committed: " + status);
          }
          if (!hasDefect && status.reason().contains("injected fault")) {
            throw new AssertionError("another change's defect has ended this one: " + status);
          }
          if (status.state() == ChangeState.HELD && simulation.getNowNs() >= decisionNs) {
            tracker.setRequest(
                service ->
                    (isCancelled
                            ? service.cancelChange(USER, request.id())
                            : service.commitChange(USER, request.id()))
                        .exceptionallyCompose(_ -> service.submitChange(USER, request)));
          }
          handleStatus(request, status);
        });
  }

  /** Reverts the last applied change, which must have the effect of {@code request}. */
  private void submitRevert(ChangeRequest request) {
    RevertRequest revert =
        new RevertRequest(request.id(), activations.getLast().status().id(), false, "");
    log.addEvent(request.id() + " reverts " + revert.revertedId());
    ChangeTracker tracker =
        new ChangeTracker(simulation, cluster, log, service -> service.revertChange(USER, revert));
    trackersById.put(request.id(), tracker);
    coverage.addChange(request.id());
    tracker.startPolling(status -> handleStatus(request, status));
  }

  private void startRollout(Network network) {
    ChangeRequest request = createRequest(network, false).withBase(running);
    log.addEvent("rollout " + request.id() + " is submitted: " + network);
    stopFeedsRemovedBy(List.of(network));
    rollout =
        new RolloutTracker(
            simulation,
            cluster,
            random,
            new RolloutRequest(request, 1, List.of(1), List.of()),
            status -> handleRolloutStatus(request, status));
    rollout.pollManagers();
  }

  private void handleRolloutStatus(ChangeRequest request, RolloutStatus status) {
    for (RolloutStatus.Wave wave : status.waves()) {
      if (wave.state() != null && !trackersById.containsKey(wave.changeId())) {
        trackWave(request, wave.changeId());
      }
    }
    if (status.state().isFinal()) {
      log.incrementCounter("rollout " + status.state());
      rollout = null;
      completedRolloutNetwork = status.state() == RolloutState.COMPLETED ? request.network() : null;
      finishBatchIfEnded();
    }
  }

  /** The managers name the entries of a wave, whose values are then taken from the request. */
  private void trackWave(ChangeRequest request, String changeId) {
    Set<String> names = new HashSet<>();
    ChangeTracker tracker =
        new ChangeTracker(
            simulation,
            cluster,
            log,
            service ->
                service
                    .listEdits(changeId)
                    .thenCompose(
                        edits -> {
                          edits.forEach(edit -> names.add(edit.name()));
                          return service.awaitChange(changeId, null, 0);
                        }));
    trackersById.put(changeId, tracker);
    coverage.addChange(changeId);
    tracker.startPolling(
        status ->
            handleStatus(
                request.withEdits(
                    NetworkDiff.compute(running, request.network()).selectEntries(names)),
                status));
  }

  private void handleStatus(ChangeRequest request, ChangeStatus status) {
    if (status.state() == ChangeState.APPLIED) {
      appliedInBatch.add(new AppliedChange(request, status));
    } else if (ChangeCoverage.isConflict(status)) {
      conflictingInBatch.add(request);
    }
    coverage.recordStatus(status);
    finishBatchIfEnded();
  }

  private void finishBatchIfEnded() {
    if (rollout != null
        || scheduledCount > 0
        || !trackersById.values().stream().allMatch(ChangeTracker::hasEnded)) {
      return;
    }
    int batchStartIndex = activations.size();
    appliedInBatch.sort(
        Comparator.comparing(
            AppliedChange::status,
            Comparator.comparingLong(ChangeStatus::activationTick)
                .thenComparingLong(ChangeStatus::epoch)));
    appliedInBatch.forEach(change -> addActivation(change, batchStartIndex));
    conflictingInBatch.forEach(request -> checkConflictExists(request, batchStartIndex));
    conflictingInBatch.clear();
    if (completedRolloutNetwork != null
        && !NetworkDiff.compute(running, completedRolloutNetwork).isEmpty()) {
      throw new AssertionError("a completed rollout left out edits: " + describeChange());
    }
    completedRolloutNetwork = null;
    lastBatchDescription = describeChange();
    appliedInBatch.clear();
    trackersById.clear();
    feed.setSubstations(getSubstations(running));
  }

  private void addActivation(AppliedChange change, int batchStartIndex) {
    ChangeStatus status = change.status();
    for (int index = 0; index < activations.size(); index++) {
      ChangeStatus earlier = activations.get(index).status();
      boolean isOvertaken =
          status.sequence() <= earlier.sequence() && earlier.revertedId().isEmpty();
      if (isOvertaken
          || status.epoch() <= earlier.epoch()
          || status.activationTick() <= earlier.activationTick()) {
        boolean sharesSubstation =
            !Collections.disjoint(status.substations(), earlier.substations());
        if (index < batchStartIndex
            || status.epoch() == earlier.epoch()
            || (status.epoch() < earlier.epoch() && sharesSubstation)
            || !wereIndependent(change, index, batchStartIndex)) {
          throw new AssertionError("P3: " + status + " does not follow " + earlier);
        }
        log.incrementCounter(
            "change activated "
                + (isOvertaken ? "out of submission order" : "at one tick with another")
                + (sharesSubstation ? " in one region" : ""));
      }
    }
    ChangeRequest request = change.request();
    if (hasConflict(request, running)) {
      throw new AssertionError("a conflicting change was applied: " + status);
    }
    lastEdits = NetworkDiff.compute(running, request.applyTo(running));
    running = request.applyTo(running);
    activations.add(new Activation(running, status));
  }

  /** Judges by the network that ran when the activation at {@code index} of this batch began. */
  private boolean wereIndependent(AppliedChange change, int index, int batchStartIndex) {
    return OvertakingRule.areIndependent(
        appliedInBatch.get(index - batchStartIndex).request(),
        change.request(),
        activations.get(index - 1).network());
  }

  private void checkConflictExists(ChangeRequest refused, int batchStartIndex) {
    if (activations.subList(batchStartIndex, activations.size()).stream()
        .noneMatch(activation -> hasConflict(refused, activation.network()))) {
      throw new AssertionError(refused.id() + " was refused, but conflicts with no applied change");
    }
  }

  private static boolean hasConflict(ChangeRequest request, Network network) {
    return request.base() != null
        && !NetworkMerge.findConflicts(
                NetworkDiff.compute(request.base(), request.network()), network)
            .isEmpty();
  }

  private void stopFeedsRemovedBy(List<Network> networks) {
    List<String> names = new ArrayList<>(getSubstations(running));
    networks.forEach(network -> names.retainAll(getSubstations(network)));
    feed.setSubstations(names);
  }

  private static List<String> getSubstations(Network network) {
    return network.substations().stream().map(SubstationSpec::name).toList();
  }
}
