package io.bumpless.runtime.storage;

import io.bumpless.protocol.Codec;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small, versioned, checksummed file that is replaced as a whole. Its calls block. */
public final class AtomicFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AtomicFile.class);

  private final Storage storage;
  private final String name;
  private final int formatVersion;

  public AtomicFile(Storage storage, String name, int formatVersion) {
    this.storage = storage;
    this.name = name;
    this.formatVersion = formatVersion;
  }

  /** Returns the content, or nothing if the file is missing, corrupt or of an older version. */
  public Optional<ByteBuffer> read() throws IOException {
    return read(formatVersion, formatVersion);
  }

  /** Returns the content only if its version is at most {@code lastVersion}. */
  public Optional<ByteBuffer> readOutdated(int lastVersion) throws IOException {
    return read(1, lastVersion);
  }

  /** Decodes the content of any version. Returns nothing if the file is missing or corrupt. */
  public <T> Optional<T> readRecord(Class<T> type) throws IOException {
    // The content follows the version.
    return read(1, formatVersion)
        .map(
            payload ->
                Codec.of(type, payload.getInt(payload.position() - Integer.BYTES)).decode(payload));
  }

  private Optional<ByteBuffer> read(int firstVersion, int lastVersion) throws IOException {
    if (!storage.list(name).contains(name)) {
      return Optional.empty();
    }
    try (StorageFile file = storage.open(name, Storage.AccessPattern.RANDOM)) {
      ByteBuffer payload = ChecksummedFrame.read(file, 0, file.getSize());
      if (payload == null) {
        LOGGER.warn("Ignoring {}: its checksum does not match", name);
        return Optional.empty();
      }
      int version = ChecksummedFrame.checkVersion(name, payload.getInt(), formatVersion);
      if (version < firstVersion) {
        LOGGER.info("Ignoring {}: it has the older format version {}", name, version);
        return Optional.empty();
      }
      return Optional.of(payload).filter(_ -> version <= lastVersion);
    }
  }

  /** Replaces the content durably. */
  public void write(byte[] content) throws IOException {
    ByteBuffer payload =
        ByteBuffer.allocate(Integer.BYTES + content.length)
            .putInt(formatVersion)
            .put(content)
            .flip();
    ByteBuffer frame = ByteBuffer.allocate(ChecksummedFrame.HEADER_BYTES + payload.remaining());
    ChecksummedFrame.put(payload, frame);
    String temporaryName = "partial-" + name;
    storage.delete(temporaryName);
    try (StorageFile file = storage.open(temporaryName, Storage.AccessPattern.RANDOM)) {
      file.write(0, frame.flip());
      file.sync();
    }
    storage.rename(temporaryName, name);
  }
}
