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
import java.util.function.Consumer;

/**
 * Tells a defect of a component's version from a fault of a machine: a defect shows on most
 * replicas.
 */
final class DefectDetector {

  /** Shorter overruns are usual while new code is being compiled. */
  private static final long MIN_OVERRUN_PERIOD_NS = 1_000_000_000;

  /** What is wrong with the running version of a component, from {@code firstTick} on. */
  record Defect(ComponentSpec component, long firstTick, String description) {}

  private record Symptom(int streamId, StepStatistics.ProblemKind kind) {}

  private record Report(String worker, StepStatistics.Problem problem, long lastTick) {}

  private final Deployment deployment;
  private final Observation observation;

  DefectDetector(Deployment deployment, Observation observation) {
    this.deployment = deployment;
    this.observation = observation;
  }

  List<Defect> findDefects() {
    Map<Symptom, List<Report>> reportsBySymptom = new LinkedHashMap<>();
    Consumer<Report> addReport =
        report -> {
          if (isRelevant(report.worker(), report.problem())) {
            reportsBySymptom
                .computeIfAbsent(
                    new Symptom(report.problem().streamId(), report.problem().kind()),
                    _ -> new ArrayList<>())
                .add(report);
          }
        };
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (StepStatistics.Problem problem : status.steps().endedProblems()) {
                addReport.accept(new Report(worker, problem, problem.lastTick()));
              }
              for (StepStatistics.Problem problem : status.steps().problems()) {
                addReport.accept(new Report(worker, problem, Long.MAX_VALUE));
              }
            });
    List<Defect> defects = findResolvedFailures();
    reportsBySymptom.forEach(
        (symptom, reports) -> findDefect(symptom, reports).ifPresent(defects::add));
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
      if (2 * concurrent.size() > replicaCount && (isFailing || concurrent.size() > 1)) {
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
        return Optional.of(new Defect(component.spec(), first.firstTick(), description));
      }
    }
    return Optional.empty();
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
      case OVERRUNNING -> {
        long tickNs = 1000 * deployment.network().timing().getStartUs(1);
        // Steps that are longer than a tick build a backlog, which any further wait would extend.
        boolean isSustained =
            problem.stepTimeNs() > tickNs
                || (problem.lastTick() - problem.firstTick() + 1) * tickNs >= MIN_OVERRUN_PERIOD_NS;
        yield isSustained && problem.isSignificant(1000 * component.spec().definition().wcetUs());
      }
    };
  }
}
