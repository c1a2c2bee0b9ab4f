package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Rehearsal;
import io.bumpless.engine.loader.support.HeapGuard;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Rehearses a replica's newest revision on forks of its state, off the event loop. */
public final class ReplicaRehearsal {
  /**
   * The inputs of an unchanged component from its running producers, live and rehearsed, and its
   * position in the change.
   */
  record Baseline(
      List<List<byte[]>> payloadsByInput,
      List<List<byte[]>> controlPayloadsByInput,
      boolean isDownstream) {}

  private final @Nullable Rehearsal rehearsal;
  private WorkerReport.@Nullable Rehearsal report;
  private @Nullable String failure;
  private boolean isCancelled;

  /**
   * Starts at once, so the replica must be between ticks. {@code onOutputs} gets the present
   * outputs and control outputs if it passes.
   */
  ReplicaRehearsal(
      Environment environment,
      Replica replica,
      long firstTick,
      List<List<byte[]>> payloadsByInput,
      @Nullable Baseline baseline,
      BiConsumer<List<byte[]>, List<byte[]>> onOutputs) {
    if (baseline != null && baseline.isDownstream() && !canStep(replica)) {
      // A consumer's own defect must not block a change of its producer.
      rehearsal = null;
      environment
          .scheduler()
          .schedule(0, () -> handleResult(replica, Rehearsal.Result.createEmpty(null), onOutputs));
      return;
    }
    ReplicaRevision current = requireNonNull(replica.getCurrentRevision());
    // The code of a revision that a resolution has failed is never run again.
    boolean isComparable =
        replica.getNextTick() != Replica.UNKNOWN_TICK
            && current.getForcedFailureTick() == Long.MAX_VALUE;
    Instance candidate = requireNonNull(replica.getNewestRevision().getInstance());
    Rehearsal opened =
        new Rehearsal(
            candidate::createSibling,
            isComparable ? current.getInstance() : null,
            replica.getState());
    rehearsal = opened;
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.COMPUTE,
            () ->
                HeapGuard.callGuarded(
                    () ->
                        baseline == null
                            ? opened.run(
                                createTicks(firstTick, payloadsByInput),
                                environment.clock()::getThreadCpuNs)
                            : opened.runConsumer(
                                createTicks(firstTick, payloadsByInput),
                                createTicks(firstTick, baseline.payloadsByInput()),
                                createTicks(firstTick, baseline.controlPayloadsByInput()),
                                baseline.isDownstream(),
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
    if (rehearsal != null) {
      rehearsal.close();
    }
  }

  private static boolean canStep(Replica replica) {
    ReplicaRevision newest = replica.getNewestRevision();
    return replica.isNewestRevisionPrepared()
        && newest.getForcedFailureTick() == Long.MAX_VALUE
        && requireNonNull(newest.getInstance()).canRunOn(requireNonNull(replica.getState()));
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
      Replica replica, Rehearsal.Result result, BiConsumer<List<byte[]>, List<byte[]>> onOutputs) {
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
      onOutputs.accept(copyPayloads(result.outputs()), copyPayloads(result.controlOutputs()));
    }
    replica.reportChange();
  }

  private static List<byte[]> copyPayloads(List<Value> outputs) {
    return outputs.stream()
        .filter(output -> output.kind() == ValueKind.PRESENT)
        .map(Value::copyPayload)
        .toList();
  }
}
