package io.bumpless.runtime.host;

import io.bumpless.model.file.DurableFiles;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A data directory on a local file system, which one process at a time may use. */
public final class FileStorage implements Storage, Closeable {
  private static final String LOCK_FILE = ".lock";
  private static final OpenOption DIRECT = findDirectOption();

  final DiskMonitor monitor = new DiskMonitor(System::nanoTime);
  private final Path directory;
  private final FileChannel lockChannel;
  private final boolean hasDirectIo;
  private final FileDeleter deleter;
  private final Thread deleterThread;

  /** Creates {@code directory} if necessary, and locks it. */
  public FileStorage(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    DurableFiles.createDirectories(this.directory);
    this.hasDirectIo = probeDirectIo();
    this.lockChannel = openChannel(LOCK_FILE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("another process uses the data directory " + directory);
    }
    deleter = new FileDeleter(this.directory.toFile()::getUsableSpace);
    deleterThread =
        ThreadPriority.LOWEST
            .createFactory("file-deleter")
            .newThread(deleter::freeUntilInterrupted);
    deleterThread.start();
  }

  @Override
  public StorageFile open(String name, AccessPattern accessPattern) throws IOException {
    return accessPattern == AccessPattern.SEQUENTIAL && hasDirectIo
        ? new DirectFile(new ChannelStorageFile(directory, openChannel(name, DIRECT), monitor))
        : new ChannelStorageFile(directory, openChannel(name), monitor);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> directory.relativize(file).toString())
          .filter(name -> name.startsWith(prefix) && !name.equals(LOCK_FILE))
          .sorted()
          .toList();
    }
  }

  @Override
  public boolean contains(String name) {
    return Files.exists(directory.resolve(name));
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    Files.move(
        directory.resolve(sourceName),
        directory.resolve(targetName),
        StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }

  @Override
  public void delete(String name) throws IOException {
    deleter.deleteFile(directory.resolve(name));
  }

  @Override
  public Space getSpace() {
    return new Space(
        directory.toFile().getTotalSpace(),
        directory.toFile().getUsableSpace() + deleter.getBacklogBytes());
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    deleterThread.interrupt();
    lockChannel.close();
  }

  /** The JDK exports this option, but javac gives a warning for it that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the Java runtime lacks the module jdk.unsupported", e);
    }
  }

  /** Some file systems, such as older versions of tmpfs, refuse to bypass the page cache. */
  private boolean probeDirectIo() {
    try {
      openChannel(LOCK_FILE, DIRECT).close();
      return DirectFile.BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  private FileChannel openChannel(String name, OpenOption... extraOptions) throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(extraOptions));
    Collections.addAll(
        options, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    return FileChannel.open(directory.resolve(name), options);
  }
}
