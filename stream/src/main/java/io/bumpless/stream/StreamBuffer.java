package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;

/**
 * Consecutive entries of one stream in two growable rings, one of headers and one of payloads.
 * Appending allocates nothing once the rings fit the retained range.
 */
public final class StreamBuffer implements StreamSource {
  private static final int EPOCH = 0;
  private static final int ACTIVATION_TICK = 1;
  private static final int PROVENANCE = 2;
  private static final int POSITION = 3;
  private static final int KIND_AND_LENGTH = 4;
  private static final int FIELD_COUNT = 5;
  private static final int INITIAL_ENTRY_CAPACITY = 1;
  private static final int MAX_ANTICIPATED_BYTES = 64 * 1024;
  private static final int INITIAL_PAYLOAD_CAPACITY = 32;
  private static final int CACHE_LINE_BYTES = 64;
  private static final ValueKind[] KINDS = ValueKind.values();

  private final int usualEntryCapacity;
  private int entryCapacity = INITIAL_ENTRY_CAPACITY;
  private long[] headers = new long[INITIAL_ENTRY_CAPACITY * FIELD_COUNT];
  private byte[] payloads = new byte[INITIAL_PAYLOAD_CAPACITY];

  /**
   * Duplicates the array's length, whose cache miss would otherwise precede that of each access.
   */
  private int payloadMask = INITIAL_PAYLOAD_CAPACITY - 1;

  private long firstTick;
  private long endTick;

  /** Position after the newest payload. Positions only grow; the ring offset is their remainder. */
  private long endPosition;

  private long firstPosition;

  public StreamBuffer() {
    this(INITIAL_ENTRY_CAPACITY);
  }

  /** Creates a buffer that grows straight to {@code usualEntryCapacity}, a power of two. */
  public StreamBuffer(int usualEntryCapacity) {
    this.usualEntryCapacity = usualEntryCapacity;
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
    return endPosition - firstPosition + (endTick - firstTick) * FIELD_COUNT * Long.BYTES;
  }

  @Override
  public boolean read(long tick, Entry target) {
    if (tick < firstTick || tick >= endTick) {
      return false;
    }
    int index = getHeaderIndex(tick);
    long kindAndLength = headers[index + KIND_AND_LENGTH];
    target.setHeader(
        tick,
        headers[index + EPOCH],
        headers[index + ACTIVATION_TICK],
        headers[index + PROVENANCE]);
    target
        .value()
        .wrap(
            KINDS[(int) (kindAndLength >>> 32)],
            payloads,
            getOffset(headers[index + POSITION]),
            (int) kindAndLength);
    return true;
  }

  /** Copies {@code entry}, whose tick must be the end tick. */
  public void append(Entry entry) {
    if (entry.tick() != endTick) {
      throw new IllegalArgumentException("tick=" + entry.tick() + " is not endTick=" + endTick);
    }
    Value value = entry.value();
    if (endTick - firstTick == entryCapacity) {
      // Growing in few steps keeps a cluster's first seconds free of long collections.
      int growth = Math.max(2, usualEntryCapacity / entryCapacity);
      resize(
          entryCapacity * growth,
          Math.max(
              payloads.length, Math.min(payloads.length, MAX_ANTICIPATED_BYTES / growth) * growth));
    }
    while (findPosition(value.length()) + value.length() - firstPosition > payloads.length) {
      resize(entryCapacity, Math.max(payloads.length, Integer.highestOneBit(value.length())) * 2);
    }
    long position = findPosition(value.length());
    System.arraycopy(value.array(), value.offset(), payloads, getOffset(position), value.length());
    endPosition = position + value.length();
    int index = getHeaderIndex(endTick++);
    headers[index + EPOCH] = entry.epoch();
    headers[index + ACTIVATION_TICK] = entry.activationTick();
    headers[index + PROVENANCE] = entry.provenance();
    headers[index + POSITION] = position;
    headers[index + KIND_AND_LENGTH] = ((long) value.kind().ordinal() << 32) | value.length();
  }

  /** Drops every entry, and continues at {@code tick}. */
  public void reset(long tick) {
    firstTick = tick;
    endTick = tick;
    firstPosition = endPosition;
  }

  /** Drops the entries before {@code tick}. */
  public void discardBefore(long tick) {
    firstTick = Math.clamp(tick, firstTick, endTick);
    firstPosition =
        firstTick == endTick ? endPosition : headers[getHeaderIndex(firstTick) + POSITION];
  }

  /** Drops the entries from {@code tick} on. */
  void discardFrom(long tick) {
    endTick = Math.clamp(tick, firstTick, endTick);
  }

  /** Returns the memory that a past backlog took. */
  public void trimCapacity() {
    if (entryCapacity > 256 && (endTick - firstTick) * 8 < entryCapacity) {
      resize(INITIAL_ENTRY_CAPACITY, INITIAL_PAYLOAD_CAPACITY);
    }
  }

  /** Starts to load the memory of the next append. The result has no meaning. */
  public int prefetchEnd() {
    int index = getHeaderIndex(endTick);
    return (int) (headers[index] + headers[index + FIELD_COUNT - 1])
        + payloads[getOffset(endPosition)]
        + payloads[getOffset(endPosition + CACHE_LINE_BYTES - 1)];
  }

  /** Starts to load the newest entry, for comparing a later copy. The result has no meaning. */
  int prefetchNewest() {
    return (int) headers[getHeaderIndex(endTick - 1)]
        + payloads[getOffset(endPosition - CACHE_LINE_BYTES)];
  }

  /** Returns the next position at which {@code length} bytes do not wrap around the ring. */
  private long findPosition(int length) {
    int offset = getOffset(endPosition);
    return offset + length <= payloads.length
        ? endPosition
        : endPosition + payloads.length - offset;
  }

  private void resize(int minimumEntryCapacity, int minimumPayloadCapacity) {
    StreamBuffer resized = new StreamBuffer();
    resized.entryCapacity = minimumEntryCapacity;
    resized.headers = new long[minimumEntryCapacity * FIELD_COUNT];
    resized.payloads = new byte[minimumPayloadCapacity];
    resized.payloadMask = minimumPayloadCapacity - 1;
    resized.reset(firstTick);
    Entry entry = new Entry();
    while (read(resized.endTick, entry)) {
      resized.append(entry);
    }
    entryCapacity = resized.entryCapacity;
    headers = resized.headers;
    payloads = resized.payloads;
    payloadMask = resized.payloadMask;
    firstPosition = resized.firstPosition;
    endPosition = resized.endPosition;
  }

  private int getHeaderIndex(long tick) {
    return (int) (tick & (entryCapacity - 1)) * FIELD_COUNT;
  }

  private int getOffset(long position) {
    return (int) (position & payloadMask);
  }
}
