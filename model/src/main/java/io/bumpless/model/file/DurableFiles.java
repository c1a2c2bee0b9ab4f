package io.bumpless.model.file;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** File operations whose content and directory entries survive a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically with one that every user can read. */
  public static void writeFile(Path file, byte[] content) throws IOException {
    writeFile(file, content, PosixFilePermissions.fromString("rw-r--r--"));
  }

  /** Replaces {@code file} atomically, and creates its missing parent directories. */
  public static void writeFile(Path file, byte[] content, Set<PosixFilePermission> permissions)
      throws IOException {
    createDirectories(getParent(file));
    Path temporaryFile = Files.createTempFile(getParent(file), ".", ".tmp");
    try {
      Files.write(temporaryFile, content);
      Files.setPosixFilePermissions(temporaryFile, permissions);
      renameTree(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Copies a small file with its permissions. Returns true if {@code target} was different. */
  public static boolean copyFile(Path source, Path target) throws IOException {
    boolean isDifferent = Files.notExists(target) || Files.mismatch(source, target) >= 0;
    writeFile(target, Files.readAllBytes(source), Files.getPosixFilePermissions(source));
    return isDifferent;
  }

  /** Syncs the file or directory {@code source}, and then renames it atomically. */
  public static void renameTree(Path source, Path target) throws IOException {
    syncTree(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(getParent(directory));
    }
  }

  /** Syncs {@code root} and every file and directory below it. */
  public static void syncTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root.toRealPath())) {
      for (Path path : paths.toList().reversed()) {
        syncPath(path);
      }
    }
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
