package io.bumpless.simulator;

import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Submits random changes, one at a time, and checks what managers say about them (P3, P5). */
final class SimulatedOperator {
  private static final long POLL_INTERVAL_NS = 100_000_000;
  private static final double DEFECT_PROBABILITY = 0.15;

  /** An applied change. */
  record Activation(Network network, ChangeStatus status) {}

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final SubstationFeed feed;
  private final RunLog log;
  private final RandomGenerator random;
  private final List<Activation> activations = new ArrayList<>();
  private Network running = new Network(NetworkGenerator.TIMING, List.of(), List.of());
  private @Nullable ChangeRequest pending;
  private @Nullable ChangeStatus lastStatus;
  private boolean isDefective;
  private boolean isCommitted;
  private int changeCount;

  SimulatedOperator(
      Simulation simulation, SimulatedCluster cluster, SubstationFeed feed, RunLog log) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.feed = feed;
    this.log = log;
    random = simulation.splitRandom();
  }

  List<Activation> getActivations() {
    return activations;
  }

  boolean isIdle() {
    return pending == null;
  }

  /** Returns the last known state of the newest change. */
  String describeChange() {
    return lastStatus == null
        ? "no manager has answered"
        : lastStatus.id() + " is " + lastStatus.state() + " " + lastStatus.reason();
  }

  void submitChange(NetworkGenerator generator, boolean mayBeDefective) {
    Network valid = generator.changeNetwork(running);
    boolean hasDefect = mayBeDefective && random.nextDouble() < DEFECT_PROBABILITY;
    submitNetwork(hasDefect ? generator.addDefect(valid) : valid, hasDefect);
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

  private void submitNetwork(Network network, boolean hasDefect) {
    isDefective = hasDefect;
    isCommitted = false;
    lastStatus = null;
    pending = new ChangeRequest("change-" + changeCount++, network, null, false, "");
    feed.setSubstations(
        getSubstations(running).stream().filter(getSubstations(network)::contains).toList());
    log.addEvent(pending.id() + " is submitted: " + network);
    pollManagers(pending);
  }

  /** Submission is idempotent, so repeating it also asks for the status. */
  private void pollManagers(ChangeRequest request) {
    if (request.equals(pending)) {
      cluster.callManagers(
          service -> {
            var _ =
                service
                    .submitChange("operator", request)
                    .thenAccept(
                        status -> simulation.schedule(0, () -> handleStatus(request, status)));
          });
      simulation.schedule(POLL_INTERVAL_NS, () -> pollManagers(request));
    }
  }

  private void handleStatus(ChangeRequest request, ChangeStatus status) {
    if (!request.equals(pending)) {
      return;
    }
    lastStatus = status;
    isCommitted |= status.state() == ChangeState.COMMITTED || status.state() == ChangeState.APPLIED;
    if (isCommitted && isDefective) {
      throw new AssertionError("a defective change was committed: " + describeChange());
    }
    if (!status.state().isFinal()) {
      return;
    }
    log.addEvent(
        describeChange() + " epoch=" + status.epoch() + " tick=" + status.activationTick());
    log.incrementCounter("change " + status.state());
    if (status.state() == ChangeState.APPLIED) {
      addActivation(new Activation(request.network(), status));
    } else if (isCommitted) {
      throw new AssertionError("P3: a committed change was lost: " + describeChange());
    }
    pending = null;
    feed.setSubstations(getSubstations(running));
  }

  private void addActivation(Activation activation) {
    if (!activations.isEmpty()) {
      ChangeStatus previous = activations.getLast().status();
      if (activation.status().epoch() <= previous.epoch()
          || activation.status().activationTick() <= previous.activationTick()) {
        throw new AssertionError("P3: " + activation.status() + " does not follow " + previous);
      }
    }
    activations.add(activation);
    running = activation.network();
  }

  private static List<String> getSubstations(Network network) {
    return network.substations().stream().map(SubstationSpec::name).toList();
  }
}
