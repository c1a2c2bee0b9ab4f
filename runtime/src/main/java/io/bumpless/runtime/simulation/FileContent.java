package io.bumpless.runtime.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;

/** The bytes of a file in memory, and the previous content of each unsynced write. */
final class FileContent {
  private record Overwrite(int position, byte[] previousBytes) {}

  private final List<Overwrite> unsyncedWrites = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int size;
  private int syncedSize;
  private boolean hasDurableName;

  int getSize() {
    return size;
  }

  boolean hasDurableName() {
    return hasDurableName;
  }

  void read(int position, ByteBuffer target) {
    target.put(bytes, position, target.remaining());
  }

  void write(int position, byte[] source) {
    int end = position + source.length;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    unsyncedWrites.add(new Overwrite(position, Arrays.copyOfRange(bytes, position, end)));
    System.arraycopy(source, 0, bytes, position, source.length);
    size = Math.max(size, end);
  }

  /** Passes the offset and the present content of each unsynced write to {@code visitor}. */
  void visitUnsyncedWrites(ObjIntConsumer<ByteBuffer> visitor) {
    for (Overwrite write : unsyncedWrites) {
      ByteBuffer content =
          ByteBuffer.wrap(bytes).slice(write.position(), write.previousBytes().length);
      visitor.accept(content, write.position());
    }
  }

  void flipRandomBit(RandomGenerator random) {
    bytes[random.nextInt(size)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  void syncName() {
    hasDurableName = true;
  }

  void sync() {
    unsyncedWrites.clear();
    syncedSize = size;
    syncName();
  }

  /**
   * Keeps all, none or any prefix of each unsynced write, independently of the other writes. The
   * file can end at any byte from {@code syncedSize} on.
   */
  FileContent copyAfterPowerLoss(RandomGenerator random) {
    byte[] remaining = Arrays.copyOf(bytes, size);
    for (Overwrite write : unsyncedWrites.reversed()) {
      byte[] previous = write.previousBytes();
      int keptBytes = chooseKeptBytes(previous.length, random);
      System.arraycopy(
          previous,
          keptBytes,
          remaining,
          write.position() + keptBytes,
          previous.length - keptBytes);
    }
    FileContent copy = new FileContent();
    copy.size = syncedSize + chooseKeptBytes(size - syncedSize, random);
    copy.bytes = copy.size == size ? remaining : Arrays.copyOf(remaining, copy.size);
    copy.sync();
    return copy;
  }

  private static int chooseKeptBytes(int sizeBytes, RandomGenerator random) {
    return switch (random.nextInt(3)) {
      case 0 -> 0;
      case 1 -> sizeBytes;
      default -> random.nextInt(sizeBytes + 1);
    };
  }
}
