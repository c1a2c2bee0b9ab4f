package io.bumpless.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChunkArraysTest {
  @Test
  void reusesAReleasedArrayOnceAndOnlyForItsLength() {
    int length = 2 * ChunkArrays.MIN_LENGTH;
    for (int count = 0; count < ChunkArrays.MAX_ARRAYS_PER_LENGTH; count++) {
      assertThat(ChunkArrays.acquireArray(length)).hasSize(length);
    }
    byte[] released = new byte[length];
    ChunkArrays.releaseArray(new byte[length + 1]);
    ChunkArrays.releaseArray(released);

    assertThat(ChunkArrays.acquireArray(length / 2)).hasSize(length / 2);
    assertThat(ChunkArrays.acquireArray(3 * length)).hasSize(3 * length);
    assertThat(ChunkArrays.acquireArray(length)).isSameAs(released);
    assertThat(ChunkArrays.acquireArray(length)).isNotSameAs(released);
  }
}
