package io.bumpless.runtime.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Finds the edits of a text file by its content, because a copy may keep its modification time. */
final class FileWatcher {
  private final Path file;
  private byte[] previousContent = new byte[0];
  private boolean isReported = true;

  FileWatcher(Path file) {
    this.file = file;
  }

  /**
   * Reads the file, which blocks. Content is returned once, and only when two successive calls have
   * read it, so that a partial copy is not.
   */
  Optional<String> readNewContent() throws IOException {
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (!Arrays.equals(content, previousContent)) {
      previousContent = content;
      isReported = content.length == 0;
    } else if (!isReported) {
      isReported = true;
      return Optional.of(new String(content, StandardCharsets.UTF_8));
    }
    return Optional.empty();
  }
}
