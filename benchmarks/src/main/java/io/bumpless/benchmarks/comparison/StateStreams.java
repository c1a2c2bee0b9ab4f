package io.bumpless.benchmarks.comparison;

import io.bumpless.engine.Snapshot;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Streams the snapshot of a stopped component's state, preceded by its size. */
public final class StateStreams {
  /** Reads or writes all remaining bytes of a buffer. */
  public interface Transfer {
    void transferBytes(ByteBuffer buffer) throws IOException;
  }

  /** A buffer size that stays in the processor's cache between the two copies of a chunk. */
  public static final int BUFFER_BYTES = 256 << 10;

  private StateStreams() {}

  public static void writeState(State state, ByteBuffer buffer, Transfer writer)
      throws IOException {
    try (Snapshot snapshot = state.openSnapshot()) {
      writer.transferBytes(buffer.clear().putLong(snapshot.getSizeBytes()).flip());
      for (long offset = 0; offset < snapshot.getSizeBytes(); ) {
        offset += snapshot.read(offset, buffer.clear());
        writer.transferBytes(buffer.flip());
      }
    }
  }

  public static State readState(ByteBuffer buffer, Transfer reader) throws IOException {
    reader.transferBytes(buffer.clear().limit(Long.BYTES));
    try (StateBuilder builder = State.restore(buffer.getLong(0))) {
      while (!builder.isComplete()) {
        long missingBytes = builder.getTotalBytes() - builder.getCompletedBytes();
        reader.transferBytes(buffer.clear().limit((int) Math.min(missingBytes, buffer.capacity())));
        builder.write(buffer.rewind());
      }
      return builder.finish();
    }
  }
}
