package io.bumpless.client.operator;

import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SignalService;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.protocol.api.SignalSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends and lists signals, with the rules of its {@link OperatorClient}. Thread-safe. */
public final class SignalClient {
  private static final Duration WAIT_TIME = Duration.ofMillis(SignalService.WAIT_MS);
  private static final Duration LARGE_RESPONSE_TIME = Duration.ofSeconds(10);

  private final ManagerConnections connections;
  private final Duration retryTimeout;

  SignalClient(ManagerConnections connections, Duration retryTimeout) {
    this.connections = connections;
    this.retryTimeout = retryTimeout;
  }

  /**
   * Sends a value, and returns its final status. The status is pending only if an input group has
   * decided nothing within the retry timeout. Repeat the same request then, or after an {@link
   * IOException}, to learn the outcome; the value is never applied twice.
   */
  public SignalStatus sendSignal(String signal, SignalRequest request) throws IOException {
    String path = "/signals/" + OperatorClient.encodeSegment(signal);
    long startNs = System.nanoTime();
    SignalStatus status;
    do {
      status = connections.postJson(path, request, WAIT_TIME, SignalStatus.class);
    } while (status.state() == SignalStatus.State.PENDING
        && System.nanoTime() - startNs < retryTimeout.toNanos());
    return status;
  }

  public List<SignalSummary> listSignals() throws IOException {
    return List.of(connections.getJson("/signals", LARGE_RESPONSE_TIME, SignalSummary[].class));
  }

  /** Returns the retained records of {@code signal}, or of all if it is null, oldest first. */
  public List<SignalStatus> listSentValues(@Nullable String signal) throws IOException {
    String query = signal == null ? "" : "?signal=" + OperatorClient.encodeSegment(signal);
    return List.of(
        connections.getJson("/signal-values" + query, LARGE_RESPONSE_TIME, SignalStatus[].class));
  }
}
