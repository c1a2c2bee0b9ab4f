package io.bumpless.manager.state;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The stored form of log entries and snapshots: a format version byte, then the zlib-compressed
 * encoding.
 */
public final class VersionedCodec<T> {
  public static final VersionedCodec<LogEntry> ENTRY = new VersionedCodec<>(LogEntry.class);
  public static final VersionedCodec<ClusterState.Snapshot> SNAPSHOT =
      new VersionedCodec<>(ClusterState.Snapshot.class);

  public static final VersionedCodec<AuditRecord> AUDIT_RECORD =
      new VersionedCodec<>(AuditRecord.class);

  private final Class<T> type;
  private final Codec<T> codec;

  private VersionedCodec(Class<T> type) {
    this.type = type;
    codec = Codec.of(type);
  }

  /** Returns the format version of a stored value. */
  public static int getVersion(byte[] stored) {
    return stored.length == 0 ? 0 : stored[0];
  }

  public byte[] encode(T value) {
    return encode(value, Deflater.BEST_SPEED);
  }

  private byte[] encode(T value, int compressionLevel) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(FormatVersions.MANAGER_LOG);
    try (Deflater deflater = new Deflater(compressionLevel);
        DeflaterOutputStream compressed = new DeflaterOutputStream(bytes, deflater)) {
      compressed.write(codec.encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Like {@link #encode(Object)}, for a value that is compressed already. */
  byte[] encodeUncompressed(T value) {
    return encode(value, Deflater.NO_COMPRESSION);
  }

  public T decode(byte[] stored) {
    if (stored.length == 0) {
      throw new MalformedDataException("the data is empty", null);
    }
    if (stored[0] < 1 || stored[0] > FormatVersions.MANAGER_LOG) {
      throw new MalformedDataException(
          "the manager log has format version "
              + stored[0]
              + "; this release reads versions 1 to "
              + FormatVersions.MANAGER_LOG,
          null);
    }
    try (InflaterInputStream encoded =
        new InflaterInputStream(new ByteArrayInputStream(stored, 1, stored.length - 1))) {
      return Codec.of(type, stored[0]).decode(encoded.readAllBytes());
    } catch (IOException e) {
      throw new MalformedDataException("the manager log is corrupt", e);
    }
  }
}
