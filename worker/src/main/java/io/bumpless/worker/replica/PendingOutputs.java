package io.bumpless.worker.replica;

import io.bumpless.engine.State;
import io.bumpless.engine.state.PendingOutput;
import io.bumpless.model.StepRate;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps each output of a slow component in its state until it is due. A replica that loads the
 * state publishes the same frame again, because no replay computes a tick before the cut.
 */
public final class PendingOutputs {
  private PendingOutputs() {}

  /**
   * Adds the output in {@code slot} of {@code frame} to {@code state}, and drops those that were
   * due earlier. The result does not depend on how a replica divides ticks into frames.
   */
  public static void recordFrame(State state, StepRate rate, Frame frame, int slot) {
    List<PendingOutput> outputs = new ArrayList<>(state.getPendingOutputs());
    long lastTick = frame.getEndTick() - 1;
    outputs.removeIf(output -> output.dueTick() < lastTick);
    if (rate.hasLongPeriod() && frame.getKind(slot) == ValueKind.PRESENT) {
      Value value = new Value();
      frame.readValue(slot, value);
      outputs.add(
          new PendingOutput(
              lastTick,
              lastTick + rate.latencyTicks(),
              frame.getEpoch(),
              frame.getPreviousHash(slot),
              frame.getHistoryHash(slot),
              frame.getProvenance(slot),
              value.copyPayload()));
    }
    state.setPendingOutputs(outputs);
  }

  /**
   * Publishes the outputs in the state that {@code replica} has just loaded. It omits those of a
   * state that a resolution has selected, which may have had no quorum.
   */
  static void republishOutputs(Replica replica, State state, OutputLogs logs) {
    for (PendingOutput output : state.getPendingOutputs()) {
      if (output.releaseTick() > replica.getPlan().selectedTick()) {
        int latencyTicks = (int) (output.dueTick() - output.releaseTick());
        OutputLog log = logs.openLog(List.of(replica), output.releaseTick(), true, latencyTicks);
        log.publishFrame(createFrame(output));
        log.finish();
      }
    }
  }

  private static Frame createFrame(PendingOutput output) {
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, output.payload(), 0, output.payload().length);
    FrameBuilder builder = new FrameBuilder();
    builder.startFrame(output.releaseTick(), output.releaseTick() + 1, output.epoch(), 1);
    builder.addValue(value, output.previousHash(), output.historyHash(), output.provenance());
    return builder.getFrame();
  }
}
