package io.bumpless.manager.operator;

import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.transfer.StallTimer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a {@link StateOperation} to a worker, and repeats it until the worker answers.
 *
 * <p>An operation that transfers a part of a snapshot is sent once, and the client repeats it after
 * the timeout. On a slow link or worker, each duplicate would delay all later parts.
 */
public final class StateRelay {
  private static final long RETRY_INTERVAL_NS = 250_000_000;
  private static final long TIMEOUT_NS = 4_000_000_000L;

  private record Call(
      String worker,
      StateOperation operation,
      StallTimer timer,
      CompletableFuture<StateResult> result) {}

  private final Environment environment;
  private final Map<Long, Call> calls = new HashMap<>();

  public StateRelay(Environment environment) {
    this.environment = environment;
  }

  public void handleReply(WorkerReport.StateReply reply) {
    Call call = calls.remove(reply.requestId());
    if (call == null) {
      return;
    }
    if (reply.result() instanceof StateResult.Refused(String reason)) {
      call.result()
          .completeExceptionally(
              new ApiException(ApiException.Code.CONFLICT, call.worker() + ": " + reason));
    } else {
      call.result().complete(reply.result());
    }
  }

  /** Completes on the event loop. A refusal or a timeout is an {@link ApiException}. */
  CompletableFuture<StateResult> sendOperation(String worker, StateOperation operation) {
    long requestId = environment.random().nextLong();
    var timer =
        new StallTimer(
            environment.transport(), worker, TIMEOUT_NS, environment.clock().getMonotonicNs());
    Call call = new Call(worker, operation, timer, new CompletableFuture<>());
    calls.put(requestId, call);
    sendAttempt(requestId, false);
    return call.result();
  }

  private void sendAttempt(long requestId, boolean wasSent) {
    Call call = calls.get(requestId);
    if (call == null) {
      return;
    }
    if (call.timer().checkExpiry(environment.clock().getMonotonicNs())) {
      calls.remove(requestId);
      String message =
          "%s did not answer within %d ms".formatted(call.worker(), TIMEOUT_NS / 1_000_000);
      call.result()
          .completeExceptionally(
              new ApiException(ApiException.Code.UNAVAILABLE, message, environment.nodeName()));
      return;
    }
    Transport transport = environment.transport();
    boolean isSendDue =
        !transfersPart(call.operation())
            || (!wasSent && transport.isWritable(call.worker(), Transport.TrafficClass.BULK));
    if (isSendDue) {
      transport.send(
          call.worker(),
          Transport.TrafficClass.BULK,
          new WorkerCommand.StateRequest(requestId, call.operation()));
    }
    environment
        .scheduler()
        .schedule(RETRY_INTERVAL_NS, () -> sendAttempt(requestId, wasSent || isSendDue));
  }

  private static boolean transfersPart(StateOperation operation) {
    return operation instanceof StateOperation.ReadExport
        || operation instanceof StateOperation.ReadSnapshot
        || operation instanceof StateOperation.WriteImport;
  }
}
