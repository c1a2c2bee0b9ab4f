package io.bumpless.cli;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Gateways keep no input history on a disk that is 80% full. This uses memory on such a machine.
 */
public final class HistoryDirectoryFactory implements TempDirFactory {
  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    FileStore store = Files.getFileStore(parent);
    return Files.createTempDirectory(
        4 * store.getUsableSpace() > store.getTotalSpace() ? parent : Path.of("/dev/shm"), "junit");
  }
}
