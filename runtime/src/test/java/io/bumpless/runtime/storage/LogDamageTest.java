package io.bumpless.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LogDamageTest {
  private static final int PAYLOAD_BYTES = 20;
  private static final int FRAME_BYTES = ChecksummedFrame.HEADER_BYTES + PAYLOAD_BYTES;

  @Test
  void recognizesEveryFlippedBitOfAFrame() {
    for (int bit = 0; bit < Byte.SIZE * FRAME_BYTES; bit++) {
      byte[] tail = createTail();
      tail[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThat(isBitFlip(tail, 100)).as("bit %d", bit).isTrue();
    }
  }

  @Test
  void takesNoUnwrittenSectorForAFlippedBit() {
    for (int writtenBytes = 1; writtenBytes < FRAME_BYTES; writtenBytes++) {
      byte[] tail = createTail();
      Arrays.fill(tail, writtenBytes, tail.length, (byte) 0);

      assertThat(isBitFlip(tail, 512 - writtenBytes)).as("%d bytes", writtenBytes).isFalse();
    }
  }

  @Test
  void takesNoWriteThatIsTornInsideASectorForAFlippedBit() {
    for (int writtenBytes = 1; writtenBytes < FRAME_BYTES; writtenBytes++) {
      byte[] tail = createTail();
      Arrays.fill(tail, writtenBytes, tail.length, (byte) 0);

      assertThat(isBitFlip(tail, 100)).as("%d bytes", writtenBytes).isFalse();
    }
  }

  /** Each payload byte has one set bit. */
  private static byte[] createTail() {
    byte[] payload = new byte[PAYLOAD_BYTES];
    Arrays.fill(payload, (byte) 1);
    ByteBuffer tail = ByteBuffer.allocate(1024);
    ChecksummedFrame.put(ByteBuffer.wrap(payload), tail);
    return tail.put(LogSegments.END_MARKER).array();
  }

  private static boolean isBitFlip(byte[] tail, long position) {
    return LogDamage.inspectTail("seal-1", position, 1, ByteBuffer.wrap(tail)).isBitFlip();
  }
}
