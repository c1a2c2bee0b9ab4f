package io.bumpless.engine;

import java.nio.ByteBuffer;

/**
 * Copies a {@link State} without pacing, and converts a small one to and from a snapshot on the
 * heap.
 */
public final class StateCopies {
  private static final int COPY_BYTES = 1 << 20;

  private StateCopies() {}

  public static byte[] copyToBytes(State state) {
    try (Snapshot snapshot = state.openSnapshot()) {
      byte[] bytes = new byte[Math.toIntExact(snapshot.getSizeBytes())];
      snapshot.read(0, ByteBuffer.wrap(bytes));
      return bytes;
    }
  }

  /**
   * Returns the state of {@code bytes}.
   *
   * @throws ComponentException if the snapshot is invalid
   */
  public static State restoreState(byte[] bytes) {
    try (StateBuilder builder = State.restore(bytes.length)) {
      builder.write(ByteBuffer.wrap(bytes));
      return builder.finish();
    }
  }

  /** Returns a copy of a state of any size. */
  public static State copyState(State state) {
    try (Snapshot snapshot = state.openSnapshot();
        StateBuilder builder = State.restore(snapshot.getSizeBytes())) {
      for (long offset = 0; offset < snapshot.getSizeBytes(); offset += COPY_BYTES) {
        byte[] chunk = new byte[(int) Math.min(COPY_BYTES, snapshot.getSizeBytes() - offset)];
        snapshot.read(offset, ByteBuffer.wrap(chunk));
        builder.write(ByteBuffer.wrap(chunk));
      }
      return builder.finish();
    }
  }
}
