package io.bumpless.rig.feed;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Supplies the sensor payloads of a feed. */
public interface PayloadSource {
  /** Returns the payload at {@code elapsedNs} since the first tick. Callers must not modify it. */
  byte[] getPayload(long elapsedNs, RandomGenerator random);

  /** Payloads of {@code sizeBytes} random bytes. */
  record RandomBytes(int sizeBytes) implements PayloadSource {
    @Override
    public byte[] getPayload(long elapsedNs, RandomGenerator random) {
      // RandomGenerator.nextBytes stores single bytes, which takes several times as long.
      ByteBuffer payload = ByteBuffer.allocate(sizeBytes);
      while (payload.remaining() >= Long.BYTES) {
        payload.putLong(random.nextLong());
      }
      while (payload.hasRemaining()) {
        payload.put((byte) random.nextInt());
      }
      return payload.array();
    }
  }
}
