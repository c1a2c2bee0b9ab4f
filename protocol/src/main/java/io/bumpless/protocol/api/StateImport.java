package io.bumpless.protocol.api;

import io.bumpless.model.Since;
import java.util.List;
import java.util.Objects;

/**
 * A snapshot that an operator uploads, so that a change can start components from it.
 *
 * @param id chosen at random by the client
 * @param crc32c the unsigned CRC-32C of the snapshot
 * @param parts empty for one snapshot. Otherwise the upload is these snapshots one after another,
 *     and each component starts from its own
 */
public record StateImport(long id, long sizeBytes, long crc32c, @Since(2) List<Part> parts) {
  /** The snapshot of one component. */
  public record Part(String component, long sizeBytes) {}

  public StateImport {
    parts = Objects.requireNonNullElse(parts, List.of());
    if (!parts.isEmpty()
        && (parts.stream().anyMatch(part -> part.sizeBytes() < 1 || part.sizeBytes() > sizeBytes)
            || parts.stream().mapToLong(Part::sizeBytes).sum() != sizeBytes)) {
      throw new IllegalArgumentException(
          "the sizes of parts must be positive and add up to size_bytes=" + sizeBytes);
    }
    if (parts.stream().map(Part::component).distinct().count() < parts.size()) {
      throw new IllegalArgumentException("parts names a component twice");
    }
  }

  public StateImport(long id, long sizeBytes, long crc32c) {
    this(id, sizeBytes, crc32c, List.of());
  }

  public long[] listSnapshotSizes() {
    return parts.isEmpty()
        ? new long[] {sizeBytes}
        : parts.stream().mapToLong(Part::sizeBytes).toArray();
  }
}
