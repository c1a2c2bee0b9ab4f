package io.bumpless.engine.loader;

import io.bumpless.engine.loader.bytecode.ClassFileSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A JAR in memory, so that no file stays open. An entry is inflated onto the heap at its first use;
 * most of a large JAR is never used. Thread-safe.
 */
final class JarSource implements ClassFileSource {
  private static final int MAX_ENTRY_BYTES = 64 << 20;

  private record Location(int offset, long unpackedBytes) {}

  private final ByteBuffer jar;
  private final Map<String, Location> locationsByPath = new HashMap<>();
  private final Map<String, byte[]> contentsByPath = new ConcurrentHashMap<>();

  /**
   * Verifies and indexes {@code jar}, whose whole capacity is the file.
   *
   * @throws CodeRefusedException if it is not a JAR or is too large
   */
  JarSource(ByteBuffer jar) {
    this.jar = jar;
    try (JarScanner scanner = new JarScanner(openStream(0))) {
      int offset = 0;
      for (ZipEntry entry = scanner.scanEntry(_ -> {});
          entry != null;
          entry = scanner.scanEntry(_ -> {})) {
        locationsByPath.put(entry.getName(), new Location(offset, entry.getSize()));
        offset = jar.capacity() - scanner.getRemainingBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte @Nullable [] readEntry(String path) {
    Location location = locationsByPath.get(path);
    if (location == null) {
      return null;
    }
    // No lock, so that a live step never waits for a low-priority thread.
    byte[] content = contentsByPath.get(path);
    if (content == null) {
      content = inflateEntry(path, location);
      contentsByPath.put(path, content);
    }
    return content;
  }

  private byte[] inflateEntry(String path, Location location) {
    if (location.unpackedBytes() > MAX_ENTRY_BYTES) {
      throw new CodeRefusedException(
          "entry %s has %d bytes; component code can read entries of at most %d"
              .formatted(path, location.unpackedBytes(), MAX_ENTRY_BYTES));
    }
    try (ZipInputStream input = new ZipInputStream(openStream(location.offset()))) {
      input.getNextEntry();
      byte[] content = new byte[(int) location.unpackedBytes()];
      input.readNBytes(content, 0, content.length);
      return content;
    } catch (IOException e) {
      throw new InternalError("the verified entry " + path + " is corrupt in memory", e);
    }
  }

  private InputStream openStream(int offset) {
    return new BufferStream(jar.slice(offset, jar.capacity() - offset));
  }

  private static final class BufferStream extends InputStream {
    private final ByteBuffer buffer;

    BufferStream(ByteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public int available() {
      return buffer.remaining();
    }

    @Override
    public int read() {
      return buffer.hasRemaining() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int maxLength) {
      int length = Math.min(maxLength, buffer.remaining());
      buffer.get(target, offset, length);
      return length == 0 && maxLength > 0 ? -1 : length;
    }
  }
}
