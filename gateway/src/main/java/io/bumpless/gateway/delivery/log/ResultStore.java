package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.substation.TickRanges;
import io.bumpless.runtime.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The files of the result log. Its calls block, and one thread at a time makes them. */
final class ResultStore {
  static final String FILE_PREFIX = "results-";
  private static final long MAX_SEGMENT_BYTES = 16L << 20;

  /** Keeps one deletion from taking much of a small log. */
  private static final int MIN_SEGMENT_COUNT = 16;

  /** Fetched blocks may be days old, so they get their own files, which expire earlier. */
  enum Origin {
    LOCAL,
    PEER
  }

  private final Storage storage;
  private final long limitBytes;
  private final List<Segment> segments = new ArrayList<>();
  private final Map<Origin, Segment> openSegments = new TreeMap<>();
  private long nextSequence;
  private long diskLimitBytes = Long.MAX_VALUE;

  ResultStore(Storage storage, long limitBytes) {
    this.storage = storage;
    this.limitBytes = limitBytes;
  }

  /** Opens the existing files, and passes the ticks of each file and group to {@code visitor}. */
  void recoverSegments(BiConsumer<Integer, TickRanges> visitor) throws IOException {
    for (String name : storage.list(FILE_PREFIX)) {
      nextSequence = Long.parseLong(name.substring(FILE_PREFIX.length())) + 1;
      segments.add(Segment.recoverSegment(storage, name));
      segments.getLast().getTicksByGroupId().forEach(visitor);
    }
  }

  long getSizeBytes() {
    return segments.stream().mapToLong(Segment::getSizeBytes).sum();
  }

  /** Returns the oldest tick that has results, or 0. */
  long getFirstTick() {
    return segments.stream()
        .mapToLong(Segment::getOldestTick)
        .filter(tick -> tick != Long.MAX_VALUE)
        .min()
        .orElse(0);
  }

  void setDiskLimit(long newLimitBytes) {
    diskLimitBytes = newLimitBytes;
  }

  /** Writes and syncs {@code blocks}. */
  void appendBlocks(Origin origin, List<ResultBlock> blocks) throws IOException {
    if (blocks.isEmpty()) {
      return;
    }
    Segment segment = openSegments.get(origin);
    if (segment == null || segment.isComplete()) {
      String name = String.format(Locale.ROOT, "%s%012d", FILE_PREFIX, nextSequence++);
      segment = Segment.createSegment(storage, name);
      segments.add(segment);
      openSegments.put(origin, segment);
    }
    segment.appendBlocks(blocks);
    if (segment.getSizeBytes() >= Math.min(MAX_SEGMENT_BYTES, limitBytes / MIN_SEGMENT_COUNT)) {
      segment.completeFile();
    }
  }

  /** Deletes the files that end before {@code firstTick}, and the oldest beyond the size limit. */
  void deleteExpiredSegments(long firstTick) throws IOException {
    long excessBytes = getSizeBytes() - Math.min(limitBytes, diskLimitBytes);
    segments.sort(Comparator.comparingLong(Segment::getNewestTick));
    for (Iterator<Segment> iterator = segments.iterator(); iterator.hasNext(); ) {
      Segment segment = iterator.next();
      if (segment.isComplete() && (excessBytes > 0 || segment.getNewestTick() < firstTick)) {
        segment.deleteFile();
        excessBytes -= segment.getSizeBytes();
        iterator.remove();
      }
    }
  }

  /**
   * Returns the oldest blocks in {@code range}, from the files and from {@code unwrittenBlocks}.
   */
  ResultPage readPage(ResultRange range, List<ResultBlock> unwrittenBlocks) throws IOException {
    ResultPage page = new ResultPage(range);
    while (!page.isFull()) {
      long tick = page.getNextTick();
      Optional<Segment> segment =
          segments.stream()
              .min(Comparator.comparingLong(each -> each.findPresentTick(page.groupId, tick)));
      Optional<ResultBlock> block =
          unwrittenBlocks.stream()
              .filter(each -> each.endTick() > tick)
              .min(Comparator.comparingLong(ResultBlock::firstTick));
      long storedTick =
          segment.map(each -> each.findPresentTick(page.groupId, tick)).orElse(Long.MAX_VALUE);
      long unwrittenTick = block.map(ResultBlock::firstTick).orElse(Long.MAX_VALUE);
      if (unwrittenTick <= tick) {
        page.addBlock(block.orElseThrow());
      } else if (storedTick == tick) {
        segment.orElseThrow().readBlocks(page);
      } else {
        page.skipTo(Math.min(storedTick, unwrittenTick));
      }
    }
    return page;
  }
}
