package io.bumpless.engine;

import java.nio.ByteBuffer;

/**
 * Copies a {@link State} without pacing, and converts a small one to and from an image on the heap.
 */
public final class StateImages {
  private static final int COPY_BYTES = 1 << 20;

  private StateImages() {}

  public static byte[] copyImage(State state) {
    try (Snapshot snapshot = state.openSnapshot()) {
      byte[] image = new byte[Math.toIntExact(snapshot.getSizeBytes())];
      snapshot.read(0, ByteBuffer.wrap(image));
      return image;
    }
  }

  /**
   * Returns the state of {@code image}.
   *
   * @throws ComponentException if the image is invalid
   */
  public static State restoreState(byte[] image) {
    try (StateBuilder builder = State.restore(image.length)) {
      builder.write(ByteBuffer.wrap(image));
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
