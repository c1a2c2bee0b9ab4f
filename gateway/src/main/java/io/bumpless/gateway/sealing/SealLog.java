package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.storage.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The estimates and seal records of all groups of a gateway, in one write-ahead log. */
final class SealLog {
  static final Codec<SealLogEntry> CODEC = Codec.of(SealLogEntry.class);

  private final WriteAheadLog log;
  private final InputArchive archive;

  private final ByteSink sink = new ByteSink();
  private final SealLogIntegrity integrity = new SealLogIntegrity();
  private long lastPosition;

  SealLog(Environment environment, GatewaySettings settings) {
    log =
        new WriteAheadLog(
            environment, "seal", FormatVersions.SEAL_LOG, settings.sealSegmentBytes());
    archive = new InputArchive(environment, log, settings.sealSegmentBytes());
  }

  /** Replays the log. Blocks on storage. */
  Map<Integer, StoredGroup> open() throws IOException {
    Map<Integer, StoredGroup> groups = new HashMap<>();
    archive.open();
    log.open(
        (stored, position) -> {
          SealLogEntry entry = stored.decode(SealLogEntry.class);
          indexEntry(entry, position);
          integrity.addEntry(entry);
          groups.computeIfAbsent(entry.groupId(), StoredGroup::new).applyEntry(entry, position);
        });
    log.takeDamages().forEach(integrity::addDamage);
    return groups;
  }

  SealLogIntegrity getIntegrity() {
    return integrity;
  }

  long append(SealLogEntry entry) {
    sink.clear();
    CODEC.encode(entry, sink);
    lastPosition = log.append(sink.toByteBuffer());
    indexEntry(entry, lastPosition);
    return lastPosition;
  }

  void runWhenDurable(Runnable action) {
    log.runWhenDurable(action);
  }

  void flush() {
    log.flush();
  }

  /** Passes the whole records at {@code locations} to {@code onRead}. */
  void readRecords(List<RecordLocation> locations, Consumer<List<SealRecord>> onRead) {
    long[] positions =
        locations.stream()
            .flatMapToLong(location -> LongStream.of(location.position(), location.linkPosition()))
            .filter(position -> position != RecordLocation.NO_POSITION)
            .toArray();
    log.read(
        positions,
        stored -> requireNonNull(stored.decode(SealLogEntry.class).findArchivedRecord()),
        parts -> onRead.accept(joinParts(parts)));
  }

  private static List<SealRecord> joinParts(List<SealRecord> parts) {
    List<SealRecord> records = new ArrayList<>(parts.size());
    for (SealRecord part : parts) {
      boolean hasLinks = part.part() == SealRecord.Part.LINKS;
      records.add(hasLinks ? SealRecords.joinParts(records.removeLast(), part) : part);
    }
    return records;
  }

  void truncateBefore(long position) {
    log.truncateBefore(position, archive::archiveSegment);
  }

  InputArchive getArchive() {
    return archive;
  }

  long getSizeBytes() {
    return log.getSizeBytes();
  }

  /** Returns the position of the last appended entry. */
  long getLastPosition() {
    return lastPosition;
  }

  private void indexEntry(SealLogEntry entry, long position) {
    SealRecord sealed = entry.findArchivedRecord();
    if (sealed != null) {
      archive.addRecord(sealed, position);
    }
  }
}
