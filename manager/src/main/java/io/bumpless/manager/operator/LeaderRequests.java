package io.bumpless.manager.operator;

import io.bumpless.manager.Leader;
import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.api.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs operators' requests, which come from any thread, on the event loop of the leader. */
final class LeaderRequests {
  private static final long PROPOSAL_TIMEOUT_MS = 5000;

  /** Bounds the wait for followers that answer heartbeats, but store nothing. */
  private static final int MAX_WAIT_COUNT = 120;

  private final Executor eventLoop;
  private final Supplier<Leader> leaders;
  private final StateWatchers watchers;

  LeaderRequests(Executor eventLoop, Supplier<Leader> leaders, StateWatchers watchers) {
    this.eventLoop = eventLoop;
    this.leaders = leaders;
    this.watchers = watchers;
  }

  static void checkWorker(LeaderContext context, String node) {
    if (!context.topology().getNames(NodeRole.WORKER).contains(node)) {
      throw new ApiException(
          ApiException.Code.NOT_FOUND, node + " is not a worker of this cluster");
    }
  }

  /** The result fails if this manager does not lead, or its term ends first. */
  <T> CompletableFuture<T> runRequest(Function<LeaderContext, CompletableFuture<T>> request) {
    return runOnEventLoop(() -> watchers.bindToTerm(request.apply(leaders.get().getContext())));
  }

  <T> CompletableFuture<T> runOnEventLoop(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(action).thenComposeAsync(Supplier::get, eventLoop);
  }

  /** Like {@link #runRequest}, for a result that is available at once. */
  <T> CompletableFuture<T> runQuery(Function<LeaderContext, T> query) {
    return runRequest(context -> CompletableFuture.completedFuture(query.apply(context)));
  }

  /**
   * Proposes {@code entry}, and completes once it is applied. A request that another can undo needs
   * this, because the state may have its effect only until an earlier proposal is applied.
   */
  CompletableFuture<?> commitEntry(LeaderContext context, LogEntry entry) {
    context.propose(entry);
    return waitForProposal(() -> watchers.isLastApplied(entry));
  }

  /** Completes once {@code isApplied} holds, which no earlier proposal may be able to undo. */
  CompletableFuture<?> waitForProposal(BooleanSupplier isApplied) {
    return waitForProposal(isApplied, 1);
  }

  private CompletableFuture<Void> waitForProposal(BooleanSupplier isApplied, int waitCount) {
    return watchers
        .waitUntil(isApplied, PROPOSAL_TIMEOUT_MS)
        .thenCompose(
            isMet -> {
              if (isMet) {
                return CompletableFuture.completedFuture(null);
              }
              if (waitCount < MAX_WAIT_COUNT
                  && leaders.get().getContext().log().hasPendingProposals()) {
                return waitForProposal(isApplied, waitCount + 1);
              }
              throw new ApiException(
                  ApiException.Code.UNAVAILABLE,
                  "no majority of managers stored the request within "
                      + waitCount * PROPOSAL_TIMEOUT_MS
                      + " ms");
            });
  }
}
