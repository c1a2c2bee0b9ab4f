package io.bumpless.simulator;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Flips bits in one worker: in its probes' states, and in the frames that it receives or sends. */
final class MemoryFaults {
  private static final long MAX_DELAY_NS = 200_000_000;
  private static final ComponentDefinition BIT_FLIP =
      new ComponentDefinition(
          "bit-flip",
          "bit-flip",
          null,
          "1",
          List.of("unused"),
          List.of(),
          1000,
          new TreeMap<>(),
          ComponentDefinition.FailedInputPolicy.FAIL,
          true);

  private enum Target {
    STATE,
    /** Unlike a wrong write of a step, this enters no delta. */
    STORED_BIT,
    RECEIVED_FRAME,
    SENT_FRAME
  }

  private final Testbed testbed;
  private final String worker;
  private final RandomGenerator random;
  private boolean isReceivedFlipDue;
  private boolean isSentFlipDue;

  MemoryFaults(Testbed testbed, String worker) {
    this.testbed = testbed;
    this.worker = worker;
    random = testbed.simulation.splitRandom();
    testbed.simulation.getNetwork().addFilter(this::corruptFrames);
  }

  /** Flips one bit, after a short random delay. */
  void flipRandomBit() {
    Target target = Target.values()[random.nextInt(Target.values().length)];
    testbed.simulation.schedule(
        random.nextLong(MAX_DELAY_NS),
        () -> {
          switch (target) {
            case STATE -> testbed.simulation.getNode(worker).execute(this::corruptState);
            case STORED_BIT -> testbed.simulation.getNode(worker).execute(this::corruptStoredBit);
            case RECEIVED_FRAME -> isReceivedFlipDue = true;
            case SENT_FRAME -> isSentFlipDue = true;
          }
        });
  }

  /** Makes a step flip one bit of a running state, if the worker has any. */
  void corruptState() {
    State state = chooseState();
    if (state == null) {
      return;
    }
    long bitIndex = random.nextLong(Byte.SIZE * state.getSizeBytes());
    for (int format = 0; format < NetworkGenerator.STATE_FORMAT_COUNT; format++) {
      Instance writer =
          Instance.createUninstrumented(
              new BitFlipType(format, state.getSizeBytes() / Long.BYTES, bitIndex), BIT_FLIP);
      if (writer.canRunOn(state)) {
        writer.step(state, testbed.getCurrentTick(), new Value[] {new Value()}, new Value());
        recordFlip(Target.STATE, "bit " + bitIndex + " of " + state.getSizeBytes() + " bytes");
      }
    }
  }

  private void corruptStoredBit() {
    State state = chooseState();
    if (state != null) {
      long bitIndex = random.nextLong(Byte.SIZE * state.getSizeBytes());
      state.flipBit(bitIndex);
      recordFlip(Target.STORED_BIT, "bit " + bitIndex + " of " + state.getSizeBytes() + " bytes");
    }
  }

  private @Nullable State chooseState() {
    List<State> states =
        testbed.cluster.getWorker(worker).listIdleStates().stream()
            .filter(state -> state.getSizeBytes() > 0)
            .toList();
    return states.isEmpty() ? null : states.get(random.nextInt(states.size()));
  }

  private boolean corruptFrames(String sender, String receiver, Message message) {
    boolean isReceived = isReceivedFlipDue && receiver.equals(worker);
    boolean isSent = isSentFlipDue && sender.equals(worker);
    if ((isReceived || isSent)
        && message instanceof StreamMessage.Entries(byte[] batch, int sizeBytes)) {
      isReceivedFlipDue &= !isReceived;
      isSentFlipDue &= !isSent;
      int offset = random.nextInt(sizeBytes);
      int bitIndex = random.nextInt(Byte.SIZE);
      batch[offset] ^= (byte) (1 << bitIndex);
      recordFlip(
          isSent ? Target.SENT_FRAME : Target.RECEIVED_FRAME,
          "bit %d at offset %d from %s to %s".formatted(bitIndex, offset, sender, receiver));
    }
    return true;
  }

  private void recordFlip(Target target, String location) {
    testbed.log.addEvent("wrong " + target + " on " + worker + ": " + location);
    testbed.log.incrementCounter("fault WRONG_" + target);
  }

  /** Declares the table of a probe, so that its step can write to a probe's state. */
  private record BitFlipType(int stateFormat, long slotCount, long bitIndex)
      implements ComponentType {
    @Override
    public String getName() {
      return BIT_FLIP.type();
    }

    @Override
    public Component create(Setup setup) {
      setup.setStateFormat("probe-rotation-" + stateFormat);
      Table slots = setup.declareTable("slots", Long.BYTES, slotCount);
      long slotIndex = bitIndex / Long.SIZE;
      return _ ->
          slots.setLong(slotIndex, 0, slots.getLong(slotIndex, 0) ^ (1L << (bitIndex % Long.SIZE)));
    }
  }
}
