package io.bumpless.runtime.trace;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A segment of a stored trace: checksummed frames, each with the format version and an entry. */
public final class TraceFile {
  /** The names of the segments start with this, and sort from the oldest to the newest. */
  public static final String NAME_PREFIX = "trace-";

  /** A name has a sequence number, and the time of the segment's first event. */
  private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "\\d{10}-\\d{1,18}");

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

  public static boolean isSegmentName(String name) {
    return NAME.matcher(name).matches();
  }

  public static ByteBuffer encodeFrame(Entry entry) {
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
  public static void readEntries(ByteBuffer file, Period period, Consumer<Entry> consumer) {
    int offset = 0;
    for (ByteBuffer payload;
        (payload = ChecksummedFrame.copyPayload(file, offset, file.limit())) != null; ) {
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
