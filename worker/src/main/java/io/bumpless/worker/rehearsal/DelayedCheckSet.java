package io.bumpless.worker.rehearsal;

import io.bumpless.protocol.WorkerAssignment.DelayedCheck;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link DelayedCheck}s of one region. Only other checks wait for their outputs, and no
 * rehearsal, since delayed inputs may form loops.
 */
public final class DelayedCheckSet {
  private static final class Run {
    @Nullable RecentInputs liveInputs;
    @Nullable ReplicaRehearsal rehearsal;
    boolean isSkipped;

    boolean isPending() {
      return rehearsal == null
          ? !isSkipped
          : rehearsal.getReport() == null && rehearsal.getFailure() == null;
    }
  }

  private final ReplicaServices services;
  private final RehearsalExchange exchange;
  private final Runnable onProgress;
  private Map<DelayedCheck, Run> runs = new LinkedHashMap<>();

  /** {@code onProgress} must cause another call of {@link #advance}. */
  public DelayedCheckSet(
      ReplicaServices services, RehearsalExchange exchange, Runnable onProgress) {
    this.services = services;
    this.exchange = exchange;
    this.onProgress = onProgress;
  }

  public void applyPlan(List<DelayedCheck> checks) {
    Map<DelayedCheck, Run> unplanned = runs;
    runs = new LinkedHashMap<>();
    for (DelayedCheck check : checks) {
      Run known = unplanned.remove(check);
      runs.put(check, known == null ? new Run() : known);
    }
    for (Run run : unplanned.values()) {
      if (run.rehearsal != null) {
        run.rehearsal.cancel();
      }
    }
  }

  /** Starts the checks that can start. The region's {@code replicas} must be between ticks. */
  public void advance(Map<Integer, Replica> replicas) {
    runs.forEach(
        (check, run) -> {
          Replica replica = replicas.get(check.streamId());
          run.isSkipped = replica == null || !isRunning(replica);
          if (replica != null && !run.isSkipped && run.rehearsal == null) {
            startIfInputsExist(check, run, replica);
          }
        });
  }

  public Set<Long> findPendingEpochs() {
    Set<Long> epochs = new TreeSet<>();
    runs.forEach(
        (check, run) -> {
          if (run.isPending()) {
            epochs.add(check.epoch());
          }
        });
    return epochs;
  }

  public List<WorkerReport.Failure> listFailures() {
    List<WorkerReport.Failure> failures = new ArrayList<>();
    runs.forEach(
        (check, run) -> {
          String reason = run.rehearsal == null ? null : run.rehearsal.getFailure();
          if (reason != null) {
            failures.add(new WorkerReport.Failure(check.epoch(), check.streamId(), reason));
          }
        });
    return failures;
  }

  private static boolean isRunning(Replica replica) {
    return replica.getReplicaState() == ReplicaState.LIVE
        && replica.getNextTick() != Replica.UNKNOWN_TICK
        && replica.getCurrentRevision() == replica.getNewestRevision();
  }

  private void startIfInputsExist(DelayedCheck check, Run run, Replica replica) {
    Map<Integer, WorkerPeerMessage.RehearsalOutputs> outputsByInput = new HashMap<>();
    check
        .producerIdsByInput()
        .forEach(
            (inputId, producerId) ->
                outputsByInput.computeIfAbsent(
                    inputId, _ -> exchange.findOutputs(check.epoch(), producerId, onProgress)));
    List<Integer> inputIds = replica.getNewestRevision().getInputStreamIds();
    RecentInputs live = run.liveInputs;
    if (live == null) {
      live = new RecentInputs(services, new TreeSet<>(inputIds), replica.getNextTick(), onProgress);
      run.liveInputs = live;
    }
    if (outputsByInput.size() < check.producerIdsByInput().size() || !live.isComplete()) {
      return;
    }
    List<List<byte[]>> livePayloads = inputIds.stream().map(live::getPayloads).toList();
    List<List<byte[]>> payloads = new ArrayList<>(livePayloads);
    List<List<byte[]>> controlPayloads = new ArrayList<>(livePayloads);
    for (int index = 0; index < inputIds.size(); index++) {
      WorkerPeerMessage.RehearsalOutputs outputs = outputsByInput.get(inputIds.get(index));
      if (outputs != null) {
        payloads.set(index, outputs.payloads());
        controlPayloads.set(index, outputs.controlPayloads());
      }
    }
    run.liveInputs = null;
    run.rehearsal =
        new ReplicaRehearsal(
            services.environment(),
            replica,
            replica.getNextTick(),
            payloads,
            new ReplicaRehearsal.Baseline(livePayloads, controlPayloads, /* isDownstream= */ true),
            (outputs, controlOutputs) -> {
              if (check.sharesOutputs()) {
                exchange.addOutputs(
                    new WorkerPeerMessage.RehearsalOutputs(
                        check.epoch(), check.streamId(), outputs, controlOutputs));
              }
            });
  }
}
