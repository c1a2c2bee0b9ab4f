package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;

/**
 * The stream by which an input group tells workers its epoch. Each tick's value has the number and
 * the activation tick of that epoch, and of some before it.
 */
public final class ActivationFrames {
  private static final int EPOCH_BYTES = 2 * Long.BYTES;

  private ActivationFrames() {}

  /** Makes {@code target} the frame of {@code tick}, which the last of {@code epochs} runs. */
  public static void writeEpochs(long tick, List<Epoch> epochs, Frame target) {
    byte[] bytes = new byte[EPOCH_BYTES * epochs.size()];
    for (int index = 0; index < epochs.size(); index++) {
      Bytes.putLong(bytes, EPOCH_BYTES * index, epochs.get(index).number());
      Bytes.putLong(bytes, EPOCH_BYTES * index + Long.BYTES, epochs.get(index).activationTick());
    }
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, bytes, 0, bytes.length);
    FrameBuilder builder = new FrameBuilder();
    builder.startFrame(tick, tick + 1, epochs.getLast().number(), 1);
    builder.addValue(value, 0, 0);
    builder.exposeAs(target);
  }

  /** Returns the epochs of the newest frame of {@code subscription}; none if that is invalid. */
  public static List<Epoch> readEpochs(Subscription subscription) {
    Frame frame = new Frame();
    Value value = new Value();
    subscription.readFrame(subscription.getEndTick() - 1, frame);
    frame.readValue(0, value);
    List<Epoch> epochs = new ArrayList<>();
    Epoch previous = new Epoch(-1, 0);
    for (int index = 0; index < value.length() / EPOCH_BYTES; index++) {
      int offset = value.offset() + EPOCH_BYTES * index;
      Epoch epoch =
          new Epoch(
              Bytes.getLong(value.array(), offset),
              Bytes.getLong(value.array(), offset + Long.BYTES));
      if (epoch.number() <= previous.number()
          || epoch.activationTick() < previous.activationTick()) {
        return List.of();
      }
      epochs.add(epoch);
      previous = epoch;
    }
    return previous.number() == frame.epoch && previous.activationTick() <= frame.tick
        ? epochs
        : List.of();
  }
}
