package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a defect of a component's version from a fault of a machine: a defect shows on most
 * replicas.
 */
final class DefectDetector {

  /** Shorter overruns are usual while new code is being compiled. */
  private static final long MIN_SUSTAINED_NS = 1_000_000_000;

  /** What is wrong with the running version of a component, from {@code firstTick} on. */
  record Defect(ComponentSpec component, long revisionEpoch, long firstTick, String description) {}

  private record Symptom(int streamId, StepStatistics.ProblemKind kind) {}

  private record Report(
      String worker, StepStatistics.Problem problem, long lastTick, boolean isUnmigrated) {
    boolean isOngoingFailure() {
      return lastTick == Long.MAX_VALUE && problem.kind() == StepStatistics.ProblemKind.FAILING;
    }
  }

  private final Deployment deployment;
  private final Observation observation;

  DefectDetector(Deployment deployment, Observation observation) {
    this.deployment = deployment;
    this.observation = observation;
  }

  /** Returns the first defect of each kind and component, also if it has ended. */
  List<Defect> findDefects() {
    List<Defect> defects = findResolvedFailures();
    defects.addAll(findMajorityDefects(listReports()));
    return defects;
  }

  /** Returns the components whose steps fail because their state has its predecessor's format. */
  List<Defect> findFailedMigrations() {
    return findMajorityDefects(
        listReports().filter(report -> report.isOngoingFailure() && report.isUnmigrated()));
  }

  /** Returns the components whose steps have failed for a sustained period, and still do. */
  List<Defect> findSustainedFailures() {
    return findMajorityDefects(
        listReports().filter(report -> report.isOngoingFailure() && isSustained(report.problem())));
  }

