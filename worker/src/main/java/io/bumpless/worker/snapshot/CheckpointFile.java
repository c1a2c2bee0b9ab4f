package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Since;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The format of a checkpoint file: snapshots one after another or one {@link Delta}, their {@link
 * Index}, and a footer with the index's length and checksum, the format version and a magic number.
 */
public final class CheckpointFile {
  public static final String NAME_PREFIX = "checkpoint-";
  static final String PARTIAL_PREFIX = "partial-checkpoint-";

  private static final int MAGIC = 0x4250434b;
  private static final int FORMAT_VERSION = FormatVersions.CHECKPOINT;
  private static final int MAX_CACHED_SNAPSHOT_BYTES = 64 << 10;
  private static final int FOOTER_BYTES = 4 * Integer.BYTES;
  private static final Codec<Index> INDEX_CODEC = Codec.of(Index.class);

  /**
   * Where a snapshot lies in the file, with the CRC-32C of each stored block.
   *
   * @param delta null if those blocks are the whole snapshot
   */
  public record Extent(
      int streamId,
      long tick,
      long position,
      long sizeBytes,
      int[] blockChecksums,
      @Since(2) @Nullable Delta delta) {
    /** Returns the digest of the whole snapshot. */
    public int computeDigest() {
      return delta == null ? SnapshotDigest.computeValue(blockChecksums) : delta.digest();
    }

    long getSnapshotBytes() {
      return delta == null ? sizeBytes : delta.getSnapshotBytes();
    }
  }

  /** The contents of the file {@code name}. */
  public record Index(String name, List<Extent> extents) {}

  private CheckpointFile() {}

  /** Returns the index of the file {@code name}, or null if it is corrupt. */
  public static @Nullable Index readIndex(Storage storage, String name) throws IOException {
    Index index = tryReadIndex(storage, name);
    // A corrupt file is deleted, so a single faulty read must not decide.
    return index != null ? index : tryReadIndex(storage, name);
  }

  private static @Nullable Index tryReadIndex(Storage storage, String name) throws IOException {
    try (StorageFile file = storage.open(name, Storage.AccessPattern.SEQUENTIAL)) {
      long footerPosition = file.getSize() - FOOTER_BYTES;
      if (footerPosition < 0) {
        return null;
      }
      ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
      file.read(footerPosition, footer);
      int indexLength = footer.flip().getInt();
      int checksum = footer.getInt();
      int version = footer.getInt();
      if (footer.getInt() != MAGIC || indexLength < 0 || indexLength > footerPosition) {
        return null;
      }
      byte[] index = new byte[indexLength];
      file.read(footerPosition - indexLength, ByteBuffer.wrap(index));
      if (computeIndexChecksum(index, version) != checksum) {
        return null;
      }
      ChecksummedFrame.checkVersion(name, version, FORMAT_VERSION);
      return Codec.of(Index.class, version).decode(index);
    }
  }

  /**
   * Writes one file on {@link Scheduler.Executor#DISK}. The file gets its name only once it is
   * durable.
   */
  public static final class Writer {
    private final Storage storage;
    private final String suffix;
    private final List<Extent> extents = new ArrayList<>();
    private final IntArrayList currentChecksums = new IntArrayList();
    private @Nullable Extent current;
    private @Nullable StorageFile file;
    private long position;

    public Writer(Environment environment) {
      this.storage = environment.storage();
      this.suffix = Long.toHexString(environment.random().nextLong());
    }

    public void startSnapshot(int streamId, long tick) {
      finishExtent(null);
      current = new Extent(streamId, tick, position, 0, new int[0], null);
    }

    /** Appends whole blocks, or the rest, of the current snapshot. */
    public void writeBlocks(byte[] bytes, int start, int length) throws IOException {
      for (int checksum : Checksums.computeBlockChecksums(bytes, start, length)) {
        currentChecksums.addInt(checksum);
      }
      append(ByteBuffer.wrap(bytes, start, length));
    }

    /** Ends the current snapshot, whose blocks are the pages of {@code delta}. */
    void declareDelta(Delta delta) {
      finishExtent(delta);
    }

    long getSizeBytes() {
      return position;
    }

    public Index finish() throws IOException {
      return finish(NAME_PREFIX);
    }

