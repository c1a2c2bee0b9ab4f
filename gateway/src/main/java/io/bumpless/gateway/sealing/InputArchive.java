package io.bumpless.gateway.sealing;

import io.bumpless.gateway.delivery.log.InputHistory;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.storage.WriteAheadLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps the segments of the seal log that no recovery needs any more, for operators who ask what a
 * past tick contained. Archiving is a rename, and only a query reads a file. Records copied from
 * peers are files of the same format. See journal/explain-and-replay.md.
 */
public final class InputArchive implements InputHistory {
  private static final String FILE_PREFIX = "inputs-";
  private static final String COPY_PREFIX = FILE_PREFIX + "copy";
  private static final String PARTIAL_FILE_NAME = "partial-inputs";

  /** Renames, deletions and reads share one executor, so a read never meets a missing file. */
  private static final Scheduler.Executor EXECUTOR = Scheduler.Executor.BULK;

  /** A file whose records are all between {@code firstTick} and {@code lastTick}. */
  private static final class Segment {
    final SegmentIndex index = new SegmentIndex();
    String name;
    long firstTick = Long.MAX_VALUE;
    long lastTick;
    long sizeBytes;

    Segment(String name) {
      this.name = name;
    }

    void addTicks(SealRecord sealed) {
      firstTick = Math.min(firstTick, sealed.tick());
      lastTick = Math.max(lastTick, sealed.getEndTick() - 1);
    }
  }

  private final Environment environment;
  private final WriteAheadLog log;
  private final int segmentBytes;
  private final NavigableMap<Integer, Segment> liveSegments = new TreeMap<>();
  private final NavigableSet<Segment> archivedSegments =
      new TreeSet<>(
          Comparator.<Segment>comparingLong(segment -> segment.lastTick)
              .thenComparing(segment -> segment.name));
  private long archivedBytes;
  private long nextCopyNumber;

  InputArchive(Environment environment, WriteAheadLog log, int segmentBytes) {
    this.environment = environment;
    this.log = log;
    this.segmentBytes = segmentBytes;
  }

  /** Lists the archived files, whose names hold their ticks. Blocks on storage. */
  void open() throws IOException {
    for (String name : environment.storage().list(FILE_PREFIX)) {
      String[] parts = name.split("-", -1);
      Segment segment = new Segment(name);
      segment.firstTick = Long.parseLong(parts[2]);
      segment.lastTick = Long.parseLong(parts[3]);
      boolean isCopy = name.startsWith(COPY_PREFIX);
      if (isCopy) {
        nextCopyNumber = Long.parseLong(name.substring(COPY_PREFIX.length()).split("-", -1)[0]) + 1;
      }
      addArchivedSegment(segment, isCopy ? Long.parseLong(parts[4]) : segmentBytes);
    }
  }

  public long getSizeBytes() {
    return archivedBytes;
  }

  @Override
  public long getFirstTick() {
    return Stream.concat(archivedSegments.stream(), liveSegments.values().stream())
        .mapToLong(segment -> segment.firstTick)
        .min()
        .orElse(0);
  }

  /** Notes that the seal log has {@code sealed} at {@code position}. */
  void addRecord(SealRecord sealed, long position) {
    int number = WriteAheadLog.getSegmentNumber(position);
    Segment segment = liveSegments.get(number);
    if (segment == null) {
      segment = new Segment(log.getFileName(number));
      liveSegments.put(number, segment);
    }
    segment.addTicks(sealed);
  }

  /** Takes over a segment that the seal log has released. */
  void archiveSegment(int number) {
    String logName = log.getFileName(number);
    Segment segment = liveSegments.remove(number);
    if (segment == null) {
      deleteFile(logName);
      return;
    }
    String name =
        String.format(
            Locale.ROOT, "%s%010d-%d-%d", FILE_PREFIX, number, segment.firstTick, segment.lastTick);
    segment.name = name;
    addArchivedSegment(segment, segmentBytes);
    environment.scheduler().execute(EXECUTOR, () -> renameIfExists(logName, name), () -> {});
  }

