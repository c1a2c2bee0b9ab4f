package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.HeldInputs;
import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StepPrefetcher;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Provenance;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.runtime.Clock;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBufferPool;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.worker.replica.HistoryLog;
import io.bumpless.worker.replica.PendingOutputs;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.scheduling.JobScheduler;
import io.bumpless.worker.statistics.FragmentStatistics;
import io.bumpless.worker.statistics.ReplicaStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fragment compiled to arrays: its steps in a fixed order, each of which reads its inputs from
 * slots of the input frames or of the output frame, and writes the next slot of the output frame.
 *
 * <p>With thousands of replicas, every object has left the cache by the next tick. So a step reads
 * only these arrays, its instance and its state (journal/worker-cycle-cost.md).
 */
final class Program implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Program.class);

  private final Clock clock;
  private final FrameBufferPool bufferPool;
  private final Wiring wiring;
  private final FrameBuilder outputs = new FrameBuilder();

  /** The input frames, and then the output frame. */
  private final Frame[] frames;

  private final HistoryLog history;
  private final FragmentStatistics statistics;

  // By step.
  private final Instance[] instances;
  private final State[] states;
  private final long[] identities;
  private final long[] wcetsNs;
  private final long[] forcedFailureTicks;

  /** Null for a step that has no values to hold or to drop. */
  private final @Nullable HeldInputs[] heldInputs;

  /** The steps whose states have pending outputs, or will. */
  private final int[] pendingOutputSteps;

  /** Preemption is normal for a slow step, so only its CPU time says whether it has overrun. */
  private final boolean hasLongPeriod;

  private int nextStep;
  private long sliceEndNs;
  private boolean isSingleTick;
  private boolean hasComputed;
  private boolean hasOverrun;
  private boolean hasCrashed;

  /**
   * Takes over the histories and statistics of the replicas from {@code firstTick} on. Each of
   * {@code revisions} must own its replica's state.
   */
  Program(
      Clock clock,
      FrameBufferPool bufferPool,
      List<ReplicaRevision> revisions,
      FragmentInputs inputs,
      long firstTick) {
    this.clock = clock;
    this.bufferPool = bufferPool;
    wiring = inputs.wiring;
    frames = Arrays.copyOf(inputs.frames, inputs.frames.length + 1);
    frames[inputs.frames.length] = outputs.getFrame();
    int stepCount = revisions.size();
    history = new HistoryLog(stepCount, wiring::getInputCount, firstTick);
    statistics = new FragmentStatistics(stepCount);
    instances = new Instance[stepCount];
    states = new State[stepCount];
    identities = new long[stepCount];
    wcetsNs = new long[stepCount];
    forcedFailureTicks = new long[stepCount];
    heldInputs = new HeldInputs[stepCount];
    hasLongPeriod = requireNonNull(revisions.getFirst().getDefinition()).rate().hasLongPeriod();
    for (int step = 0; step < stepCount; step++) {
      ReplicaRevision revision = revisions.get(step);
      Replica replica = revision.getReplica();
      instances[step] = requireNonNull(revision.getInstance());
      states[step] = requireNonNull(replica.getState());
      identities[step] = revision.getIdentity();
      wcetsNs[step] = 1000 * instances[step].getDefinition().wcetUs();
      forcedFailureTicks[step] = revision.getForcedFailureTick();
      if (!revision.getHeldInputs().isEmpty() || !states[step].getHeldValues().isEmpty()) {
        heldInputs[step] = createHeldInputs(revision);
      }
      replica.getHistory().continueIn(history, step);
      statistics.addReplica(step, replica.getStatistics(), instances[step], revision.getEpoch());
    }
    pendingOutputSteps =
        IntStream.range(0, stepCount)
            .filter(step -> hasLongPeriod || !states[step].getPendingOutputs().isEmpty())
            .toArray();
  }

  /**
   * Starts on the ticks from {@code tick} until before {@code endTick}. In more than one, no
   * component may step.
   */
  void start(long tick, long endTick, long epoch) {
    bufferPool.lendBuffer(outputs);
    outputs.startFrame(tick, endTick, epoch, instances.length);
    nextStep = 0;
    isSingleTick = endTick == tick + 1;
    hasComputed = false;
    hasOverrun = false;
  }

  /**
   * Returns false if one of the same {@code revisions} has got another instance or a failure since.
   */
  boolean isCompiledFrom(List<ReplicaRevision> revisions) {
    for (int step = 0; step < instances.length; step++) {
      ReplicaRevision revision = revisions.get(step);
      if (revision.getInstance() != instances[step]
          || revision.getForcedFailureTick() != forcedFailureTicks[step]) {
        return false;
      }
    }
    return true;
  }

  void setSliceEndNs(long endNs) {
    sliceEndNs = endNs;
  }

  @Override
  public void run() {
    StepBuffers buffers = StepBuffers.getCurrent(wiring.getMaxInputCount());
    long tick = outputs.getFrame().getTick();
    long nowNs = clock.getMonotonicNs();
    try {
      do {
        if (nextStep % StepPrefetcher.STEP_COUNT == 0 && isSingleTick) {
          buffers.prefetchSum = StepPrefetcher.prefetchSteps(instances, states, nextStep);
          nowNs = clock.getMonotonicNs();
        }
        nowNs = runTimedStep(nextStep, tick, buffers, nowNs);
      } while (++nextStep < instances.length && wcetsNs[nextStep] <= sliceEndNs - nowNs);
    } catch (VirtualMachineError e) {
      // Whether this happens depends on the machine, so it is not a failed step.
      LOGGER.error(
          "This machine could not run the step of {} at tick={}: {}",
          instances[nextStep].getDefinition().name(),
          tick,
          e.toString());
      hasCrashed = true;
    }
  }

  /** Returns the outputs of the steps so far, one slot for each. */
  Frame getOutputs() {
    return outputs.getFrame();
  }

  /** Frees the outputs of the tick. It runs on the event loop. */
  void releaseOutputs() {
    bufferPool.reclaimBuffer(outputs);
  }

  int getCompletedStepCount() {
    return nextStep;
  }

  long getNextStepNs() {
    return wcetsNs[nextStep];
  }

  boolean isComplete() {
    return nextStep == instances.length || hasCrashed;
  }

  boolean hasOverrun() {
    return hasOverrun;
  }

  boolean hasComputed() {
    return hasComputed;
  }

  boolean hasCrashed() {
    return hasCrashed;
  }

  /** Adds the complete tick to the histories, states and statistics. It runs on the event loop. */
  void recordTick() {
    history.finishTick();
    for (int step : pendingOutputSteps) {
      PendingOutputs.recordFrame(
          states[step], instances[step].getDefinition().rate(), outputs.getFrame(), step);
    }
    statistics.recordTick(outputs.getFrame().getTick());
  }

  /** Returns the time at the end. */
  private long runTimedStep(int step, long tick, StepBuffers buffers, long startNs) {
    boolean isCpuTimed =
        hasLongPeriod
            ? instances[step].getDefinition().rate().isReleaseTick(tick)
            : statistics.needsCpuTime(step);
    long startCpuNs = isCpuTimed ? clock.getThreadCpuNs() : 0;
    runStep(step, tick, buffers);
    long cpuNs = isCpuTimed ? clock.getThreadCpuNs() - startCpuNs : ReplicaStatistics.NOT_MEASURED;
    long endNs = clock.getMonotonicNs();
    ValueKind kind = tick < forcedFailureTicks[step] ? buffers.output.kind() : ValueKind.ABSENT;
    long durationNs = hasLongPeriod ? cpuNs : endNs - startNs;
    statistics.addStep(step, kind, durationNs, cpuNs, instances[step].getAlarm() != null);
    // A conversion can take far longer than its step, and must leave the event loop with it.
    if (states[step].migrateWrites()) {
      endNs = clock.getMonotonicNs();
    }
    hasOverrun |=
        (hasLongPeriod ? cpuNs : endNs - startNs) > JobScheduler.getOverrunNs(wcetsNs[step]);
    return endNs;
  }

  private void runStep(int step, long tick, StepBuffers buffers) {
    Value[] inputs = buffers.inputs;
    Value output = buffers.output;
    long provenance = identities[step];
    long inputsHash = 0;
    boolean extendsHistory = false;
    int firstInput = wiring.getFirstInput(step);
    int inputCount = wiring.getInputCount(step);
    for (int index = 0; index < inputCount; index++) {
      Frame frame = frames[wiring.getFrameIndex(firstInput + index)];
      int slot = wiring.getSlot(firstInput + index);
      frame.readValue(slot, inputs[index]);
      provenance = Provenance.addInput(provenance, frame.getProvenance(slot));
      long inputHash = frame.getHistoryHash(slot);
      buffers.inputHashes[index] = (int) inputHash;
      inputsHash = chainHash(inputsHash, inputHash);
      extendsHistory =
          extendsHistory || inputs[index].kind() == ValueKind.PRESENT || frame.extendsHistory(slot);
    }
    Instance instance = instances[step];
    State state = states[step];
    HeldInputs held = heldInputs[step];
    if (held != null) {
      held.updateInputs(state, tick, inputs);
    }
    if (tick >= forcedFailureTicks[step] && isStepDue(instance.getDefinition(), tick, inputs)) {
      output.setMarker(ValueKind.FAILED);
    } else {
      instance.step(buffers.context, state, tick, inputs, output);
    }
    if (output.kind() == ValueKind.PRESENT) {
      hasComputed = true;
      clock.chargeCpu(wcetsNs[step]);
    }
    long previousHash = state.getHistoryHash();
    // Replicas divide the other ticks into ranges differently, so those must not count.
    if (extendsHistory || output.kind() == ValueKind.PRESENT) {
      state.setHistoryHash(
          chainHash(chainHash(previousHash + tick, inputsHash), hashValue(output, buffers.crc)));
      history.addStep(step, tick, state.getHistoryHash(), buffers.inputHashes);
    }
    outputs.addValue(output, previousHash, state.getHistoryHash(), provenance);
  }

  private static HeldInputs createHeldInputs(ReplicaRevision revision) {
    HeldInputs held =
        new HeldInputs(
            requireNonNull(revision.getInstance()).getDefinition(),
            Set.copyOf(revision.getHeldInputs()));
    held.setInitialValues(
        revision.getReplica().getRevisions().getActivationTick(revision),
        revision.getInitialValues().valuesBySignal());
    return held;
  }

  private static boolean isStepDue(ComponentDefinition definition, long tick, Value[] inputs) {
    return definition.rate().isReleaseTick(tick)
        && (definition.stepWhenAbsent()
            || Arrays.stream(inputs, 0, definition.inputs().size())
                .anyMatch(input -> input.kind() == ValueKind.PRESENT));
  }

  private static long hashValue(Value value, CRC32C crc) {
    crc.reset();
    crc.update(value.array(), value.offset(), value.length());
    return crc.getValue() << Integer.SIZE | (long) value.length() << 2 | value.kind().ordinal();
  }

  /** It is a bijection of each argument, so equal steps never join two different histories. */
  private static long chainHash(long hash, long next) {
    long mixed = (hash ^ next) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> Integer.SIZE;
  }
}
