package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckpointFileTest {
  @Test
  void everyChangedByteOfIndexAndFooterCountsAsCorruption() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    var writer =
        new CheckpointFile.Writer(
            new Environment("worker", null, null, null, storage, new Random(1)));
    writer.startSnapshot(1, 100);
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

  @Test
  void snapshotKeepsNoFileOpenAfterItsLastByte() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    var writer =
        new CheckpointFile.Writer(
            new Environment("worker", null, null, null, storage, new Random(1)));
    writer.startSnapshot(1, 100);
    writer.writeBlocks(new byte[] {7}, 0, 1);
    CheckpointFile.Index index = writer.finish();
    List<String> calls = new ArrayList<>();
    Storage recording =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  return method.invoke(storage, arguments);
                });
    var snapshot =
        new CheckpointFile.Snapshot(
            recording, new DiskSnapshot.Layer(index.name(), index.extents().getFirst()));

    assertThat(snapshot.read(0, new byte[1], 0, 1)).isTrue();
    assertThat(snapshot.read(0, new byte[1], 0, 1)).isTrue();

    assertThat(calls).filteredOn("open"::equals).hasSize(2);
  }
}
