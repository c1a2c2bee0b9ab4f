package io.bumpless.worker.fragment;

import io.bumpless.engine.binding.StepContext;
import io.bumpless.model.Value;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * What a step uses only while it runs. The programs of one thread share it, so that it stays in the
 * cache.
 */
final class StepBuffers {
  private static final ThreadLocal<StepBuffers> CURRENT = ThreadLocal.withInitial(StepBuffers::new);

  final StepContext context = new StepContext();
  final Value output = new Value();
  final CRC32C crc = new CRC32C();
  Value[] inputs = {};

  /** The low bits of the history hash of each input. */
  int[] inputHashes = {};

  /** Storing the result of a prefetch keeps the JIT compiler from removing its reads. */
  long prefetchSum;

  private StepBuffers() {}

  /** Returns the buffers of the calling thread, with at least {@code minInputCount} inputs. */
  static StepBuffers getCurrent(int minInputCount) {
    StepBuffers buffers = CURRENT.get();
    if (buffers.inputs.length < minInputCount) {
      buffers.inputs = Stream.generate(Value::new).limit(minInputCount).toArray(Value[]::new);
      buffers.inputHashes = new int[minInputCount];
    }
    return buffers;
  }
}
