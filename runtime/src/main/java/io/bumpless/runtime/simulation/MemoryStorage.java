package io.bumpless.runtime.simulation;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that tracks what a power loss would leave of it. */
public final class MemoryStorage implements Storage {

  /** Unwinds the task that was running when the power failed. */
  static final class PowerLoss extends Error {
    private static final long serialVersionUID = 1;
  }

  /** An injected disk error, which is a valid reason for a node to stop. */
  static final class DiskException extends IOException {
    private static final long serialVersionUID = 1;

    DiskException(String message) {
      super(message);
    }
  }

  /** Observes what becomes durable. */
  public interface SyncListener {
    /** {@code content} is valid only during the call. */
    void handleSyncedWrite(String fileName, int offset, ByteBuffer content);
  }

  private final NavigableMap<String, FileContent> files = new TreeMap<>();
  private boolean isPowerFailing;
  private boolean isFull;
  private boolean isSyncFailing;
  private long syncCount;
  private long readBytes;
  private long faultyReadIndex = -1;
  private @Nullable Space space;
  private SyncListener syncListener = (_, _, _) -> {};

  /** Fixes the result of {@link #getSpace}. It limits no write. */
  public void setSpace(Space newSpace) {
    space = newSpace;
  }

  @Override
  public Space getSpace() throws IOException {
    return space == null ? Storage.super.getSpace() : space;
  }

  /**
   * Returns the disk that a power loss at this moment could leave. It also serves as an old disk.
   */
  public MemoryStorage copyAfterPowerLoss(RandomGenerator random) {
    MemoryStorage copy = new MemoryStorage();
    files.forEach(
        (name, content) -> {
          if (content.hasDurableName() || random.nextBoolean()) {
            copy.files.put(name, content.copyAfterPowerLoss(random));
          }
        });
    return copy;
  }

  /** Makes every write store half of its bytes and fail, until the next restart. */
  public void rejectWrites() {
    isFull = true;
  }

  /** Makes every sync fail, until the next restart. */
  public void rejectSyncs() {
    isSyncFailing = true;
  }

  /** Inverts one bit in the result of the read that follows {@code readCount} further ones. */
  public void corruptRead(long readCount) {
    faultyReadIndex = readCount;
  }

  /** Inverts one bit of one file, if any file has content. */
  public void flipRandomBit(RandomGenerator random) {
    List<FileContent> contents =
        files.values().stream().filter(file -> file.getSize() > 0).toList();
    if (!contents.isEmpty()) {
      contents.get(random.nextInt(contents.size())).flipRandomBit(random);
    }
  }

  public long getReadBytes() {
    return readBytes;
  }

  public long getSyncCount() {
    return syncCount;
  }

  public long getSizeBytes() {
    return files.values().stream().mapToLong(FileContent::getSize).sum();
  }

  @Override
  public StorageFile open(String name, AccessPattern accessPattern) {
    return new Handle(name, files.computeIfAbsent(name, _ -> new FileContent()));
  }

  @Override
  public List<String> list(String prefix) {
    return files.tailMap(prefix).keySet().stream()
        .takeWhile(name -> name.startsWith(prefix))
        .toList();
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    FileContent content = files.remove(sourceName);
    if (content == null) {
      throw new NoSuchFileException(sourceName);
    }
    content.syncName();
    files.put(targetName, content);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  void setSyncListener(SyncListener listener) {
    syncListener = listener;
  }

  void losePowerAtNextSync() {
    isPowerFailing = true;
  }

  private final class Handle implements StorageFile {
    private final String name;
    private final FileContent content;
    private boolean isClosed;

    Handle(String name, FileContent content) {
      this.name = name;
      this.content = content;
    }

    @Override
    public long getSize() throws IOException {
      return getOpenContent().getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (position + target.remaining() > getSize()) {
        throw new EOFException("the file ends at " + getSize());
      }
      readBytes += target.remaining();
      content.read((int) position, target);
      if (faultyReadIndex-- == 0) {
        int lastIndex = target.position() - 1;
        target.put(lastIndex, (byte) (target.get(lastIndex) ^ 1));
      }
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      byte[] bytes = new byte[source.remaining() / (isFull ? 2 : 1)];
      source.get(bytes);
      getOpenContent().write(Math.toIntExact(position), bytes);
      if (isFull) {
        throw new DiskException("No space left on device");
      }
    }

    @Override
    public void sync() throws IOException {
      if (isPowerFailing) {
        throw new PowerLoss();
      }
      if (isSyncFailing) {
        throw new DiskException("Input/output error");
      }
      getOpenContent()
          .visitUnsyncedWrites(
              (bytes, offset) -> syncListener.handleSyncedWrite(name, offset, bytes));
      content.sync();
      syncCount++;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private FileContent getOpenContent() throws IOException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      return content;
    }
  }
}
