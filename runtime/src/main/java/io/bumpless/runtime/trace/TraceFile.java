package io.bumpless.runtime.trace;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.MalformedDataException;
import io.bumpless.protocol.codec.ByteSink;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A segment of a stored trace: checksummed frames, each with the format version and an entry. */
public final class TraceFile {
  /** The names of the segments start with this, and sort from the oldest to the newest. */
  public static final String NAME_PREFIX = "trace-";

  /** A name has a sequence number, and the time of the segment's first event. */
  private static final Pattern NAME = Pattern.compile(NAME_PREFIX + "\\d{10}-\\d{1,18}");

  /** Covers the header, the version and the period of a frame. No frame is shorter. */
  private static final int PREFIX_BYTES = 32;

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

  /** The bytes of a segment. */
  @FunctionalInterface
  public interface Source {
    /** Fills {@code target} from {@code position}. */
    void read(long position, ByteBuffer target) throws IOException;
  }

  private TraceFile() {}

  public static boolean isSegmentName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Encodes frames in buffers that it reuses, because garbage causes pauses of the event loop. */
  public static final class Encoder {
    private final ByteSink content = new ByteSink();
    private ByteBuffer payload = ByteBuffer.allocate(0);
    private ByteBuffer frame = ByteBuffer.allocate(0);

    /** The result is valid until the next call. */
    public ByteBuffer encodeFrame(Entry entry) {
      content.clear();
      ENTRY_CODEC.encode(entry, content);
      int payloadBytes = Integer.BYTES + content.toByteBuffer().remaining();
      if (payloadBytes > payload.capacity()) {
        payload = ByteBuffer.allocate(payloadBytes + payloadBytes / 2);
        frame = ByteBuffer.allocate(ChecksummedFrame.HEADER_BYTES + payload.capacity());
      }
      content.copyTo(payload.clear().putInt(FormatVersions.TRACE));
      ChecksummedFrame.put(payload.flip(), frame.clear());
      return frame.flip();
    }
  }

  /**
   * Reads the entries that overlap {@code period}, up to the first frame that is torn or has
   * another format version.
   */
  public static void readEntries(
      Source file, long sizeBytes, Period period, Consumer<Entry> consumer) throws IOException {
    ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    for (long offset = 0; offset + PREFIX_BYTES <= sizeBytes; ) {
      file.read(offset, prefix.clear());
      long frameBytes = (long) ChecksummedFrame.HEADER_BYTES + prefix.getInt(0);
      if (frameBytes < PREFIX_BYTES
          || frameBytes > sizeBytes - offset
          || prefix.getInt(ChecksummedFrame.HEADER_BYTES) != FormatVersions.TRACE) {
        return;
      }
      if (mayOverlap(prefix, period)) {
        ByteBuffer frame = ByteBuffer.allocate((int) frameBytes);
        file.read(offset, frame);
        ByteBuffer payload = ChecksummedFrame.copyPayload(frame.flip(), 0, frame.limit());
        if (payload == null) {
          return;
        }
        consumer.accept(ENTRY_CODEC.decode(payload.position(Integer.BYTES)));
      }
      offset += frameBytes;
    }
  }

  /** Reads a frame's period before its checksum is verified. */
  private static boolean mayOverlap(ByteBuffer prefix, Period period) {
    try {
      return PERIOD_CODEC
          .decodePrefix(
              Arrays.copyOfRange(
                  prefix.array(),
                  prefix.arrayOffset() + ChecksummedFrame.HEADER_BYTES + Integer.BYTES,
                  PREFIX_BYTES))
          .overlaps(period);
    } catch (MalformedDataException _) {
      return false;
    }
  }
}
