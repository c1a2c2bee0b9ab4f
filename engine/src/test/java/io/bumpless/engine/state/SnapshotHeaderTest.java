package io.bumpless.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SnapshotHeaderTest {
  private static final int HEADER_COUNT = 2000;

  /**
   * Digests consist of the CRC-32C of a snapshot's blocks. With 16 bits, about 30 pairs collide.
   */
  @Test
  void headersWithDifferentHistoryHashesHaveDifferentBlockChecksums() {
    assertThat(
            new SplittableRandom(1)
                .longs(HEADER_COUNT)
                .map(SnapshotHeaderTest::computeBlockChecksum)
                .distinct()
                .count())
        .isEqualTo(HEADER_COUNT);
  }

  private static long computeBlockChecksum(long historyHash) {
    StateLayout layout = new StateLayout("", List.of());
    CRC32C checksum = new CRC32C();
    checksum.update(
        new SnapshotHeader(layout, new long[0], new Backoff(0, 0, 0), historyHash).encode());
    return checksum.getValue();
  }
}
