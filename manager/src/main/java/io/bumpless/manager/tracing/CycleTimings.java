package io.bumpless.manager.tracing;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.planning.Modes;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.analysis.ResponseTimeAnalysis;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.CycleTiming;
import io.bumpless.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

/** Answers an operator's question for the timing of one cycle. */
public final class CycleTimings {
  private static final long MAX_COMMAND_US = 10_000_000;

  private CycleTimings() {}

  public static CompletableFuture<CycleTiming> explainCycle(
      LeaderContext context, String substation, long tick) {
    Deployment deployment = context.getState().getDesired().deployment();
    GroupPlan group =
        deployment.groups().values().stream()
            .filter(
                plan ->
                    plan.revisions().getLast().substations().stream()
                        .anyMatch(each -> each.name().equals(substation)))
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.Code.NOT_FOUND,
                        "the running network has no substation " + substation));
    if (tick
        > deployment
            .network()
            .timing()
            .getTickAt(context.environment().clock().getUnixUs() + 86_400_000_000L)) {
      throw new ApiException(ApiException.Code.NOT_FOUND, "tick=" + tick + " is in the future");
    }
    return context
        .traces()
        .fetchPath(group.groupId(), substation, tick, MAX_COMMAND_US)
        .thenApply(
            path ->
                path.orElseThrow(
                    () ->
                        new ApiException(
                            ApiException.Code.NOT_FOUND,
                            "no gateway's trace has a command of substation %s at tick %d: its group had no input, the command came over 10 s late or not at all, or the trace is no longer stored"
                                .formatted(substation, tick))))
        .thenCompose(path -> addAdmittedPath(context, deployment, path));
  }

  private static CompletableFuture<CycleTiming> addAdmittedPath(
      LeaderContext context, Deployment deployment, CyclePath measured) {
    Observation observation = context.monitor().observe();
    CompletableFuture<CycleTiming> result = new CompletableFuture<>();
    context
        .environment()
        .scheduler()
        .submit(
            Scheduler.Executor.TRACE,
            // An exception on an executor would stop the manager, so the future carries it.
            () ->
                CompletableFuture.supplyAsync(
                    () -> {
                      Mode mode = Modes.createMode(deployment, observation);
                      return ResponseTimeAnalysis.traceSubstation(
                          context.topology(), mode, measured.substation());
                    },
                    Runnable::run),
            admitted ->
                result.complete(
                    new CycleTiming(measured, admitted.exceptionally(_ -> null).join())));
    return result;
  }
}
