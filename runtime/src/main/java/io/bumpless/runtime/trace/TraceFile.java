package io.bumpless.runtime.trace;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A segment of a stored trace: checksummed frames, each with the format version and an entry. */
public final class TraceFile {
  /** The names of the segments start with this, and sort from the oldest to the newest. */
  public static final String NAME_PREFIX = "trace-";

  private static final int FORMAT_VERSION = 1;
  private static final Codec<Entry> ENTRY_CODEC = Codec.of(Entry.class);
  private static final Codec<Period> PERIOD_CODEC = Codec.of(Period.class);

  /** The times between which events were recorded. */
  public record Period(long fromUs, long toUs) {
    public boolean overlaps(Period other) {
      return fromUs <= other.toUs && other.fromUs <= toUs;
    }
  }

  /** The events of about one second, and the usage at its end. */
  public record Entry(Period period, String node, UsageCounters usage, TraceBlock block) {}

  private TraceFile() {}

  static ByteBuffer encodeFrame(Entry entry) {
    byte[] content = ENTRY_CODEC.encode(entry);
    ByteBuffer payload = ByteBuffer.allocate(Integer.BYTES + content.length);
    ByteBuffer frame = ByteBuffer.allocate(ChecksummedFrame.HEADER_BYTES + payload.capacity());
    ChecksummedFrame.put(payload.putInt(FORMAT_VERSION).put(content).flip(), frame);
    return frame.flip();
  }

  /**
   * Reads the entries that overlap {@code period}, up to the first frame that is torn or has
   * another format version.
   */
  public static void readEntries(StorageFile file, Period period, Consumer<Entry> consumer)
      throws IOException {
    long sizeBytes = file.getSize();
    long offset = 0;
    for (ByteBuffer payload; (payload = ChecksummedFrame.read(file, offset, sizeBytes)) != null; ) {
      offset += ChecksummedFrame.HEADER_BYTES + payload.remaining();
      if (payload.remaining() < Integer.BYTES || payload.getInt() != FORMAT_VERSION) {
        return;
      }
      byte[] content = new byte[payload.remaining()];
      payload.get(content);
      if (PERIOD_CODEC.decodePrefix(content).overlaps(period)) {
        consumer.accept(ENTRY_CODEC.decode(content));
      }
    }
  }
}
