package io.bumpless.rig.feed;

import java.util.random.RandomGenerator;

/** Supplies the sensor payloads of a feed. */
public interface PayloadSource {
  /** Returns the payload at {@code elapsedNs} since the first tick. Callers must not modify it. */
  byte[] getPayload(long elapsedNs, RandomGenerator random);

  /** Payloads of {@code sizeBytes} random bytes. */
  record RandomBytes(int sizeBytes) implements PayloadSource {
    @Override
    public byte[] getPayload(long elapsedNs, RandomGenerator random) {
      byte[] payload = new byte[sizeBytes];
      random.nextBytes(payload);
      return payload;
    }
  }
}
