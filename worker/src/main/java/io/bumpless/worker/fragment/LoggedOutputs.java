package io.bumpless.worker.fragment;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.worker.replica.OutputFetcher;
import io.bumpless.worker.replica.Replica;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outputs that resolutions have fixed for one replica. The oldest resolution counts. */
final class LoggedOutputs {
  private final List<RecordedOutputs> recordings;
  private long loadedTick = -1;
  private @Nullable Output loaded;

  LoggedOutputs(Replica replica) {
    recordings =
        replica.getPlan().failures().stream()
            .flatMap(failure -> Stream.ofNullable(failure.outputs()))
            .toList();
  }

  /** Returns the end of the ticks from {@code tick} on that have one logged output, or none. */
  long findRangeEndTick(long tick) {
    long endTick = Long.MAX_VALUE;
    for (RecordedOutputs recording : recordings) {
      Output output = recording.findOutput(tick);
      long outputEndTick = output == null ? recording.firstTick() : output.endTick();
      endTick = outputEndTick > tick ? Math.min(endTick, outputEndTick) : endTick;
    }
    return endTick;
  }

  /** Returns false while the output of {@code tick} is fetched; {@code onFetched} runs after. */
  boolean loadOutput(long tick, OutputFetcher fetcher, Runnable onFetched) {
    if (loadedTick == tick) {
      return true;
    }
    loaded = null;
    for (int index = 0; index < recordings.size() && loaded == null; index++) {
      loaded = recordings.get(index).findOutput(tick);
      if (loaded != null && loaded.isReference()) {
        loaded = fetcher.takeOutput(recordings.get(index), tick, onFetched);
        if (loaded == null) {
          return false;
        }
      }
    }
    loadedTick = tick;
    return true;
  }

  /**
   * Replaces {@code computed} with the loaded output. If its payload is lost, a step that has not
   * reproduced it fails.
   */
  void replaceOutput(Value computed) {
    if (loaded == null) {
      return;
    }
    if (!loaded.isReference()) {
      computed.wrap(loaded.kind(), loaded.payload(), 0, loaded.payload().length);
    } else if (!loaded.hasSameValue(new Output(0, computed.kind(), computed.copyPayload()))) {
      computed.setMarker(ValueKind.FAILED);
    }
  }
}
