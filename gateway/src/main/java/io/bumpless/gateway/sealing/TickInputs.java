package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntPredicate;

/** The inputs that a gateway has received for one undecided tick. The first copy of each counts. */
final class TickInputs {
  /** The payloads of one tick of one group. Inputs beyond this are refused. */
  static final int MAX_BYTES = 4 << 20;

  /** The extent of a stream that is known to have no input. */
  private static final long ABSENT = -1;

  /** Ascending. */
  private int[] streamIds = new int[4];

  /** The offset of each payload in the upper half, and its length in the lower. */
  private long[] extents = new long[4];

  private byte[] payloads = new byte[64];
  private int count;
  private int presentCount;
  private int sizeBytes;

  boolean isEmpty() {
    return presentCount == 0;
  }

  int getPresentCount() {
    return presentCount;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns true if a stream's input, or the news that it has none, has arrived. */
  boolean isResolved(int streamId) {
    return Arrays.binarySearch(streamIds, 0, count, streamId) >= 0;
  }

  void addInput(int streamId, Value value) {
    boolean isPresent = value.kind() == ValueKind.PRESENT;
    if (isPresent && sizeBytes + value.length() > MAX_BYTES) {
      return;
    }
    boolean isLast = count == 0 || streamIds[count - 1] < streamId;
    int index = isLast ? -count - 1 : Arrays.binarySearch(streamIds, 0, count, streamId);
    if (index < 0) {
      index = -index - 1;
      insertStream(index, streamId);
    } else if (!isPresent || extents[index] != ABSENT) {
      return;
    }
    extents[index] = isPresent ? appendPayload(value) : ABSENT;
  }

  /** Returns the present inputs that are not of {@code excludedStreamIds}, and changes nothing. */
  TickInputs excludeStreams(Set<Integer> excludedStreamIds) {
    return excludedStreamIds.isEmpty()
        ? this
        : filterStreams(streamId -> !excludedStreamIds.contains(streamId));
  }

  TickInputs filterStreams(IntPredicate isRetained) {
    TickInputs remaining = new TickInputs();
    Value value = new Value();
    for (int index = 0; index < count; index++) {
      if (extents[index] != ABSENT && isRetained.test(streamIds[index])) {
        value.wrap(
            ValueKind.PRESENT, payloads, (int) (extents[index] >>> 32), (int) extents[index]);
        remaining.addInput(streamIds[index], value);
      }
    }
    return remaining;
  }

  SealRecord createRecord(long tick) {
    SealRecordBuilder builder = new SealRecordBuilder(presentCount, sizeBytes);
    for (int index = 0; index < count; index++) {
      long extent = extents[index];
      if (extent != ABSENT) {
        builder.addInput(streamIds[index], payloads, (int) (extent >>> 32), (int) extent);
      }
    }
    return builder.buildRecord(tick);
  }

  void clear() {
    count = 0;
    presentCount = 0;
    sizeBytes = 0;
  }

  private void insertStream(int index, int streamId) {
    if (count == streamIds.length) {
      streamIds = Arrays.copyOf(streamIds, count * 2);
      extents = Arrays.copyOf(extents, count * 2);
    }
    if (index < count) {
      System.arraycopy(streamIds, index, streamIds, index + 1, count - index);
      System.arraycopy(extents, index, extents, index + 1, count - index);
    }
    streamIds[index] = streamId;
    count++;
  }

  private long appendPayload(Value value) {
    if (sizeBytes + value.length() > payloads.length) {
      payloads = Arrays.copyOf(payloads, payloads.length * 2 + value.length());
    }
    System.arraycopy(value.array(), value.offset(), payloads, sizeBytes, value.length());
    long extent = ((long) sizeBytes << 32) | value.length();
    sizeBytes += value.length();
    presentCount++;
    return extent;
  }
}
