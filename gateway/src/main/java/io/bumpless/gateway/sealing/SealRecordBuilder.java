package io.bumpless.gateway.sealing;

import io.bumpless.protocol.SealRecord;

/** Builds a record without entries, from inputs whose count and total size are known. */
final class SealRecordBuilder {
  private final int[] streamIds;
  private final int[] endOffsets;
  private final byte[] payloads;
  private int addedCount;
  private int addedBytes;

  SealRecordBuilder(int inputCount, int sizeBytes) {
    streamIds = new int[inputCount];
    endOffsets = new int[inputCount];
    payloads = new byte[sizeBytes];
  }

  /** {@code streamId} must exceed those of the earlier inputs. */
  void addInput(int streamId, byte[] array, int offset, int length) {
    System.arraycopy(array, offset, payloads, addedBytes, length);
    addedBytes += length;
    streamIds[addedCount] = streamId;
    endOffsets[addedCount++] = addedBytes;
  }

  SealRecord buildRecord(long tick) {
    return new SealRecord(
        tick, streamIds, endOffsets, payloads, null, null, 0, null, SealRecord.Part.WHOLE);
  }
}
