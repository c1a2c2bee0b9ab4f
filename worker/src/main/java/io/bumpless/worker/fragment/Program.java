package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.binding.StepContext;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Provenance;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.runtime.Clock;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.StepHistory;
import io.bumpless.worker.scheduling.JobScheduler;
import io.bumpless.worker.statistics.ReplicaStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fragment compiled to arrays: its steps in a fixed order, each of which reads its inputs from
 * slots of the input frames or of the output frame, and writes the next slot of the output frame.
 */
final class Program implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Program.class);
  private static final int PREFETCH_STEP_COUNT = 32;

  /** Input {@code i} is in slot {@code slots[i]} of {@code frames[i]}. */
  private record Step(
      long revisionEpoch,
      @Nullable ReplicaStatistics statistics,
      Instance instance,
      State state,
      Frame[] frames,
      int[] slots,
      long identity,
      long wcetNs,
      long forcedFailureTick,
      StepHistory history) {}

  /**
   * What a step uses only while it runs. The programs of one thread share it, so that it stays in
   * the cache.
   */
  private static final class Buffers {
    final StepContext context = new StepContext();
    final Value output = new Value();
    final CRC32C crc = new CRC32C();
    private Value[] inputs = {};

    @SuppressWarnings("UnusedVariable") // The store keeps the JIT compiler from removing the reads.
    long prefetchSum;

    Value[] getInputs(int minCount) {
      if (inputs.length < minCount) {
        inputs = Stream.generate(Value::new).limit(minCount).toArray(Value[]::new);
      }
      return inputs;
    }
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final Clock clock;
  private final Step[] steps;
  private final long[] durationsNs;
  private final long[] cpuTimesNs;
  private final boolean[] needsCpuTime;
  private final FrameBuilder outputs = new FrameBuilder();

  private int nextStepIndex;
  private long sliceEndNs;

  private boolean isSingleTick;
  private boolean hasComputed;
  private boolean hasOverrun;
  private boolean hasCrashed;

  /**
   * Each revision must own its replica's state. {@code inputFrames} are views of the subscriptions
   * of {@code inputSet}.
   */
  Program(
      Clock clock, List<ReplicaRevision> revisions, SubscriptionSet inputSet, Frame[] inputFrames) {
    this.clock = clock;
    steps = new Step[revisions.size()];
    durationsNs = new long[steps.length];
    cpuTimesNs = new long[steps.length];
    needsCpuTime = new boolean[steps.length];
    Int2IntHashMap slotsByStream = new Int2IntHashMap(-1);
    for (int index = 0; index < steps.length; index++) {
      ReplicaRevision revision = revisions.get(index);
      List<Integer> inputIds = revision.getInputStreamIds();
      Frame[] frames = new Frame[inputIds.size()];
      int[] slots = new int[inputIds.size()];
      for (int input = 0; input < slots.length; input++) {
        int streamId = inputIds.get(input);
        boolean isInternal = slotsByStream.containsKey(streamId);
        frames[input] =
            isInternal
                ? outputs.getFrame()
                : inputFrames[inputSet.locateStream(streamId).subscriptionIndex()];
        slots[input] =
            isInternal ? slotsByStream.get(streamId) : inputSet.locateStream(streamId).slot();
      }
      Instance instance = requireNonNull(revision.getInstance());

      steps[index] =
          new Step(
              revision.getEpoch(),
              revision.getReplica().getStatistics(),
              instance,
              requireNonNull(revision.getReplica().getState()),
              frames,
              slots,
              revision.getIdentity(),
              1000 * instance.getDefinition().wcetUs(),
              revision.getForcedFailureTick(),
              revision.getReplica().getHistory());
      slotsByStream.put(revision.getReplica().getStreamId(), index);
    }
  }

  /**
   * Starts on the ticks from {@code tick} until before {@code endTick}. In more than one, no
   * component may step.
   */
  void start(long tick, long endTick, long epoch) {
    outputs.startFrame(tick, endTick, epoch, steps.length);
    nextStepIndex = 0;
    isSingleTick = endTick == tick + 1;
    hasComputed = false;
    hasOverrun = false;
  }

  /**
   * Returns false if one of the same {@code revisions} has got another instance or a failure since.
   */
  boolean isCompiledFrom(List<ReplicaRevision> revisions) {
    for (int index = 0; index < steps.length; index++) {
      ReplicaRevision revision = revisions.get(index);
      if (revision.getInstance() != steps[index].instance()
          || revision.getForcedFailureTick() != steps[index].forcedFailureTick()) {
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
    Buffers buffers = BUFFERS.get();
    long tick = outputs.getFrame().getTick();
    long nowNs = clock.getMonotonicNs();
    try {
      do {
        if (nextStepIndex % PREFETCH_STEP_COUNT == 0 && isSingleTick) {
          prefetchSteps(buffers);
          nowNs = clock.getMonotonicNs();
        }
        Step step = steps[nextStepIndex];
        long startNs = nowNs;
        boolean isCpuTimed = needsCpuTime[nextStepIndex];
        long startCpuNs = isCpuTimed ? clock.getThreadCpuNs() : 0;
        runStep(step, tick, buffers);
        cpuTimesNs[nextStepIndex] =
            isCpuTimed ? clock.getThreadCpuNs() - startCpuNs : ReplicaStatistics.NOT_MEASURED;
        nowNs = clock.getMonotonicNs();
        durationsNs[nextStepIndex] = nowNs - startNs;
        // A conversion can take far longer than its step, and must leave the event loop with it.
        if (step.state().migrateWrites()) {
          nowNs = clock.getMonotonicNs();
        }
        hasOverrun |= nowNs - startNs > JobScheduler.getOverrunNs(step.wcetNs());
      } while (++nextStepIndex < steps.length
          && steps[nextStepIndex].wcetNs() <= sliceEndNs - nowNs);
    } catch (VirtualMachineError e) {
      // Whether this happens depends on the machine, so it is not a failed step.
      LOGGER.error(
          "This machine could not run the step of {} at tick={}: {}",
          steps[nextStepIndex].instance().getDefinition().name(),
          tick,
          e.toString());
      hasCrashed = true;
    }
  }

  /** Returns the outputs of the steps so far, one slot for each. */
  Frame getOutputs() {
    return outputs.getFrame();
  }

  int getCompletedStepCount() {
    return nextStepIndex;
  }

  long getNextStepNs() {
    return steps[nextStepIndex].wcetNs();
  }

  boolean isComplete() {
    return nextStepIndex == steps.length || hasCrashed;
  }

  boolean hasOverrun() {
    return hasOverrun;
  }

  /** Records the complete tick's steps. Unlike they, it runs on the event loop. */
  void recordStatistics() {
    Frame frame = outputs.getFrame();
    for (int index = 0; index < steps.length; index++) {
      Step step = steps[index];
      ValueKind kind = frame.getKind(index);
      if (step.statistics() != null
          && kind != ValueKind.ABSENT
          && frame.getTick() < step.forcedFailureTick()) {
        step.statistics()
            .recordStep(
                step.instance(),
                step.revisionEpoch(),
                frame.getTick(),
                durationsNs[index],
                cpuTimesNs[index],
                kind);
        needsCpuTime[index] = step.statistics().needsCpuTime();
      }
    }
  }

  /**
   * Adds the complete tick's steps to their replicas' histories. The inputs must not be released
   * yet.
   */
  void recordHistories() {
    Frame frame = outputs.getFrame();
    for (int index = 0; index < steps.length; index++) {
      if (frame.extendsHistory(index)) {
        Step step = steps[index];
        step.history().addStep(frame.getTick(), frame.getHistoryHash(index), step.slots().length);
        for (int input = 0; input < step.slots().length; input++) {
          step.history().addInputHash(step.frames()[input].getHistoryHash(step.slots()[input]));
        }
      }
    }
  }

  boolean hasComputed() {
    return hasComputed;
  }

  boolean hasCrashed() {
    return hasCrashed;
  }

  /** Lets the cache misses of the next steps overlap. */
  private void prefetchSteps(Buffers buffers) {
    int endIndex = Math.min(steps.length, nextStepIndex + PREFETCH_STEP_COUNT);
    long sum = 0;
    for (int index = nextStepIndex; index < endIndex; index++) {
      sum += steps[index].instance().prefetch(steps[index].state());
    }
    buffers.prefetchSum = sum;
  }

  private void runStep(Step step, long tick, Buffers buffers) {
    Value[] inputs = buffers.getInputs(step.slots().length);
    Value output = buffers.output;
    CRC32C crc = buffers.crc;
    Frame[] frames = step.frames();
    int[] slots = step.slots();
    long provenance = step.identity();
    long inputsHash = 0;
    boolean extendsHistory = false;
    for (int index = 0; index < slots.length; index++) {
      frames[index].readValue(slots[index], inputs[index]);
      provenance = Provenance.addInput(provenance, frames[index].getProvenance(slots[index]));
      inputsHash = chainHash(inputsHash, frames[index].getHistoryHash(slots[index]));
      extendsHistory |=
          inputs[index].kind() == ValueKind.PRESENT || frames[index].extendsHistory(slots[index]);
    }
    if (tick >= step.forcedFailureTick() && isStepDue(step.instance().getDefinition(), inputs)) {
      output.setMarker(ValueKind.FAILED);
    } else {
      step.instance().step(buffers.context, step.state(), tick, inputs, output);
    }
    if (output.kind() == ValueKind.PRESENT) {
      hasComputed = true;
      clock.chargeCpu(step.wcetNs());
    }
    long previousHash = step.state().getHistoryHash();
    // Replicas divide the other ticks into ranges differently, so those must not count.
    if (extendsHistory || output.kind() == ValueKind.PRESENT) {
      crc.reset();
      crc.update(output.array(), output.offset(), output.length());
      long outputHash =
          crc.getValue() << Integer.SIZE | (long) output.length() << 2 | output.kind().ordinal();
      step.state()
          .setHistoryHash(chainHash(chainHash(previousHash + tick, inputsHash), outputHash));
    }
    outputs.addValue(output, previousHash, step.state().getHistoryHash(), provenance);
  }

  private static boolean isStepDue(ComponentDefinition definition, Value[] inputs) {
    return definition.stepWhenAbsent()
        || Arrays.stream(inputs, 0, definition.inputs().size())
            .anyMatch(input -> input.kind() == ValueKind.PRESENT);
  }

  /** It is a bijection of each argument, so equal steps never join two different histories. */
  private static long chainHash(long hash, long next) {
    long mixed = (hash ^ next) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> Integer.SIZE;
  }
}
