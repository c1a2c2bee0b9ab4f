package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDeleterTest {
  private static final long SIZE_BYTES = 2 * FileDeleter.STEP_BYTES + 1;

  @TempDir private Path directory;
  private long usableBytes = Long.MAX_VALUE;
  private final FileDeleter deleter = new FileDeleter(() -> usableBytes);

  @Test
  void deletesTheNameAtOnceAndFreesBlocksInSteps() throws IOException {
    deleter.deleteFile(createFile(SIZE_BYTES));

    assertThat(directory).isEmptyDirectory();
    for (long expectedBytes : new long[] {FileDeleter.STEP_BYTES + 1, 1, 0, 0}) {
      deleter.freeStep();
      assertThat(deleter.getBacklogBytes()).isEqualTo(expectedBytes);
    }
  }

  @Test
  void deletesSmallAndMissingFilesWithoutBacklog() throws IOException {
    deleter.deleteFile(createFile(FileDeleter.MAX_UNPACED_BYTES));
    deleter.deleteFile(directory.resolve("missing"));

    assertThat(directory).isEmptyDirectory();
    assertThat(deleter.getBacklogBytes()).isZero();
  }

  @Test
  void keepsAnOpenFileWhole() throws IOException {
    Path path = createFile(SIZE_BYTES);
    try (FileChannel handle = FileChannel.open(path)) {
      deleter.deleteFile(path);
      deleter.freeStep();

      assertThat(directory).isEmptyDirectory();
      assertThat(handle.size()).isEqualTo(SIZE_BYTES);
    }
  }

  @Test
  void keepsAFileWholeThatAnotherProcessReads() throws IOException {
    Path path = createFile(SIZE_BYTES);
    Process reader = new ProcessBuilder("cat").redirectInput(path.toFile()).start();

    deleter.deleteFile(path);
    deleter.freeStep();

    assertThat(reader.getInputStream().readAllBytes().length).isEqualTo(SIZE_BYTES);
  }

  @Test
  void keepsALinkedFileWhole() throws IOException {
    Path backup = createFile(SIZE_BYTES);

    deleter.deleteFile(Files.createSymbolicLink(directory.resolve("symbolic"), backup));
    deleter.deleteFile(Files.createLink(directory.resolve("hard"), backup));
    deleter.freeStep();

    assertThat(backup).hasSize(SIZE_BYTES);
  }

  @Test
  void freesFasterWithALargerBacklogOrLittleSpace() throws IOException {
    deleter.deleteFile(createFile(SIZE_BYTES));
    assertThat(deleter.getStepInterval()).hasMillis(1000);

    deleter.deleteFile(createFile(996 * FileDeleter.STEP_BYTES));
    assertThat(deleter.getStepInterval()).hasMillis(30);

    usableBytes = deleter.getBacklogBytes();
    assertThat(deleter.getStepInterval()).hasMillis(1);
  }

  private Path createFile(long sizeBytes) throws IOException {
    Path path = directory.resolve("file");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(sizeBytes);
    }
    return path;
  }
}
