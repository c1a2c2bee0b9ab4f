package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;

/**
 * The stream by which an input group tells workers its epoch. Each tick's value is that epoch's
 * activation tick, and the numbers of all epochs that have activated then.
 */
public final class ActivationFrames {
  private ActivationFrames() {}

  /**
   * Makes {@code target} the frame of {@code tick}. {@code epochs} share one activation tick, and
   * the last of them runs {@code tick}.
   */
  public static void writeEpochs(long tick, List<Epoch> epochs, Frame target) {
    byte[] bytes = new byte[Long.BYTES * (1 + epochs.size())];
    Bytes.putLong(bytes, 0, epochs.getLast().activationTick());
    for (int index = 0; index < epochs.size(); index++) {
      Bytes.putLong(bytes, Long.BYTES * (1 + index), epochs.get(index).number());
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
    int epochCount = value.length() / Long.BYTES - 1;
    long activationTick = epochCount > 0 ? readLong(value, 0) : 0;
    if (activationTick <= 0
        || activationTick > frame.tick
        || readLong(value, epochCount) != frame.epoch) {
      return List.of();
    }
    List<Epoch> epochs = new ArrayList<>(epochCount);
    for (int index = 1; index <= epochCount; index++) {
      epochs.add(new Epoch(readLong(value, index), activationTick));
    }
    return epochs;
  }

  private static long readLong(Value value, int index) {
    return Bytes.getLong(value.array(), value.offset() + Long.BYTES * index);
  }
}