  private Stream<Report> listReports() {
    List<Report> reports = new ArrayList<>();
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (StepStatistics.Problem problem : status.steps().endedProblems()) {
                reports.add(new Report(worker, problem, problem.lastTick(), false));
              }
              for (StepStatistics.Problem problem : status.steps().problems()) {
                boolean isUnmigrated =
                    status.replicas().unmigratedFormats().containsKey(problem.streamId());
                reports.add(new Report(worker, problem, Long.MAX_VALUE, isUnmigrated));
              }
            });
    return reports.stream().filter(report -> isRelevant(report.worker(), report.problem()));
  }

  private List<Defect> findMajorityDefects(Stream<Report> reports) {
    List<Defect> defects = new ArrayList<>();
    reports
        .collect(
            Collectors.groupingBy(
                report -> new Symptom(report.problem().streamId(), report.problem().kind()),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach((symptom, matching) -> findDefect(symptom, matching).ifPresent(defects::add));
    return defects;
  }

  /** Returns the earliest problem that most replicas had at one tick. */
  private Optional<Defect> findDefect(Symptom symptom, List<Report> reports) {
    DeployedComponent component = deployment.getComponent(symptom.streamId());
    int replicaCount = component.hosting().targets().size();
    boolean isFailing = symptom.kind() == StepStatistics.ProblemKind.FAILING;
    List<Report> concurrent = new ArrayList<>();
    for (Report report :
        reports.stream()
            .sorted(Comparator.comparingLong(each -> each.problem().firstTick()))
            .toList()) {
      concurrent.removeIf(
          earlier ->
              earlier.lastTick() < report.problem().firstTick()
                  || earlier.worker().equals(report.worker()));
      concurrent.add(report);
      // A failure is deterministic, but one slow replica may be a slow machine.
      if ((2 * concurrent.size() > replicaCount && (isFailing || concurrent.size() > 1))
          || isUnmigratedEverywhere(component, concurrent)) {
        StepStatistics.Problem first = concurrent.getFirst().problem();
        String description =
            "%s %s on %d of %d replicas from tick %d: %s"
                .formatted(
                    component.spec().name(),
                    isFailing ? "fails" : "overruns",
                    reports.stream().map(Report::worker).distinct().count(),
                    replicaCount,
                    first.firstTick(),
                    first.detail().lines().findFirst().orElse(""));
        return Optional.of(
            new Defect(component.spec(), first.revisionEpoch(), first.firstTick(), description));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns true if {@code reports} show a failed migration on a quorum, and on all that are up.
   */
  private boolean isUnmigratedEverywhere(DeployedComponent component, List<Report> reports) {
    Set<String> workers =
        reports.stream()
            .filter(report -> report.isOngoingFailure() && report.isUnmigrated())
            .map(Report::worker)
            .collect(Collectors.toSet());
    return component.hosting().hasQuorum(workers::contains)
        && component.hosting().targets().stream()
            .filter(observation::isUp)
            .allMatch(workers::contains);
  }

  /**
   * A resolution fails a component whose replicas diverge or crash again. A lost state is no defect
   * of its version.
   */
  private List<Defect> findResolvedFailures() {
    List<Defect> defects = new ArrayList<>();
    for (DeployedComponent component : deployment.components().values()) {
      for (WorkerAssignment.ForcedFailure failure : component.trust().failures()) {
        if (!component.trust().hasPlaceholderState(failure.lastEpoch())
            && failure.lastEpoch() == component.revisions().getLast().epoch()) {
          defects.add(
              new Defect(
                  component.spec(),
                  failure.lastEpoch(),
                  failure.firstTick(),
                  "the replicas of %s diverge or exhaust their workers from tick %d"
                      .formatted(component.spec().name(), failure.firstTick())));
        }
      }
    }
    return defects;
  }

  private boolean isRelevant(String worker, StepStatistics.Problem problem) {
    DeployedComponent component = deployment.components().get(problem.streamId());
    if (component == null
        || component.revisions().getLast().epoch() != problem.revisionEpoch()
        || !component.hosting().targets().contains(worker)) {
      return false;
    }
    return switch (problem.kind()) {
      case FAILING -> true;
      // Steps that are longer than a tick build a backlog, which any further wait would extend.
      case OVERRUNNING ->
          (problem.stepTimeNs() > getTickNs() || isSustained(problem))
              && problem.isSignificant(1000 * component.spec().definition().wcetUs());
    };
  }

  private boolean isSustained(StepStatistics.Problem problem) {
    return (problem.lastTick() - problem.firstTick() + 1) * getTickNs() >= MIN_SUSTAINED_NS;
  }

  private long getTickNs() {
    return 1000 * deployment.network().timing().getStartUs(1);
  }

  /**
   * Returns the components with a sustained failure that began before {@code tick}. A pause of the
   * steps splits a lasting failure into series, of which workers keep the first.
   */
  List<String> findNamesFailingBefore(long tick) {
    return listReports()
        .map(Report::problem)
        .filter(
            problem ->
                problem.kind() == StepStatistics.ProblemKind.FAILING
                    && problem.firstTick() < tick
                    && isSustained(problem))
        .map(problem -> deployment.getComponent(problem.streamId()).spec().name())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the components that produce no output although they may show no defect: a resolution
   * has failed them, or they keep failing on every replica that is up, without a majority.
   */
  List<String> findStoppedNames() {
    Map<Integer, Set<String>> workersByStream =
        listReports()
            .filter(report -> report.isOngoingFailure() && isSustained(report.problem()))
            .collect(
                Collectors.groupingBy(
                    report -> report.problem().streamId(),
                    Collectors.mapping(Report::worker, Collectors.toSet())));
    List<String> names = new ArrayList<>();
    for (DeployedComponent component : deployment.components().values()) {
      Set<String> workers = workersByStream.get(component.streamId());
      List<String> targets = component.hosting().targets();
      boolean isStopped =
          workers != null
              && 2 * workers.size() <= targets.size()
              && targets.stream().filter(observation::isUp).allMatch(workers::contains);
      for (WorkerAssignment.ForcedFailure failure : component.trust().failures()) {
        isStopped |= failure.lastEpoch() >= component.revisions().getLast().epoch();
      }
      if (isStopped && !component.isRemoved()) {
        names.add(component.spec().name());
      }
    }
    return names;
  }
}
