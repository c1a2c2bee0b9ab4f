package io.bumpless.simulator;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.runtime.simulation.Simulation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Polls one change until it ends, and checks that it is never lost once it is committed (P3). */
final class ChangeTracker {
  static final long POLL_INTERVAL_NS = 100_000_000;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final RunLog log;
  private Function<OperatorService, CompletableFuture<ChangeStatus>> request;
  private Consumer<ChangeStatus> listener = _ -> {};
  private @Nullable ChangeStatus status;

  /** {@code request} is idempotent, so repeating it also asks for the status. */
  ChangeTracker(
      Simulation simulation,
      SimulatedCluster cluster,
      RunLog log,
      Function<OperatorService, CompletableFuture<ChangeStatus>> request) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.log = log;
    this.request = request;
  }

  /** Passes each status to {@code newListener}, up to the first final one. */
  void startPolling(Consumer<ChangeStatus> newListener) {
    listener = newListener;
    pollManagers();
  }

  void setRequest(Function<OperatorService, CompletableFuture<ChangeStatus>> newRequest) {
    request = newRequest;
  }

  boolean hasEnded() {
    return status != null && status.state().isFinal();
  }

  String describeChange() {
    return status == null
        ? "no manager has answered"
        : status.id() + " is " + status.state() + " " + status.reason();
  }

  private void pollManagers() {
    if (!hasEnded()) {
      cluster.callManagers(
          service -> {
            var _ =
                request
                    .apply(service)
                    .thenAccept(answer -> simulation.schedule(0, () -> handleStatus(answer)));
          });
      simulation.schedule(POLL_INTERVAL_NS, this::pollManagers);
    }
  }

  private void handleStatus(ChangeStatus answer) {
    boolean wasCommitted = status != null && status.state() == ChangeState.COMMITTED;
    if (hasEnded() || (wasCommitted && !answer.state().isFinal())) {
      return;
    }
    status = answer;
    if (wasCommitted && answer.state() != ChangeState.APPLIED) {
      throw new AssertionError("P3: a committed change was lost: " + describeChange());
    }
    if (answer.reason().startsWith("internal error")) {
      throw new AssertionError("a defect of the manager ended a change: " + describeChange());
    }
    if (hasEnded()) {
      log.addEvent(
          describeChange() + " epoch=" + answer.epoch() + " tick=" + answer.activationTick());
      log.incrementCounter("change " + answer.state());
    }
    listener.accept(answer);
  }
}
