package io.bumpless.stream;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of one stream, in a growable ring of slots. Appending allocates nothing once
 * the ring fits the retained range.
 */
public final class StreamBuffer implements StreamSource {
  private static final int EPOCH = 0;
  private static final int ACTIVATION_TICK = 1;
  private static final int PROVENANCE = 2;
  private static final int KIND_AND_LENGTH = 3;

  /** Where {@link #largePayloads} holds the payload, or the next payload that is large. */
  private static final int POSITION = 4;

  private static final int SLOT_BYTES = SlotPool.HEADER_WORDS * Long.BYTES + SlotPool.PAYLOAD_BYTES;
  private static final int MAX_ANTICIPATED_BYTES = 64 * 1024;
  private static final int CACHE_LINE_BYTES = 64;
  private static final ValueKind[] KINDS = ValueKind.values();

  private final SlotPool pool;
  private final int usualCapacity;
  private SlotPool.Column column;

  // Copies of the column's fields, which would cost each entry two more cache misses.
  private long[] headers = {};
  private byte[] payloads = {};
  private int capacity;
  private int columnCount;
  private int columnIndex;

  private @Nullable PayloadRing largePayloads;
  private long firstTick;
  private long endTick;
  private boolean isClosed;

  /** {@code usualCapacity} is a count of entries, and a power of two. */
  StreamBuffer(SlotPool pool, int usualCapacity) {
    this.pool = pool;
    this.usualCapacity = usualCapacity;
    column = pool.allocateColumn(usualCapacity);
    copyColumnFields();
  }

  @Override
  public long getFirstTick() {
    return firstTick;
  }

  @Override
  public long getEndTick() {
    return endTick;
  }

  /** Returns the bytes that the retained entries occupy. */
  public long getSizeBytes() {
    return (endTick - firstTick) * SLOT_BYTES
        + (largePayloads == null ? 0 : largePayloads.getSizeBytes());
  }

  /** Returns true if the next entry would double the ring. */
  public boolean isAtCapacity() {
    return endTick - firstTick == capacity;
  }

  @Override
  public boolean read(long tick, Entry target) {
    if (tick < firstTick || tick >= endTick) {
      return false;
    }
    int slot = getSlot(tick);
    int index = slot * SlotPool.HEADER_WORDS;
    target.setHeader(
        tick,
        headers[index + EPOCH],
        headers[index + ACTIVATION_TICK],
        headers[index + PROVENANCE]);
    ValueKind kind = KINDS[(int) (headers[index + KIND_AND_LENGTH] >>> 32)];
    int length = (int) headers[index + KIND_AND_LENGTH];
    if (length <= SlotPool.PAYLOAD_BYTES) {
      target.value().wrap(kind, payloads, slot * SlotPool.PAYLOAD_BYTES, length);
    } else {
      requireNonNull(largePayloads).read(headers[index + POSITION], kind, length, target.value());
    }
    return true;
  }

  /** Copies {@code entry}, whose tick must be the end tick. */
  public void append(Entry entry) {
    if (entry.tick() != endTick) {
      throw new IllegalArgumentException("tick=" + entry.tick() + " is not endTick=" + endTick);
    } else if (isClosed) {
      throw new IllegalStateException("the buffer is closed");
    }
    if (isAtCapacity()) {
      resize(2 * capacity);
    }
    Value value = entry.value();
    int slot = getSlot(endTick++);
    int index = slot * SlotPool.HEADER_WORDS;
    headers[index + EPOCH] = entry.epoch();
    headers[index + ACTIVATION_TICK] = entry.activationTick();
    headers[index + PROVENANCE] = entry.provenance();
    headers[index + KIND_AND_LENGTH] = ((long) value.kind().ordinal() << 32) | value.length();
    if (value.length() <= SlotPool.PAYLOAD_BYTES) {
      System.arraycopy(
          value.array(), value.offset(), payloads, slot * SlotPool.PAYLOAD_BYTES, value.length());
      headers[index + POSITION] = largePayloads == null ? 0 : largePayloads.getEndPosition();
    } else {
      headers[index + POSITION] = appendLargePayload(value);
    }
  }

  /** Drops every entry, and continues at {@code tick}. */
  public void reset(long tick) {
    firstTick = tick;
    endTick = tick;
    largePayloads = null;
  }

  /** Drops the entries before {@code tick}. */
  public void discardBefore(long tick) {
    firstTick = Math.clamp(tick, firstTick, endTick);
    if (largePayloads != null) {
      largePayloads.discardBefore(
          firstTick == endTick
              ? largePayloads.getEndPosition()
              : headers[getSlot(firstTick) * SlotPool.HEADER_WORDS + POSITION]);
    }
  }

  /** Drops the entries from {@code tick} on. */
  void discardFrom(long tick) {
    endTick = Math.clamp(tick, firstTick, endTick);
  }

  /** Returns the memory that a past backlog took. */
  public void trimCapacity() {
    if (capacity > 4 * usualCapacity && (endTick - firstTick) * 8 < capacity && !isClosed) {
      StreamBuffer trimmed = new StreamBuffer(pool, usualCapacity);
      trimmed.reset(firstTick);
      for (Entry entry = new Entry(); read(trimmed.endTick, entry); ) {
        trimmed.append(entry);
      }
      pool.releaseColumn(column);
      column = trimmed.column;
      copyColumnFields();
      largePayloads = trimmed.largePayloads;
    }
  }

  /** Drops every entry, and gives the slots to other buffers. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      reset(endTick);
      pool.releaseColumn(column);
    }
  }

  /** See {@link Prefetcher.Target#prefetchFields}. */
  public int prefetchFields() {
    return largePayloads == null ? 0 : 1;
  }

  /** Starts to load the slot of {@code tick}. The result has no meaning. */
  public int prefetchSlot(long tick) {
    int slot = getSlot(tick);
    int index = slot * SlotPool.HEADER_WORDS;
    int offset = slot * SlotPool.PAYLOAD_BYTES;
    return (int) (headers[index] + headers[index + POSITION])
        + payloads[offset]
        + payloads[offset + CACHE_LINE_BYTES - 1];
  }

  private long appendLargePayload(Value value) {
    if (largePayloads == null) {
      largePayloads =
          new PayloadRing(
              (int)
                  Math.min(
                      MAX_ANTICIPATED_BYTES,
                      (long) Integer.highestOneBit(value.length()) * capacity));
    }
    return largePayloads.append(value);
  }

  private void resize(int newCapacity) {
    StreamBuffer resized = new StreamBuffer(pool, newCapacity);
    for (long tick = firstTick; tick < endTick; tick++) {
      int source = getSlot(tick);
      int target = resized.getSlot(tick);
      System.arraycopy(
          headers,
          source * SlotPool.HEADER_WORDS,
          resized.headers,
          target * SlotPool.HEADER_WORDS,
          SlotPool.HEADER_WORDS);
      System.arraycopy(
          payloads,
          source * SlotPool.PAYLOAD_BYTES,
          resized.payloads,
          target * SlotPool.PAYLOAD_BYTES,
          SlotPool.PAYLOAD_BYTES);
    }
    pool.releaseColumn(column);
    column = resized.column;
    copyColumnFields();
  }

  private void copyColumnFields() {
    headers = column.slab().headers;
    payloads = column.slab().payloads;
    capacity = column.slab().rowCount;
    columnCount = column.slab().columnCount;
    columnIndex = column.index();
  }

  private int getSlot(long tick) {
    return (int) (tick & (capacity - 1)) * columnCount + columnIndex;
  }
}
