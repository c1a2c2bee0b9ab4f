package io.bumpless.protocol.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The signals' part of an {@link OperatorService}, with the same rules. */
public interface SignalService {
  /** The longest time for which {@link #sendSignal} waits for a final state. */
  long WAIT_MS = 500;

  /** Completes once the value's state is final, or with a pending one. Repeat the call then. */
  CompletableFuture<SignalStatus> sendSignal(String user, String signal, SignalRequest request);

  CompletableFuture<List<SignalSummary>> listSignals();

  /** Returns the retained records of {@code signal}, or of all if it is null, oldest first. */
  CompletableFuture<List<SignalStatus>> listSentValues(@Nullable String signal);
}
