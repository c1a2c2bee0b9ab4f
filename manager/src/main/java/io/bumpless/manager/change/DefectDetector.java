package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a defect of a component's version from a fault of a machine: a defect shows on most
 * replicas.
 */
final class DefectDetector {
  /**
   * Smaller excesses over {@code wcet_us} are within the error of measuring a step by the wall
   * clock.
   */
  private static final long MIN_OVERRUN_NS = 1_000_000;

  /** Shorter overruns are usual while new code is being compiled. */
  private static final long MIN_OVERRUN_PERIOD_NS = 1_000_000_000;

  /** What is wrong with the running version of a component, from {@code firstTick} on. */
  record Defect(ComponentSpec component, long firstTick, String description) {}

  private record Symptom(int streamId, StepStatistics.ProblemKind kind) {}

  private final Deployment deployment;
  private final Observation observation;

  DefectDetector(Deployment deployment, Observation observation) {
    this.deployment = deployment;
    this.observation = observation;
  }

  List<Defect> findDefects() {
    Map<Symptom, List<StepStatistics.Problem>> reportsBySymptom = new LinkedHashMap<>();
    observation
        .workers()
        .forEach(
            (worker, status) -> {
              for (StepStatistics.Problem problem : status.steps().problems()) {
                if (isRelevant(worker, problem)) {
                  reportsBySymptom
                      .computeIfAbsent(
                          new Symptom(problem.streamId(), problem.kind()), _ -> new ArrayList<>())
                      .add(problem);
                }
              }
            });
    List<Defect> defects = findResolvedFailures();
    reportsBySymptom.forEach(
        (symptom, reports) -> {
          DeployedComponent component = deployment.getComponent(symptom.streamId());
          int replicaCount = component.hosting().targets().size();
          boolean isFailing = symptom.kind() == StepStatistics.ProblemKind.FAILING;
          // A failure is deterministic, but one slow replica may be a slow machine.
          if (2 * reports.size() > replicaCount && (isFailing || reports.size() > 1)) {
            StepStatistics.Problem first =
                Collections.min(
                    reports, Comparator.comparingLong(StepStatistics.Problem::firstTick));
            defects.add(
                new Defect(
                    component.spec(),
                    first.firstTick(),
                    "%s %s on %d of %d replicas from tick %d: %s"
                        .formatted(
                            component.spec().name(),
                            isFailing ? "fails" : "overruns",
                            reports.size(),
                            replicaCount,
                            first.firstTick(),
                            first.detail().lines().findFirst().orElse(""))));
          }
        });
    return defects;
  }

  /**
   * A resolution fails a component whose replicas diverge or crash again. A lost state is no defect
   * of its version.
   */
  private List<Defect> findResolvedFailures() {
    List<Defect> defects = new ArrayList<>();
    for (DeployedComponent component : deployment.components().values()) {
      for (WorkerAssignment.ForcedFailure failure : component.trust().failures()) {
        if (!component.trust().isStateLost()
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
        yield isSustained
            && problem.stepTimeNs() - 1000 * component.spec().definition().wcetUs()
                >= MIN_OVERRUN_NS;
      }
    };
  }
}
