package io.bumpless.worker.rehearsal;

import io.bumpless.engine.Rehearsal;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.WorkerPeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Rehearsals that run as one task of the compute executor, each after its producers. So a chain of
 * components needs no turn of the event loop between its members.
 */
final class RehearsalBatch {
  /** Bounds the event loop's work for a batch, and the states that are captured at once. */
  private static final int MAX_SIZE = 64;

  /** Bounds the declared time of one step each, so that other workers get the outputs early. */
  private static final long MAX_WCET_US = 2_000;

  private record Entry(ReplicaRehearsal rehearsal, RehearsalExchange.@Nullable Slot outputSlot) {}

  private record Verdict(RehearsalTask task, Rehearsal.Result result) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<ReplicaRehearsal> previewed = new ArrayList<>();
  private long wcetUs;

  /** {@code outputSlot} is null if the outputs are not shared, or already known. */
  void addRehearsal(ReplicaRehearsal rehearsal, RehearsalExchange.@Nullable Slot outputSlot) {
    entries.add(new Entry(rehearsal, outputSlot));
    wcetUs += rehearsal.getWcetUs();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return entries.size() >= MAX_SIZE || wcetUs >= MAX_WCET_US;
  }

  /**
   * Runs on the compute executor. A failure sets {@code isAborted}, after which no rehearsal of the
   * epoch runs, because its inputs may be missing.
   */
  void run(AtomicBoolean isAborted, LongSupplier threadCpuNs) {
    for (Entry entry : entries) {
      ReplicaRehearsal rehearsal = entry.rehearsal();
      RehearsalExchange.Slot slot = entry.outputSlot();
      if (isAborted.get()) {
        rehearsal.close();
        continue;
      }
      List<Value> preview = slot == null ? null : rehearsal.previewOutputs();
      if (slot != null && preview != null) {
        slot.outputs = createOutputs(rehearsal, preview, List.of());
        previewed.add(rehearsal);
        continue;
      }
      Rehearsal.Result result = rehearsal.run(threadCpuNs);
      verdicts.add(new Verdict(rehearsal.getTask(), result));
      if (result.failure() != null) {
        isAborted.set(true);
      } else if (slot != null) {
        slot.outputs =
            createOutputs(
                rehearsal,
                result.outputs(),
                rehearsal.hasControl() ? result.controlOutputs() : List.of());
      }
    }
  }

  /** Returns a batch of the rehearsals of which this one has only previewed the outputs. */
  RehearsalBatch createRemainder() {
    RehearsalBatch remainder = new RehearsalBatch();
    previewed.forEach(rehearsal -> remainder.addRehearsal(rehearsal, null));
    return remainder;
  }

  /** Passes each task that has run to {@code action}, with its result. */
  void forEachResult(BiConsumer<RehearsalTask, Rehearsal.Result> action) {
    verdicts.forEach(verdict -> action.accept(verdict.task(), verdict.result()));
  }

  /** Returns the components whose slots this batch fills. */
  List<Integer> listSharedStreamIds() {
    return entries.stream()
        .filter(entry -> entry.outputSlot() != null)
        .map(entry -> entry.rehearsal().getTask().streamId())
        .toList();
  }

  private static WorkerPeerMessage.RehearsedOutputs createOutputs(
      ReplicaRehearsal rehearsal, List<Value> outputs, List<Value> controlOutputs) {
    return new WorkerPeerMessage.RehearsedOutputs(
        rehearsal.getTask().streamId(), copyPayloads(outputs), copyPayloads(controlOutputs));
  }

  private static List<byte[]> copyPayloads(List<Value> outputs) {
    List<byte[]> payloads = new ArrayList<>(outputs.size());
    for (Value output : outputs) {
      if (output.kind() == ValueKind.PRESENT) {
        payloads.add(output.copyPayload());
      }
    }
    return payloads;
  }
}
