package io.bumpless.runtime.host;

import static io.bumpless.runtime.host.SystemCalls.invokeSyscall;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The last reference to a deleted file, so that truncating it affects no reader. Only a write lease
 * proves that no process has the file open, and the JDK has no leases; see fcntl(2).
 */
final class UnlinkedFile {
  // The values of Linux on x86-64.
  private static final long SYS_OPEN = 2;
  private static final long SYS_CLOSE = 3;
  private static final long SYS_FCNTL = 72;
  private static final long SYS_FTRUNCATE = 77;
  private static final long O_RDWR = 0x2;
  private static final long O_CLOEXEC = 0x80000;
  private static final long F_SETSIG = 10;
  private static final long F_SETLEASE = 1024;
  private static final long F_WRLCK = 1;
  private static final long F_UNLCK = 2;
  private static final long SIGURG = 23;

  private final long descriptor;
  private volatile long sizeBytes;

  private UnlinkedFile(long descriptor, long sizeBytes) {
    this.descriptor = descriptor;
    this.sizeBytes = sizeBytes;
  }

  /**
   * Deletes {@code path}. Returns nothing if the file may have another name or an open handle, such
   * as a backup's. The kernel then frees it after the last of those.
   */
  static Optional<UnlinkedFile> unlinkFile(Path path) throws IOException {
    long descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor =
          invokeSyscall(
              SYS_OPEN, arena.allocateFrom(path.toString()).address(), O_RDWR | O_CLOEXEC, 0);
    }
    UnlinkedFile file = null;
    try {
      Files.deleteIfExists(path);
      Path link = Path.of("/proc/self/fd/" + descriptor);
      if (descriptor >= 0
          && (int) Files.getAttribute(link, "unix:nlink") == 0
          && isOnlyHandle(descriptor)) {
        file = new UnlinkedFile(descriptor, Files.size(link));
      }
      return Optional.ofNullable(file);
    } finally {
      if (file == null && descriptor >= 0) {
        invokeSyscall(SYS_CLOSE, descriptor, 0, 0);
      }
    }
  }

  /** Any thread may call it. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Frees the blocks beyond {@code newSizeBytes}. If that fails, closing the file frees them. */
  void truncate(long newSizeBytes) {
    invokeSyscall(SYS_FTRUNCATE, descriptor, newSizeBytes, 0);
    sizeBytes = newSizeBytes;
  }

  void close() {
    invokeSyscall(SYS_CLOSE, descriptor, 0, 0);
  }

  private static boolean isOnlyHandle(long descriptor) {
    // A broken lease sends a signal, and the default one would end the process.
    return invokeSyscall(SYS_FCNTL, descriptor, F_SETSIG, SIGURG) == 0
        && invokeSyscall(SYS_FCNTL, descriptor, F_SETLEASE, F_WRLCK) == 0
        && invokeSyscall(SYS_FCNTL, descriptor, F_SETLEASE, F_UNLCK) == 0;
  }
}