  /**
   * Deletes the files that end before {@code firstTick}, and the oldest beyond {@code limitBytes}.
   */
  public void deleteExpiredSegments(long firstTick, long limitBytes) {
    while (!archivedSegments.isEmpty()
        && (archivedSegments.getFirst().lastTick < firstTick || getSizeBytes() > limitBytes)) {
      archivedBytes -= archivedSegments.getFirst().sizeBytes;
      deleteFile(archivedSegments.removeFirst().name);
    }
  }

  /**
   * Each record is the last that this gateway logged for its tick, which is the decided one unless
   * the gateway then missed a cut. So the reader must compare it with the digests of the result
   * log.
   */
  @Override
  public void readPage(
      List<ResultPeerMessage.FetchResults> ranges, int maxBytes, Consumer<Page> onRead) {
    record File(String name, int rank, long firstTick, long lastTick, SegmentIndex index) {}
    List<File> files = new ArrayList<>();
    // In the order of writing, with the copies last, because those are known to be decided.
    for (Segment each : archivedSegments) {
      files.add(
          new File(
              each.name,
              each.name.startsWith(COPY_PREFIX) ? Integer.MAX_VALUE : -1,
              each.firstTick,
              each.lastTick,
              each.index));
    }
    liveSegments.forEach(
        (number, each) ->
            files.add(new File(each.name, number, each.firstTick, each.lastTick, each.index)));
    environment
        .scheduler()
        .submit(
            EXECUTOR,
            () -> {
              InputPageBuilder page = new InputPageBuilder(ranges, maxBytes);
              files.sort(Comparator.comparingInt(File::rank).thenComparing(File::name));
              for (File file : files) {
                if (page.overlaps(file.firstTick(), file.lastTick())) {
                  file.index().scanFile(log, file.name(), page);
                }
              }
              return page.buildPage();
            },
            onRead);
  }

  @Override
  public void runWhenDurable(Runnable action) {
    log.runWhenDurable(action);
    log.flush();
  }

  @Override
  public void storeRecords(Map<Integer, List<SealRecord>> recordsByGroupId, Runnable onDurable) {
    if (recordsByGroupId.values().stream().allMatch(List::isEmpty)) {
      onDurable.run();
      return;
    }
    long number = nextCopyNumber++;
    environment
        .scheduler()
        .submit(
            EXECUTOR,
            () -> writeCopy(number, recordsByGroupId),
            copy -> {
              addArchivedSegment(copy, copy.sizeBytes);
              onDurable.run();
            });
  }

  private Segment writeCopy(long number, Map<Integer, List<SealRecord>> recordsByGroupId)
      throws IOException {
    Segment copy = new Segment(PARTIAL_FILE_NAME);
    List<byte[]> entries = new ArrayList<>();
    recordsByGroupId.forEach(
        (groupId, records) -> {
          for (SealRecord sealed : records) {
            copy.addTicks(sealed);
            entries.add(SealLog.CODEC.encode(SealLogEntry.Proposed.ofDecided(groupId, sealed)));
          }
        });
    copy.sizeBytes = log.writeFile(PARTIAL_FILE_NAME, entries);
    copy.name =
        String.format(
            Locale.ROOT,
            "%s%010d-%d-%d-%d",
            COPY_PREFIX,
            number,
            copy.firstTick,
            copy.lastTick,
            copy.sizeBytes);
    environment.storage().rename(PARTIAL_FILE_NAME, copy.name);
    return copy;
  }

  private void addArchivedSegment(Segment segment, long sizeBytes) {
    segment.sizeBytes = sizeBytes;
    archivedBytes += sizeBytes;
    archivedSegments.add(segment);
  }

  private void deleteFile(String name) {
    environment.scheduler().execute(EXECUTOR, () -> environment.storage().delete(name), () -> {});
  }

  private void renameIfExists(String sourceName, String targetName) throws IOException {
    try {
      environment.storage().rename(sourceName, targetName);
    } catch (NoSuchFileException _) {
      // Nothing depends on the archive, so a file that someone has removed must not stop the node.
    }
  }
}
