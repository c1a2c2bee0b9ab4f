package io.bumpless.engine;

import java.nio.ByteBuffer;

/** Converts between a small {@link State} and its image on the heap, without pacing. */
public final class StateImages {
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
}
