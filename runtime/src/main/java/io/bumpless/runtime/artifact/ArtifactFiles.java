package io.bumpless.runtime.artifact;

import io.bumpless.model.Sha256;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The JARs in a node's data directory, each named by its SHA-256. Methods block, unless stated. */
public final class ArtifactFiles {
  private static final String PREFIX = "artifact-";
  private static final String PARTIAL_PREFIX = "partial-artifact-";

  /** One fsync of a whole JAR would delay the logs that share its disk. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final Storage storage;
  private long writerCount;

  public ArtifactFiles(Storage storage) {
    this.storage = storage;
  }

  /** Call it at the start, before the first {@link #createWriter}. */
  public void deletePartialFiles() throws IOException {
    for (String name : storage.list(PARTIAL_PREFIX)) {
      storage.delete(name);
    }
  }

  public List<String> listSha256s() throws IOException {
    return storage.list(PREFIX).stream().map(name -> name.substring(PREFIX.length())).toList();
  }

  public void deleteFile(String sha256) throws IOException {
    storage.delete(PREFIX + sha256);
  }

  /** Does not block. Call it on the event loop. */
  public Writer createWriter(String sha256) {
    return new Writer(sha256, PARTIAL_PREFIX + writerCount++);
  }

  public Optional<ArtifactContent> openFile(String sha256) throws IOException {
    if (!storage.list(PREFIX + sha256).contains(PREFIX + sha256)) {
      return Optional.empty();
    }
    StorageFile file = storage.open(PREFIX + sha256, Storage.AccessPattern.RANDOM);
    int sizeBytes = Math.toIntExact(file.getSize());
    return Optional.of(new ArtifactContent(new FileStream(file, sizeBytes), sizeBytes));
  }

  /**
   * Returns the result of {@code reader}, or nothing if the file is missing or has another hash.
   */
  public <T> Optional<T> readVerified(String sha256, Function<ArtifactContent, T> reader)
      throws IOException {
    ArtifactContent content = openFile(sha256).orElse(null);
    if (content == null) {
      return Optional.empty();
    }
    try (InputStream file = content.stream()) {
      var stream =
          new DigestInputStream(file, Sha256.createDigest()) {
            @Override
            public void close() {}
          };
      T result = reader.apply(new ArtifactContent(stream, content.sizeBytes()));
      stream.transferTo(OutputStream.nullOutputStream());
      return Optional.of(result)
          .filter(_ -> formatDigest(stream.getMessageDigest()).equals(sha256));
    }
  }

  /** Reads blocks of a file that exists. The result is short if the file ends before them. */
  public byte[] readBlocks(String sha256, int firstBlock, int endBlock) throws IOException {
    try (StorageFile file = storage.open(PREFIX + sha256, Storage.AccessPattern.RANDOM)) {
      long offset = (long) firstBlock * ArtifactMessage.BLOCK_BYTES;
      long endOffset = Math.min(file.getSize(), (long) endBlock * ArtifactMessage.BLOCK_BYTES);
      byte[] bytes = new byte[Math.toIntExact(Math.max(0, endOffset - offset))];
      if (bytes.length > 0) {
        file.read(offset, ByteBuffer.wrap(bytes));
      }
      return bytes;
    }
  }

  private static String formatDigest(MessageDigest digest) {
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Writes one JAR, which gets its name only once it is intact and durable. Use it on one executor.
   */
  public final class Writer {
    private final String sha256;
    private final String partialName;
    private final MessageDigest digest = Sha256.createDigest();
    private @Nullable StorageFile file;
    private int sizeBytes;

    private Writer(String sha256, String partialName) {
      this.sha256 = sha256;
      this.partialName = partialName;
    }

    public void appendBytes(byte[] bytes) throws IOException {
      digest.update(bytes);
      openPartialFile().write(sizeBytes, ByteBuffer.wrap(bytes));
      sizeBytes += bytes.length;
      if (sizeBytes % SYNC_INTERVAL_BYTES < bytes.length) {
        openPartialFile().sync();
      }
    }

    /**
     * Returns the content's hash. The file is stored if that is the expected one, and else deleted.
     */
    public String commitFile() throws IOException {
      String actualSha256 = formatDigest(digest);
      if (actualSha256.equals(sha256)) {
        openPartialFile().sync();
        storage.rename(partialName, PREFIX + sha256);
      }
      discardFile();
      return actualSha256;
    }

    /** Has no effect after {@link #commitFile}. */
    public void discardFile() throws IOException {
      if (file != null) {
        file.close();
        file = null;
        storage.delete(partialName);
      }
    }

    private StorageFile openPartialFile() throws IOException {
      if (file == null) {
        file = storage.open(partialName, Storage.AccessPattern.RANDOM);
      }
      return file;
    }
  }

  private static final class FileStream extends InputStream {
    private final StorageFile file;
    private final int sizeBytes;
    private int position;

    FileStream(StorageFile file, int sizeBytes) {
      this.file = file;
      this.sizeBytes = sizeBytes;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = Math.min(length, sizeBytes - position);
      if (count == 0) {
        return length == 0 ? 0 : -1;
      }
      file.read(position, ByteBuffer.wrap(target, offset, count).slice());
      position += count;
      return count;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
