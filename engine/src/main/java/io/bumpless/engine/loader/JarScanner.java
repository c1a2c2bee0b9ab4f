package io.bumpless.engine.loader;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a JAR in order, verifies their checksums, and enforces the limits. */
final class JarScanner extends ZipInputStream {
  static final long MAX_UNPACKED_BYTES = 1 << 30;
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  private final byte[] chunk = new byte[64 << 10];
  private long unpackedBytes;
  private int entryCount;

  JarScanner(InputStream jar) {
    super(jar);
  }

  /** Returns the bytes of the JAR after the last entry, if its stream has them all available. */
  int getRemainingBytes() throws IOException {
    return in.available();
  }

  /**
   * Passes the content of the next entry to {@code onChunk}, in parts.
   *
   * @return that entry, or null after the last one
   * @throws CodeRefusedException if the JAR is corrupt, empty or too large
   */
  @Nullable ZipEntry scanEntry(Consumer<ByteBuffer> onChunk) throws IOException {
    try {
      ZipEntry entry = getNextEntry();
      if (entry == null) {
        if (entryCount == 0) {
          throw new CodeRefusedException("the artifact is not a JAR file, or is empty");
        }
        return null;
      }
      entryCount++;
      for (int length = 0; length >= 0; length = read(chunk)) {
        unpackedBytes += length;
        if (unpackedBytes > MAX_UNPACKED_BYTES || entryCount > MAX_ENTRY_COUNT) {
          throw new CodeRefusedException(
              "the artifact exceeds the limit of %d unpacked bytes or %d entries"
                  .formatted(MAX_UNPACKED_BYTES, MAX_ENTRY_COUNT));
        }
        onChunk.accept(ByteBuffer.wrap(chunk, 0, length));
      }
      return entry;
    } catch (ZipException | EOFException | IllegalArgumentException e) {
      throw new CodeRefusedException("the artifact is a corrupt JAR file", e);
    }
  }
}
