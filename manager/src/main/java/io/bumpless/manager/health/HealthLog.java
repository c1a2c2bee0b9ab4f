package io.bumpless.manager.health;

import io.bumpless.manager.LeaderContext;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a line to the leader's log when a problem begins, and another when it ends. */
public final class HealthLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthLog.class);

  private final LeaderContext context;
  private Set<String> activeKeys = Set.of();
  private boolean isEvaluating;

  public HealthLog(LeaderContext context) {
    this.context = context;
  }

  /** Evaluates the health off the event loop, unless the previous evaluation still runs. */
  public void startEvaluation() {
    if (!isEvaluating) {
      ClusterHealth.capture(context)
          .ifPresent(
              health -> {
                isEvaluating = true;
                context
                    .environment()
                    .scheduler()
                    .submit(
                        Scheduler.Executor.BULK, () -> listProblems(health), this::logTransitions);
              });
    }
  }

  private static String describeScope(Problem problem) {
    return problem.region().isEmpty()
        ? problem.subjects().stream().findFirst().orElse("the cluster")
        : "region " + problem.region();
  }

  private List<Problem> listProblems(ClusterHealth health) {
    context.utilization().updateWarning(health.deployment(), health.observation());
    List<Problem> problems = new ArrayList<>(health.listNodeProblems());
    health.listRegions().forEach(region -> problems.addAll(region.listProblems()));
    return problems;
  }

  private void logTransitions(List<Problem> problems) {
    isEvaluating = false;
    Set<String> keys = new LinkedHashSet<>();
    for (Problem problem : problems) {
      String kind = problem.kind().name().toLowerCase(Locale.ROOT);
      String key = kind + " of " + describeScope(problem);
      keys.add(key);
      if (!activeKeys.contains(key)) {
        LOGGER.warn("Problem {} began: {}", kind, problem.formatSummary());
      }
    }
    activeKeys.stream()
        .filter(key -> !keys.contains(key))
        .forEach(key -> LOGGER.info("Problem {} ended", key));
    activeKeys = keys;
  }
}
