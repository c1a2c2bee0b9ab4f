package io.bumpless.worker.snapshot;

/**
 * The digest by which replicas and cuts identify a snapshot: a hash of the CRC-32C of each of its
 * blocks.
 */
public final class SnapshotDigest {
  private int value = 1;

  static int computeValue(int[] blockChecksums) {
    SnapshotDigest digest = new SnapshotDigest();
    digest.addBlockChecksums(blockChecksums);
    return digest.value;
  }

  /** Adds whole blocks, or the rest, of the snapshot. */
  public void addBlocks(byte[] bytes, int offset, int length) {
    addBlockChecksums(Checksums.computeBlockChecksums(bytes, offset, length));
  }

  private void addBlockChecksums(int[] checksums) {
    for (int checksum : checksums) {
      value = Integer.rotateLeft(value * 0x9E3779B1, 15) ^ checksum;
    }
  }

  public int getValue() {
    return value;
  }
}
