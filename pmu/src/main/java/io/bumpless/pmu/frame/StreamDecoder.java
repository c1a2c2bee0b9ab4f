package io.bumpless.pmu.frame;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes the bytes from one PMU, however they are split. It counts and skips anything malformed,
 * and resumes at the next valid frame. One thread decodes; any thread may read the counts.
 */
public final class StreamDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamDecoder.class);
  private static final int MAX_VERSION = 2;

  /**
   * Totals since the decoder was created.
   *
   * @param malformedCount malformed frames; a run of undecodable bytes counts as one
   * @param unconfiguredCount data frames that arrived while their layout was unknown
   */
  public record Counts(long dataCount, long malformedCount, long unconfiguredCount) {}

  private final Consumer<DataFrame> listener;
  private final Consumer<ByteBuffer> configurationListener;
  private final ByteBuffer buffer = ByteBuffer.allocate(Frames.MAX_SIZE_BYTES);
  private final AtomicLong dataCount = new AtomicLong();
  private final AtomicLong malformedCount = new AtomicLong();
  private final AtomicLong unconfiguredCount = new AtomicLong();
  private @Nullable Configuration configuration;
  private int idCode;
  private @Nullable BitSet changeFlags;
  private boolean isResynchronizing;

  public StreamDecoder(Consumer<DataFrame> listener) {
    this(listener, _ -> {});
  }

  /** {@code configurationListener} gets a copy of each CFG-2 frame with a valid checksum. */
  public StreamDecoder(Consumer<DataFrame> listener, Consumer<ByteBuffer> configurationListener) {
    this.configurationListener = configurationListener;
    this.listener = listener;
  }

  /** Consumes the next bytes of a TCP stream. */
  public void decodeBytes(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      int length = Math.min(bytes.remaining(), buffer.remaining());
      buffer.put(bytes.slice(bytes.position(), length)).flip();
      bytes.position(bytes.position() + length);
      decodeBuffer(false);
      buffer.compact();
    }
  }

  /** Ends a datagram, or a stream before a gap, so that no frame spans the boundary. */
  public void finishSegment() {
    buffer.flip();
    decodeBuffer(true);
    if (buffer.hasRemaining()) {
      skipByte();
    }
    buffer.clear();
    isResynchronizing = false;
  }

  /** Forgets the configuration, which may have changed while there was no connection. */
  public void resetStream() {
    finishSegment();
    configuration = null;
    changeFlags = null;
  }

  /** Returns true if both buffers start with a frame header, and those have one IDCODE. */
  public static boolean haveSameIdCode(ByteBuffer first, ByteBuffer second) {
    return Math.min(first.limit(), second.limit()) >= Frames.HEADER_BYTES
        && first.getChar(Frames.ID_CODE_OFFSET) == second.getChar(Frames.ID_CODE_OFFSET);
  }

  public boolean needsConfiguration() {
    return configuration == null;
  }

  public Counts getCounts() {
    return new Counts(dataCount.get(), malformedCount.get(), unconfiguredCount.get());
  }

  private void decodeBuffer(boolean isComplete) {
    while (buffer.remaining() >= Frames.HEADER_BYTES) {
      ByteBuffer frame = buffer.slice();
      int sizeBytes = frame.getChar(Frames.SIZE_OFFSET);
      boolean isHeader = isPlausibleHeader(frame);
      if (isHeader && sizeBytes > frame.limit() && !isComplete) {
        return;
      }
      if (isHeader
          && sizeBytes <= frame.limit()
          && Frames.computeCrc(frame.limit(sizeBytes)) == 0) {
        isResynchronizing = false;
        buffer.position(buffer.position() + sizeBytes);
        if (getType(frame) == Frames.CONFIGURATION_2_TYPE) {
          configurationListener.accept(ByteBuffer.allocate(sizeBytes).put(0, frame, 0, sizeBytes));
        }
        handleFrame(frame.limit(sizeBytes - Frames.CHECKSUM_BYTES).position(Frames.HEADER_BYTES));
      } else {
        skipByte();
      }
    }
  }

  /** A false header with a large size would delay the frames behind it, so this check is strict. */
  private boolean isPlausibleHeader(ByteBuffer frame) {
    int type = getType(frame);
    int version = frame.get(1) & 0xF;
    int sizeBytes = frame.getChar(Frames.SIZE_OFFSET);
    if (frame.get(0) != Frames.SYNC
        || type > Frames.MAX_TYPE
        || version == 0
        || version > MAX_VERSION
        || sizeBytes < Frames.HEADER_BYTES + Frames.CHECKSUM_BYTES) {
      return false;
    }
    return configuration == null
        || (frame.getChar(Frames.ID_CODE_OFFSET) == idCode
            && (type != Frames.DATA_TYPE || sizeBytes == configuration.getDataFrameBytes()));
  }

  private void handleFrame(ByteBuffer frame) {
    try {
      if (getType(frame) == Frames.CONFIGURATION_2_TYPE) {
        // If the new layout is malformed, the old one must not be used either.
        configuration = null;
        idCode = frame.getChar(Frames.ID_CODE_OFFSET);
        configuration = Configuration.decodeFrame(frame);
      } else if (getType(frame) == Frames.DATA_TYPE) {
        handleData(frame);
      }
    } catch (MalformedFrameException e) {
      countMalformed(String.valueOf(e.getMessage()));
    }
  }

  private void handleData(ByteBuffer frame) throws MalformedFrameException {
    if (configuration != null) {
      DataFrame data = configuration.decodeData(frame);
      BitSet previousFlags = changeFlags;
      changeFlags =
          data.getConfigurationChangeFlags(previousFlags == null ? new BitSet() : previousFlags);
      if (previousFlags == null || previousFlags.equals(changeFlags)) {
        dataCount.incrementAndGet();
        listener.accept(data);
        return;
      }
      // A new layout may take effect when the flag is set or when it is cleared.
      configuration = null;
    }
    unconfiguredCount.incrementAndGet();
  }

  private void skipByte() {
    buffer.get();
    if (!isResynchronizing) {
      isResynchronizing = true;
      countMalformed("invalid header, size or checksum");
    }
  }

  private void countMalformed(String cause) {
    malformedCount.incrementAndGet();
    LOGGER.debug("Skipped a malformed frame: {}", cause);
  }

  private static int getType(ByteBuffer frame) {
    return Byte.toUnsignedInt(frame.get(1)) >> 4;
  }
}
