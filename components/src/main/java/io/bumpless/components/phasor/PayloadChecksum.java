package io.bumpless.components.phasor;

import io.bumpless.sdk.ReadableBytes;
import java.util.zip.CRC32;

/**
 * Ties earlier frames to the newest one. A component that rescales or masks the newest frame, and
 * copies the rest, invalidates the checksum, so that the unedited values cannot trip a stage.
 */
final class PayloadChecksum {
  private PayloadChecksum() {}

  /** Returns the CRC-32 of the first {@code sizeBytes} bytes. */
  static long computeCrc(ReadableBytes payload, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    payload.getBytes(0, bytes, 0, sizeBytes);
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }
}
