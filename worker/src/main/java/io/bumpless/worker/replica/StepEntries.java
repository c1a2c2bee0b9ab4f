package io.bumpless.worker.replica;

import io.bumpless.engine.binding.StepContext;
import io.bumpless.model.Value;
import io.bumpless.stream.Entry;
import java.util.stream.Stream;

/** The entries of the step that is running. A worker's replicas share them, so they stay cached. */
public final class StepEntries {
  final StepContext context = new StepContext();
  final Entry output = new Entry();

  /** One more than the highest stage of the inputs. */
  int stage;

  Entry[] inputs = {};

  /** The value of each of {@link #inputs}. */
  Value[] values = {};

  void ensureInputCount(int inputCount) {
    if (inputCount > inputs.length) {
      inputs = Stream.generate(Entry::new).limit(inputCount).toArray(Entry[]::new);
      values = Stream.of(inputs).map(Entry::value).toArray(Value[]::new);
    }
  }
}
