package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckpointFileTest {
  @Test
  void everyChangedByteOfIndexAndFooterCountsAsCorruption() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    var writer =
        new CheckpointFile.Writer(
            new Environment("worker", null, null, null, storage, new Random(1)));
    writer.startImage(1, 100, 0);
    String name = writer.finish().name();

    try (StorageFile file = storage.open(name, Storage.AccessPattern.RANDOM)) {
      for (int position = 0; position < file.getSize(); position++) {
        ByteBuffer original = ByteBuffer.allocate(1);
        file.read(position, original);
        file.write(position, ByteBuffer.wrap(new byte[] {(byte) (original.get(0) ^ 2)}));
        assertThat(CheckpointFile.readIndex(storage, name)).as("position %d", position).isNull();
        file.write(position, original.flip());
      }
    }
    assertThat(CheckpointFile.readIndex(storage, name)).isNotNull();
  }
}
