package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
  private static final byte[] EXPECTED_BYTES = {0, 0, 0, 1, 9, 0, 0, 0, 5, 1, 2, 3, 4, 5};

  @Test
  void keepsABorrowedFrameWhereverTheSocketStopsTakingIt() {
    for (int takenBytes = 0; takenBytes <= EXPECTED_BYTES.length; takenBytes++) {
      FrameQueue queue = new FrameQueue();
      queue.addFrame(ByteBuffer.wrap(new byte[] {9}));
      byte[] body = {1, 2, 3, 4, 5};
      queue.borrowFrame(ByteBuffer.wrap(body, 0, 2), ByteBuffer.wrap(body).slice(2, 3));
      ByteBuffer target = ByteBuffer.allocate(EXPECTED_BYTES.length);

      assertThat(queue.moveTo(target.limit(takenBytes)))
          .isEqualTo(takenBytes < EXPECTED_BYTES.length);
      queue.copyBorrowedFrame();
      Arrays.fill(body, (byte) -1);

      assertThat(queue.getSizeBytes()).isEqualTo(EXPECTED_BYTES.length - takenBytes);
      assertThat(queue.moveTo(target.limit(target.capacity()))).isFalse();
      assertThat(target.array()).isEqualTo(EXPECTED_BYTES);
    }
  }
}
