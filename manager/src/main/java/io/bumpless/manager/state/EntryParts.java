package io.bumpless.manager.state;

import io.bumpless.model.Sha256;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Splits an entry that is too large for the replicated log, and reassembles it. */
public final class EntryParts {
  private static final int MAX_PART_BYTES = 4 << 20;

  /**
   * Beyond this, the parts of the oldest incomplete entry are dropped, which loses that proposal.
   */
  private static final int MAX_INCOMPLETE_COUNT = 2;

  private final List<LogEntry.Part> parts;

  EntryParts(List<LogEntry.Part> parts) {
    this.parts = new ArrayList<>(parts);
  }

  /** Returns the stored form of {@code entry}, or that of each of its parts. */
  public static List<byte[]> encodeEntry(LogEntry entry) {
    byte[] encoded = VersionedCodec.ENTRY.encode(entry);
    if (encoded.length <= MAX_PART_BYTES) {
      return List.of(encoded);
    }
    String sha256 = Sha256.computeHex(encoded);
    int count = Math.ceilDiv(encoded.length, MAX_PART_BYTES);
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new LogEntry.Part(
                    sha256,
                    index,
                    count,
                    Arrays.copyOfRange(
                        encoded,
                        index * MAX_PART_BYTES,
                        Math.min(encoded.length, (index + 1) * MAX_PART_BYTES))))
        .map(VersionedCodec.ENTRY::encodeUncompressed)
        .toList();
  }

  List<LogEntry.Part> getAll() {
    return List.copyOf(parts);
  }

  /** Returns the entry that {@code part} completes, if any. */
  public Optional<LogEntry> addPart(LogEntry.Part part) {
    Predicate<LogEntry.Part> isSameEntry = other -> other.entrySha256().equals(part.entrySha256());
    parts.removeIf(isSameEntry.and(other -> other.index() == part.index()));
    parts.add(part);
    List<LogEntry.Part> received =
        parts.stream()
            .filter(isSameEntry)
            .sorted(Comparator.comparingInt(LogEntry.Part::index))
            .toList();
    if (received.size() < part.count()) {
      if (parts.stream().map(LogEntry.Part::entrySha256).distinct().count()
          > MAX_INCOMPLETE_COUNT) {
        String oldestSha256 = parts.getFirst().entrySha256();
        parts.removeIf(other -> other.entrySha256().equals(oldestSha256));
      }
      return Optional.empty();
    }
    parts.removeIf(isSameEntry);
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    received.forEach(each -> encoded.writeBytes(each.bytes()));
    return Optional.of(VersionedCodec.ENTRY.decode(encoded.toByteArray()));
  }
}
