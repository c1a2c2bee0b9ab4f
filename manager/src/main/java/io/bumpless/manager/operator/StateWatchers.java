package io.bumpless.manager.operator;

import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Operator requests that wait for the replicated state to meet a condition. */
public final class StateWatchers {
  private record Watcher(BooleanSupplier condition, CompletableFuture<Boolean> result) {}

  private final Scheduler scheduler;
  private final List<Watcher> watchers = new ArrayList<>();
  private final List<Consumer<ApiException>> failureHandlers = new ArrayList<>();
  private @Nullable LogEntry lastEntry;

  public StateWatchers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Checks every condition, after {@code entry} has been applied. */
  public void checkAll(LogEntry entry) {
    lastEntry = entry;
    for (Watcher watcher : List.copyOf(watchers)) {
      if (watcher.condition().getAsBoolean()) {
        complete(watcher, true);
      }
    }
  }

  public void failAll(ApiException cause) {
    List<Watcher> failed = List.copyOf(watchers);
    watchers.clear();
    failed.forEach(watcher -> watcher.result().completeExceptionally(cause));
    List.copyOf(failureHandlers).forEach(handler -> handler.accept(cause));
  }

  /**
   * Returns a copy of {@code result}, which completes on the event loop, that {@link #failAll}
   * fails.
   */
  <T> CompletableFuture<T> bindToTerm(CompletableFuture<T> result) {
    CompletableFuture<T> bound = result.copy();
    Consumer<ApiException> handler = bound::completeExceptionally;
    failureHandlers.add(handler);
    var _ = bound.whenComplete((_, _) -> failureHandlers.remove(handler));
    return bound;
  }

  boolean isLastApplied(LogEntry entry) {
    return entry.equals(lastEntry);
  }

  /** Completes with true once {@code condition} holds, or with false after {@code timeoutMs}. */
  CompletableFuture<Boolean> waitUntil(BooleanSupplier condition, long timeoutMs) {
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(true);
    }
    Watcher watcher = new Watcher(condition, new CompletableFuture<>());
    watchers.add(watcher);
    scheduler.schedule(timeoutMs * 1_000_000, () -> complete(watcher, false));
    return watcher.result();
  }

  private void complete(Watcher watcher, boolean isMet) {
    watchers.remove(watcher);
    watcher.result().complete(isMet);
  }
}
