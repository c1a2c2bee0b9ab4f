package io.bumpless.worker.rehearsal;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Rehearsal;
import io.bumpless.engine.State;
import io.bumpless.engine.loader.support.HeapGuard;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link RehearsalTask}. The event loop only captures the state; the compute executor
 * gathers the inputs, and steps forks of that state.
 */
final class ReplicaRehearsal {
  /**
   * Where the inputs come from.
   *
   * @param live null if the task reads no live input
   */
  record Sources(
      Map<Integer, RehearsalExchange.Slot> slotsByInput,
      @Nullable RecentInputs live,
      InputLevel inputLevel) {}

  /**
   * What an unchanged component is stepped on. Each level is needed only if it rejects an input at
   * the previous one.
   */
  enum InputLevel {
    /** The rehearsed inputs. */
    CHANGED,
    /** Also what the producers compute without the change. */
    CONTROL,
    /** Also the inputs that it has recently read in operation. */
    RUNNING
  }

  /** For shorter steps, a preview would cost more than its consumers gain. */
  private static final long MIN_PREVIEWED_WCET_US = 100;

  private final RehearsalTask task;
  private final Sources sources;
  private final long firstTick;
  private final ComponentDefinition definition;
  private final List<String> heldInputs;
  private final Map<String, HeldValue> heldValues;
  private final @Nullable Rehearsal rehearsal;

  /** {@code replica} must be between ticks, and {@link #isReady}. */
  ReplicaRehearsal(RehearsalTask task, Replica replica, long firstTick, Sources sources) {
    this.task = task;
    this.sources = sources;
    this.firstTick = firstTick;
    ReplicaRevision revision = replica.getRevisions().getByEpoch(task.revisionEpoch());
    definition = requireNonNull(revision.getDefinition());
    heldInputs = revision.getHeldInputs();
    State state = replica.getState();
    heldValues = state == null ? Map.of() : state.getHeldValues();

    if (task.isConsumerCheck() && !canStep(replica, revision)) {
      // A consumer's own defect must not block a change of its producer.
      rehearsal = null;
      return;
    }
    ReplicaRevision current = requireNonNull(replica.getRevisions().getCurrent());
    // The code of a revision that a resolution has failed is never run again.
    boolean isComparable =
        task.kind() == RehearsalTask.Kind.EDITED
            && replica.getNextTick() != Replica.UNKNOWN_TICK
            && current.getForcedFailureTick() == Long.MAX_VALUE;
    Instance candidate = requireNonNull(revision.getInstance());
    rehearsal =
        new Rehearsal(
            task.kind() == RehearsalTask.Kind.EDITED ? candidate::createSibling : () -> candidate,
            isComparable ? current.getInstance() : null,
            replica.getState());
  }

  /** Returns true if {@code replica} is far enough to run {@code task}, or to skip it. */
  static boolean isReady(RehearsalTask task, Replica replica) {
    ReplicaRevision revision = replica.getRevisions().getByEpoch(task.revisionEpoch());
    ReplicaRevision current = replica.getRevisions().getCurrent();
    return switch (task.kind()) {
      case EDITED, INTERMEDIATE -> RevisionTracker.isPrepared(replica, revision);
      // One that cannot load, or has yet to reach an earlier change, is skipped.
      case DOWNSTREAM ->
          RevisionTracker.isPrepared(replica, revision)
              || revision.getFailure() != null
              || (current != null
                  && current.getEpoch()
                      < replica.getRevisions().getByEpoch(task.epoch() - 1).getEpoch());
      case DELAYED ->
          isCheckable(task, replica) && (revision.equals(current) || canStep(replica, revision));
    };
  }

  /** Returns true if {@code replica} runs the revision of a delayed check, or is about to. */
  static boolean isCheckable(RehearsalTask task, Replica replica) {
    ReplicaRevision revision = replica.getRevisions().getByEpoch(task.revisionEpoch());
    ReplicaRevision current = replica.getRevisions().getCurrent();
    return replica.getReplicaState() == ReplicaState.LIVE
        && replica.getNextTick() != Replica.UNKNOWN_TICK
        && current != null
        && (revision.equals(current)
            || (current.getEpoch() < revision.getEpoch() && revision.getFailure() == null));
  }

  long getWcetUs() {
    return definition.wcetUs();
  }

  boolean hasControl() {
    return sources.inputLevel() != InputLevel.CHANGED;
  }

  RehearsalTask getTask() {
    return task;
  }

  /**
   * Returns the outputs ahead of {@link #run}, or null. The checks of a version repeat each step up
   * to five times, and its consumers need not wait for that.
   */
  @Nullable List<Value> previewOutputs() {
    Rehearsal opened = rehearsal;
    if (opened == null
        || task.isConsumerCheck()
        || hasControl()
        || definition.rate().hasLongPeriod()
        || definition.wcetUs() < MIN_PREVIEWED_WCET_US) {
      return null;
    }
    List<Rehearsal.TickInputs> ticks =
        createTicks(task.inputIds(), WorkerPeerMessage.RehearsedOutputs::payloads);
    return HeapGuard.callGuarded(() -> Optional.ofNullable(opened.previewOutputs(ticks)))
        .orElse(null);
  }

