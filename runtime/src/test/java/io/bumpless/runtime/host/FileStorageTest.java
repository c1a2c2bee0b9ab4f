package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileStorageTest {

  @ParameterizedTest
  @EnumSource
  void readsBackUnalignedWritesAfterRename(Storage.AccessPattern pattern, @TempDir Path directory)
      throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[1_500_001];
    random.nextBytes(expected);
    try (FileStorage storage = new FileStorage(directory.resolve("data"))) {
      try (StorageFile file = storage.open("temporary", pattern)) {
        for (int position = 0; position < expected.length; ) {
          int length = Math.min(random.nextInt(300_000), expected.length - position);
          file.write(position, ByteBuffer.wrap(expected, position, length));
          position += length;
          if (random.nextBoolean()) {
            file.sync();
          }
        }
      }
      storage.rename("temporary", "final");

      assertThat(storage.list("")).containsExactly("final");
      try (StorageFile file = storage.open("final", pattern)) {
        ByteBuffer actual = ByteBuffer.allocate(expected.length - 7);
        file.read(7, actual);
        assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(expected).position(7));
        assertThatThrownBy(() -> file.read(expected.length, ByteBuffer.allocate(1)))
            .isInstanceOf(EOFException.class);
      }
    }
  }
}
