package io.bumpless.worker.transfer;

import static io.bumpless.worker.snapshot.ReadableSnapshot.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.TransferMessage;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockMapTest {
  private final BlockMap blocks = createMap(10, 2 * BLOCK_BYTES + 1, BLOCK_BYTES);

  @Test
  void eachSnapshotStartsANewBlockAndChunksHaveNoPadding() {
    assertThat(blocks.getBlockCount()).isEqualTo(5);
    assertThat(blocks.listParts(0, 2))
        .containsExactly(new BlockMap.Part(0, 0, 0, 10), new BlockMap.Part(1, 0, 10, BLOCK_BYTES));
    assertThat(blocks.listParts(3, 5))
        .containsExactly(
            new BlockMap.Part(1, 2 * BLOCK_BYTES, 0, 1), new BlockMap.Part(2, 0, 1, BLOCK_BYTES));
    assertThat(blocks.countBytes(0, 5)).isEqualTo(3 * BLOCK_BYTES + 11);
  }

  @Test
  void chunkHasAtMostMaxBytesOrOneBlock() {
    assertThat(blocks.findEndBlock(0, BLOCK_BYTES + 9)).isEqualTo(1);
    assertThat(blocks.findEndBlock(0, BLOCK_BYTES + 10)).isEqualTo(2);
    assertThat(blocks.findEndBlock(1, 1)).isEqualTo(2);
    assertThat(blocks.findEndBlock(1, Integer.MAX_VALUE)).isEqualTo(5);
  }

  @Test
  void offsetsExceedTheRangeOfAnInt() {
    long sizeBytes = 5L << 30;
    BlockMap large = createMap(sizeBytes);

    assertThat(large.listParts(large.getBlockCount() - 1, large.getBlockCount()))
        .containsExactly(new BlockMap.Part(0, sizeBytes - BLOCK_BYTES, 0, BLOCK_BYTES));
  }

  private static BlockMap createMap(long... sizesBytes) {
    return new BlockMap(
        LongStream.of(sizesBytes)
            .mapToObj(sizeBytes -> new TransferMessage.Snapshot(1, 1, sizeBytes))
            .toList());
  }
}
