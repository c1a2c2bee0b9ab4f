package io.bumpless.worker.snapshot;

/**
 * The digest by which replicas and cuts identify an image: a hash of the CRC-32C of each of its
 * blocks.
 */
public final class ImageDigest {
  private int value = 1;

  static int computeValue(int[] blockChecksums) {
    ImageDigest digest = new ImageDigest();
    digest.addBlockChecksums(blockChecksums);
    return digest.value;
  }

  /** Adds whole blocks, or the rest, of the image. */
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