    Index finish(String namePrefix) throws IOException {
      finishExtent(null);
      Index index = new Index(namePrefix + suffix, extents);
      byte[] encoded = INDEX_CODEC.encode(index);
      ByteBuffer trailer = ByteBuffer.allocate(encoded.length + FOOTER_BYTES).put(encoded);
      trailer.putInt(encoded.length).putInt(computeIndexChecksum(encoded, FORMAT_VERSION));
      append(trailer.putInt(FORMAT_VERSION).putInt(MAGIC).flip());
      try (StorageFile written = requireNonNull(file)) {
        file = null;
        written.sync();
      }
      storage.rename(PARTIAL_PREFIX + suffix, index.name());
      return index;
    }

    public void discard() throws IOException {
      if (file != null) {
        file.close();
        file = null;
        storage.delete(PARTIAL_PREFIX + suffix);
      }
    }

    private void finishExtent(@Nullable Delta delta) {
      if (current != null) {
        extents.add(
            new Extent(
                current.streamId(),
                current.tick(),
                current.position(),
                position - current.position(),
                currentChecksums.toIntArray(),
                delta));
        currentChecksums.clear();
        current = null;
      }
    }

    private void append(ByteBuffer bytes) throws IOException {
      if (file == null) {
        file = storage.open(PARTIAL_PREFIX + suffix, Storage.AccessPattern.SEQUENTIAL);
      }
      int length = bytes.remaining();
      file.write(position, bytes);
      position += length;
    }
  }

  /** The stored blocks of one extent. Every block is verified as it is read. */
  public static final class Snapshot implements DiskSnapshot {
    private final Storage storage;
    private final String name;
    private final Extent extent;
    private @Nullable StorageFile file;

    Snapshot(Storage storage, Layer layer) {
      this.storage = storage;
      name = layer.fileName();
      extent = layer.extent();
    }

    @Override
    public Layer getLastReadLayer() {
      return new Layer(name, extent);
    }

    @Override
    public int getDigest() {
      return extent.computeDigest();
    }

    @Override
    public int getStreamId() {
      return extent.streamId();
    }

    @Override
    public long getTick() {
      return extent.tick();
    }

    @Override
    public long getSizeBytes() {
      return extent.sizeBytes();
    }

    @Override
    public boolean read(long offset, byte[] target, int targetOffset, int length)
        throws IOException {
      // The page cache reads ahead, so thousands of small snapshots do not each wait for the disk.
      // It also spares each delta of a chain a buffer for direct I/O.
      Storage.AccessPattern pattern =
          extent.sizeBytes() <= MAX_CACHED_SNAPSHOT_BYTES || extent.delta() != null
              ? Storage.AccessPattern.RANDOM
              : Storage.AccessPattern.SEQUENTIAL;
      boolean isIntact = tryRead(pattern, offset, target, targetOffset, length);
      if (!isIntact) {
        // A corrupt snapshot is deleted, so a single faulty read, or its buffer, must not decide.
        close();
        isIntact = tryRead(Storage.AccessPattern.SEQUENTIAL, offset, target, targetOffset, length);
      }
      // An open file holds a direct buffer, and one transfer can have thousands of snapshots.
      if (offset + length == extent.sizeBytes()) {
        close();
      }
      return isIntact;
    }

    private boolean tryRead(
        Storage.AccessPattern pattern, long offset, byte[] target, int targetOffset, int length)
        throws IOException {
      if (file == null) {
        if (!storage.contains(name)) {
          return false;
        }
        file = storage.open(name, pattern);
      }
      file.read(extent.position() + offset, ByteBuffer.wrap(target, targetOffset, length));
      int blockIndex = (int) (offset / BLOCK_BYTES);
      int[] checksums = Checksums.computeBlockChecksums(target, targetOffset, length);
      int count = checksums.length;
      return Arrays.equals(
          checksums, 0, count, extent.blockChecksums(), blockIndex, blockIndex + count);
    }

    @Override
    public void close() throws IOException {
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }

  /** Covers {@code version}, so that a corrupt one is not taken for a newer format. */
  private static int computeIndexChecksum(byte[] index, int version) {
    return Checksums.computeCrc32c(index, 0, index.length) ^ version;
  }
}
