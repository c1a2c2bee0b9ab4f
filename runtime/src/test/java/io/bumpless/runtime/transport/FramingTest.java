package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FramingTest {
  @Test
  void decoderReturnsQueuedBodiesHoweverTheStreamIsSplit() throws ProtocolException {
    Random random = new Random(1);
    FrameQueue queue = new FrameQueue();
    FrameDecoder decoder = new FrameDecoder(8 << 20);
    Deque<ByteBuffer> expectedBodies = new ArrayDeque<>();
    for (int step = 0; step < 600 || queue.getSizeBytes() > 0; step++) {
      if (step < 600 && random.nextBoolean()) {
        byte[] body = new byte[random.nextInt(1 << random.nextInt(23))];
        random.nextBytes(body);
        queue.addFrame(ByteBuffer.wrap(body));
        expectedBodies.add(ByteBuffer.wrap(body));
      }
      ByteBuffer part = ByteBuffer.allocate(1 << random.nextInt(22));
      assertThat(queue.moveTo(part)).isEqualTo(queue.getSizeBytes() > 0);
      part.flip();
      for (ByteBuffer body; (body = decoder.readBody(part)) != null; ) {
        assertThat(body).isEqualTo(expectedBodies.remove());
      }
    }
    assertThat(expectedBodies).isEmpty();
  }

  @Test
  void decoderRejectsNegativeAndExcessiveLengths() {
    for (int length : new int[] {-1, 97}) {
      ByteBuffer header = ByteBuffer.allocate(Integer.BYTES).putInt(0, length);

      assertThatThrownBy(() -> new FrameDecoder(100).readBody(header))
          .isInstanceOf(ProtocolException.class)
          .hasMessageContaining("limit of 96");
    }
  }
}