  /** Runs on the compute executor, after the rehearsals of the producers. */
  Rehearsal.Result run(LongSupplier threadCpuNs) {
    Rehearsal opened = rehearsal;
    if (opened == null) {
      return Rehearsal.Result.createEmpty(null);
    }
    List<Rehearsal.TickInputs> ticks =
        createTicks(task.inputIds(), WorkerPeerMessage.RehearsedOutputs::payloads);
    if (task.kind() == RehearsalTask.Kind.EDITED) {
      return HeapGuard.callGuarded(() -> opened.run(ticks, threadCpuNs));
    }
    boolean isDownstream = task.isConsumerCheck();
    if (sources.inputLevel() == InputLevel.CHANGED) {
      if (isDownstream && lacksRehearsedInput()) {
        opened.close();
        return Rehearsal.Result.INCONCLUSIVE;
      }
      return HeapGuard.callGuarded(() -> opened.screenConsumer(ticks, isDownstream, threadCpuNs));
    }
    return HeapGuard.callGuarded(
        () ->
            opened.runConsumer(
                ticks,
                sources.inputLevel() == InputLevel.RUNNING
                    ? createTicks(task.runningInputIds(), null)
                    : null,
                createTicks(task.inputIds(), WorkerPeerMessage.RehearsedOutputs::controlPayloads),
                isDownstream,
                threadCpuNs));
  }

  /** Releases the state without a run. */
  void close() {
    if (rehearsal != null) {
      rehearsal.close();
    }
  }

  /** A producer that has rejected its only screened input may still accept later ones. */
  private boolean lacksRehearsedInput() {
    return sources.slotsByInput().values().stream()
        .anyMatch(slot -> requireNonNull(slot.outputs).payloads().isEmpty());
  }

  private static boolean canStep(Replica replica, ReplicaRevision revision) {
    return RevisionTracker.isPrepared(replica, revision)
        && revision.getForcedFailureTick() == Long.MAX_VALUE
        && requireNonNull(revision.getInstance()).canRunOn(requireNonNull(replica.getState()));
  }

  /** Without a {@code selector} of rehearsed payloads, all inputs have their live values. */
  private List<Rehearsal.TickInputs> createTicks(
      List<Integer> inputIds,
      @Nullable Function<WorkerPeerMessage.RehearsedOutputs, List<byte[]>> selector) {
    List<Rehearsal.TickInputs> ticks = new ArrayList<>();
    for (int tickIndex = 0; tickIndex < Rehearsal.countSteps(definition); tickIndex++) {
      ticks.add(new Rehearsal.TickInputs(firstTick + tickIndex, new Value[inputIds.size()]));
    }
    for (int inputIndex = 0; inputIndex < inputIds.size(); inputIndex++) {
      RehearsalExchange.Slot slot = sources.slotsByInput().get(inputIds.get(inputIndex));
      String heldName = findHeldName(inputIndex);
      if (heldName != null) {
        setHeldInput(
            ticks,
            inputIndex,
            slot == null || selector == null
                ? heldValues.get(heldName)
                : holdNewest(selector.apply(requireNonNull(slot.outputs))));
        continue;
      }
      List<byte[]> payloads =
          slot == null || selector == null
              ? requireNonNull(sources.live()).getPayloads(inputIds.get(inputIndex))
              : selector.apply(requireNonNull(slot.outputs));
      for (int tickIndex = 0; tickIndex < ticks.size(); tickIndex++) {
        Value value = new Value();
        if (tickIndex < payloads.size()) {
          byte[] payload = payloads.get(tickIndex);
          value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
        }
        ticks.get(tickIndex).inputs()[inputIndex] = value;
      }
    }
    return ticks;
  }

  private @Nullable String findHeldName(int inputIndex) {
    int delayedIndex = inputIndex - definition.inputs().size();
    String name = delayedIndex < 0 ? null : definition.delayedInputs().get(delayedIndex);
    return name != null && heldInputs.contains(name) ? name : null;
  }

  private @Nullable HeldValue holdNewest(List<byte[]> payloads) {
    return payloads.isEmpty() ? null : new HeldValue(firstTick - 1, payloads.getLast());
  }

  private static void setHeldInput(
      List<Rehearsal.TickInputs> ticks, int inputIndex, @Nullable HeldValue held) {
    Value value = new Value();
    if (held != null) {
      held.exposeAs(value);
    }
    ticks.forEach(tick -> tick.inputs()[inputIndex] = value);
  }
}
