package io.bumpless.protocol;

import io.bumpless.model.ValueKind;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outputs that one component had at consecutive ticks from {@code firstTick} on. */
public record RecordedOutputs(int streamId, long firstTick, List<Output> outputs) {
  /** The output from the end of the previous one until before {@code endTick}. */
  public record Output(long endTick, ValueKind kind, byte[] payload) {
    public boolean hasSameValue(Output other) {
      return kind == other.kind && Arrays.equals(payload, other.payload);
    }
  }

  public long getEndTick() {
    return outputs.isEmpty() ? firstTick : outputs.getLast().endTick();
  }

  public @Nullable Output findOutput(long tick) {
    if (tick < firstTick || tick >= getEndTick()) {
      return null;
    }
    int index =
        Collections.binarySearch(
            outputs,
            new Output(tick + 1, ValueKind.ABSENT, new byte[0]),
            Comparator.comparingLong(Output::endTick));
    return outputs.get(index < 0 ? -index - 1 : index);
  }
}
