package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Rehearsal;
import io.bumpless.engine.loader.HeapGuard;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rehearses a replica's newest revision on forks of its state, off the event loop. */
public final class ReplicaRehearsal {
  private final Rehearsal rehearsal;
  private WorkerReport.@Nullable Rehearsal report;
  private @Nullable String failure;
  private boolean isCancelled;

  /**
   * Starts at once, so the replica must be between ticks. {@code onOutputs} gets the present
   * outputs if it passes.
   */
  ReplicaRehearsal(
      Environment environment,
      Replica replica,
      long firstTick,
      List<List<byte[]>> payloadsByInput,
      Consumer<List<byte[]>> onOutputs) {
    ReplicaRevision current = requireNonNull(replica.getCurrentRevision());
    // The code of a revision that a resolution has failed is never run again.
    boolean isComparable =
        replica.getNextTick() != Replica.UNKNOWN_TICK
            && current.getForcedFailureTick() == Long.MAX_VALUE;
    Instance candidate = requireNonNull(replica.getNewestRevision().getInstance());
    rehearsal =
        new Rehearsal(
            candidate::createSibling,
            isComparable ? current.getInstance() : null,
            replica.getState());
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.COMPUTE,
            () ->
                HeapGuard.callGuarded(
                    () ->
                        rehearsal.run(
                            createTicks(firstTick, payloadsByInput),
                            environment.clock()::getThreadCpuNs)),
            result -> handleResult(replica, result, onOutputs));
  }

  /** Returns null until the rehearsal has passed. */
  public WorkerReport.@Nullable Rehearsal getReport() {
    return report;
  }

  public @Nullable String getFailure() {
    return failure;
  }

  void cancel() {
    isCancelled = true;
    rehearsal.close();
  }

  private static List<Rehearsal.TickInputs> createTicks(
      long firstTick, List<List<byte[]>> payloadsByInput) {
    List<Rehearsal.TickInputs> ticks = new ArrayList<>();
    for (int tickIndex = 0; tickIndex < Rehearsal.MIN_STEP_COUNT; tickIndex++) {
      Value[] inputs = new Value[payloadsByInput.size()];
      for (int inputIndex = 0; inputIndex < inputs.length; inputIndex++) {
        List<byte[]> payloads = payloadsByInput.get(inputIndex);
        inputs[inputIndex] = new Value();
        if (tickIndex < payloads.size()) {
          byte[] payload = payloads.get(tickIndex);
          inputs[inputIndex].wrap(ValueKind.PRESENT, payload, 0, payload.length);
        }
      }
      ticks.add(new Rehearsal.TickInputs(firstTick + tickIndex, inputs));
    }
    return ticks;
  }

  private void handleResult(
      Replica replica, Rehearsal.Result result, Consumer<List<byte[]>> onOutputs) {
    if (isCancelled) {
      return;
    }
    failure = result.failure();
    if (failure == null) {
      report =
          new WorkerReport.Rehearsal(
              replica.getStreamId(),
              result.stepCount(),
              result.differingStepCount(),
              result.stepTimeNs(),
              result.digest());
      onOutputs.accept(
          result.outputs().stream()
              .filter(output -> output.kind() == ValueKind.PRESENT)
              .map(Value::copyPayload)
              .toList());
    }
    replica.reportChange();
  }
}
