package io.bumpless.manager.health;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.dispute.DisputeDescriptions;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.Problem;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The health of one running component, as a function of its hosts' reports. */
public record ComponentHealth(DeployedComponent component, Observation observation) {

  public String getName() {
    return component.spec().name();
  }

  public List<String> getReadyHosts() {
    return component.hosting().hosts().stream().filter(this::isCaughtUp).toList();
  }

  public List<Problem> listProblems(String region) {
    ProblemList problems = new ProblemList(region);
    collectProblems(problems);
    return problems.toList();
  }

  /** During a move, a former host and its successor stand for the same replica. */
  boolean isDegraded() {
    return component.hosting().hosts().stream()
            .filter(this::isRecoveredAndConfirmed)
            .map(component.hosting()::getReplicaIndex)
            .distinct()
            .count()
        < component.spec().replicas();
  }

  /** Returns true if the component produces nothing. */
  boolean isUnavailable() {
    return !hasQuorum(this::isCaughtUp)
        || component.trust().failures().stream().anyMatch(this::isInForce)
        || isFailingEveryStep();
  }

  private boolean isInForce(WorkerAssignment.ForcedFailure failure) {
    return failure.lastEpoch() >= component.revisions().getLast().epoch();
  }

  private boolean isFailingEveryStep() {
    return hasQuorum(
        host -> {
          WorkerReport.Status status = observation.workers().get(host);
          return status != null
              && status.steps().findProblems(component.streamId()).stream()
                  .anyMatch(StepStatistics.Problem::isTotalFailure);
        });
  }

  /** A snapshot replica may hold the last durable copy, so it counts too. */
  Optional<String> findStopRefusal(String node) {
    if (!component.hosting().getHolders().contains(node)
        || hasQuorum(host -> !host.equals(node) && isRecovered(host))) {
      return Optional.empty();
    }
    return Optional.of(
        getName() + " needs a quorum of recovered replicas on other workers" + describeDeficit());
  }

  /**
   * Returns the replica indexes that have recovered on a worker other than {@code excludedNode}.
   */
  long getRecoveredVoteMask(String excludedNode) {
    StreamRoute route = component.hosting().createRoute(false, 0);
    return route.publishers().stream()
        .filter(host -> !host.equals(excludedNode) && isRecovered(host))
        .mapToLong(route::getVoteMask)
        .reduce(0, (first, second) -> first | second);
  }

  /** Decides quickly for the usual component that it has no problem of any kind. */
  boolean hasNothingToReport() {
    Hosting hosting = component.hosting();
    if (component.trust().dispute() != null
        || !component.trust().failures().isEmpty()
        || !hosting.voters().isEmpty()
        || hosting.hosts().size() != component.spec().replicas()
        || hosting.hosts().size() != hosting.targets().size()) {
      return false;
    }
    for (String host : hosting.hosts()) {
      WorkerReport.Status status = observation.workers().get(host);
      if (status == null
          || !isRecovered(host)
          || !status.failures().isEmpty()
          || status.steps().mentions(component.streamId())) {
        return false;
      }
    }
    return true;
  }

  void collectProblems(ProblemList problems) {
    String name = getName();
    if (!hasQuorum(this::isCaughtUp)) {
      problems.addProblem(
          Problem.Kind.NO_REPLICA_QUORUM,
          name,
          name + " has no quorum of replicas" + describeDeficit());
    } else if (isDegraded()) {
      problems.addProblem(
          Problem.Kind.REPLICA_MISSING, name, name + " lacks a replica" + describeDeficit());
    }
    collectResolutions(problems);
    for (String host : component.hosting().hosts()) {
      if (observation.isDiverged(host, component.streamId())) {
        problems.addProblem(Problem.Kind.REPLICA_DIVERGED, name, name + " has diverged on " + host);
      }
      for (WorkerReport.Failure failure :
          observation.listLoadFailures(host, component.streamId())) {
        problems.addProblem(
            Problem.Kind.LOAD_FAILED,
            name,
            "%s cannot load the version of %s of epoch %d: %s"
                .formatted(host, name, failure.epoch(), failure.reason()));
      }
      WorkerReport.Status status = observation.workers().get(host);
      if (status != null) {
        collectStepProblems(host, status.steps(), problems);
      }
    }
  }

  private void collectResolutions(ProblemList problems) {
    String name = getName();
    for (WorkerAssignment.ForcedFailure failure : component.trust().failures()) {
      if (isInForce(failure) && !DisputeDescriptions.isAwaitingSelection(component, failure)) {
        problems.addProblem(
            Problem.Kind.COMPONENT_FAILED,
            name,
            DisputeDescriptions.describeFailure(name, failure));
      }
    }
    DisputeDescriptions.describeDispute(component, observation)
        .ifPresent(description -> problems.addProblem(Problem.Kind.DISPUTE, name, description));
    List<String> voters = component.hosting().voters();
    if (component.hosting().isQuorumLowered()) {
      problems.addProblem(
          Problem.Kind.QUORUM_LOWERED,
          name,
          name + " has a lowered quorum, on " + String.join(", ", voters));
    }
  }

  private void collectStepProblems(String host, StepStatistics steps, ProblemList problems) {
    String name = getName();
    StepStatistics.Alarm alarm = steps.findAlarm(component.streamId());
    // A replica that catches up raises the alarms of past ticks.
    if (alarm != null && isCaughtUp(host)) {
      problems.addProblem(
          Problem.Kind.COMPONENT_ALARM,
          name,
          name + " reports since tick " + alarm.firstTick() + ": " + alarm.description());
    }
    for (StepStatistics.Problem problem : steps.findProblems(component.streamId())) {
      if (problem.streamId() == component.streamId()) {
        switch (problem.kind()) {
          case FAILING ->
              problems.addProblem(
                  Problem.Kind.STEPS_FAILING,
                  isFailingEveryStep() ? Problem.Severity.CRITICAL : Problem.Severity.WARNING,
                  name,
                  name + " fails since tick " + problem.firstTick() + ": " + problem.detail());
          case OVERRUNNING ->
              problems.addProblem(
                  Problem.Kind.STEPS_OVERRUNNING,
                  name,
                  name + " overruns on " + host + ": " + problem.detail());
        }
      }
    }
  }

  private boolean isRecoveredAndConfirmed(String host) {
    return isRecovered(host)
        && (!component.hosting().hasUnconfirmedHosts()
            || component.hosting().voters().contains(host));
  }

  /** Returns what the first unrecovered host lacks, as the end of a sentence. */
  private String describeDeficit() {
    for (String host : component.hosting().hosts()) {
      if (!observation.isUp(host)) {
        return ": " + host + " is down";
      }
      if (!isRecovered(host)) {
        return ": "
            + host
            + (isCaughtUp(host)
                ? " has not stored the last checkpoint, or a consumer cannot reach it"
                : " has not caught up");
      }
    }
    return component.hosting().hasUnconfirmedHosts() ? ": its new hosts have no vote yet" : "";
  }

  private boolean hasQuorum(Predicate<String> isVoting) {
    return component.hosting().hasQuorum(isVoting);
  }

  private boolean isCaughtUp(String host) {
    return observation.isCaughtUp(host, component.streamId());
  }

  private boolean isRecovered(String host) {
    return observation.isRecovered(host, component);
  }
}
