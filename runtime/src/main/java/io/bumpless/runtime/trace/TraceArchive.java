package io.bumpless.runtime.trace;

import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest part of a node's trace, in its data directory. Nothing depends on it, so a power loss
 * or a failed write only loses events. One thread uses it.
 */
public final class TraceArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(TraceArchive.class);

  private static final int MAX_SEGMENT_COUNT = 64;

  /**
   * The kernel would write half a minute of all traces in one burst, which delays every fsync on
   * the disk (journal/page-cache-writeback.md).
   */
  private static final int SYNC_INTERVAL_BYTES = 256 << 10;

  /** The archive uses at most this fraction of its file system, and stops with less free space. */
  private static final int FILE_SYSTEM_SHARE_DIVISOR = 100;

  private final Storage storage;
  private final String node;
  private final long segmentBytes;
  private final Supplier<UsageCounters> usageReader;
  private final TraceFile.Encoder encoder = new TraceFile.Encoder();
  private String segmentName = "";
  private long segmentOffset;
  private boolean hasFailed;
  private @Nullable UsageCounters lastUsage;
  private int stealPermille;

  /** Creates an archive of about {@code limitBytes}. It first uses {@code storage} in a write. */
  public TraceArchive(
      Storage storage, String node, long limitBytes, Supplier<UsageCounters> usageReader) {
    this.storage = storage;
    this.node = node;
    this.segmentBytes = limitBytes / MAX_SEGMENT_COUNT;
    this.usageReader = usageReader;
  }

  void appendBlock(TraceFile.Period period, TraceBlock block) {
    UsageCounters usage = usageReader.get();
    stealPermille = lastUsage == null ? 0 : usage.computeStealPermille(lastUsage);
    lastUsage = usage;
    ByteBuffer frame = encoder.encodeFrame(new TraceFile.Entry(period, node, usage, block));
    try {
      if (segmentName.isEmpty() || segmentOffset >= segmentBytes) {
        startSegment(period.fromUs());
      }
      try (StorageFile file = storage.open(segmentName, Storage.AccessPattern.RANDOM)) {
        file.write(segmentOffset, frame);
        segmentOffset += frame.limit();
        if (segmentOffset % SYNC_INTERVAL_BYTES < frame.limit()) {
          file.sync();
        }
      }
      hasFailed = false;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("Trace events are not stored until a write succeeds: {}", e.toString());
      }
      hasFailed = true;
    }
  }

  /** Returns the machine's share of steal time between the last two blocks. */
  int getStealPermille() {
    return stealPermille;
  }

  /** Reads the stored entries that overlap {@code period}, and skips what cannot be read. */
  void readEntries(TraceFile.Period period, Consumer<TraceFile.Entry> consumer) {
    try {
      List<String> names = listSegments();
      for (int index = 0; index < names.size(); index++) {
        long startUs = parseField(names.get(index), 2);
        long nextUs =
            index + 1 < names.size() ? parseField(names.get(index + 1), 2) : Long.MAX_VALUE;
        // After a step back of the clock, the next segment's start does not bound this one.
        if (period.overlaps(
            new TraceFile.Period(startUs, nextUs < startUs ? Long.MAX_VALUE : nextUs))) {
          try (StorageFile file = storage.open(names.get(index), Storage.AccessPattern.RANDOM)) {
            TraceFile.readEntries(file::read, file.getSize(), period, consumer);
          }
        }
      }
    } catch (IOException e) {
      LOGGER.warn("The stored trace cannot be read: {}", e.toString());
    }
  }

  private void startSegment(long startUs) throws IOException {
    Storage.Space space = storage.getSpace();
    long shareBytes = space.totalBytes() / FILE_SYSTEM_SHARE_DIVISOR;
    boolean isDiskFull =
        space.usableBytes() < Math.min(shareBytes, MAX_SEGMENT_COUNT * segmentBytes);
    long keptCount =
        isDiskFull ? 0 : Math.clamp(shareBytes / segmentBytes, 1, MAX_SEGMENT_COUNT) - 1;
    List<String> names = listSegments();
    for (int index = 0; index < names.size() - keptCount; index++) {
      storage.delete(names.get(index));
    }
    if (isDiskFull) {
      throw new IOException("the file system has only usable_bytes=" + space.usableBytes());
    }
    long sequence = names.isEmpty() ? 0 : parseField(names.getLast(), 1) + 1;
    segmentName =
        String.format(
            Locale.ROOT, "%s%010d-%d", TraceFile.NAME_PREFIX, sequence, Math.max(0, startUs));
    segmentOffset = 0;
  }

  private List<String> listSegments() throws IOException {
    return storage.list(TraceFile.NAME_PREFIX).stream().filter(TraceFile::isSegmentName).toList();
  }

  private static long parseField(String name, int fieldIndex) {
    return Long.parseLong(name.split("-", -1)[fieldIndex]);
  }
}
