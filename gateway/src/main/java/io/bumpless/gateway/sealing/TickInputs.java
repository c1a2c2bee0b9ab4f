package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.SealRecord;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The inputs that a gateway has received for one undecided tick. The first copy of each counts. */
final class TickInputs {
  private final IntHashSet absentStreamIds = new IntHashSet(4);
  private int[] streamIds = new int[4];
  private long[] extents = new long[4];
  private byte[] payloads = new byte[64];
  private int count;
  private int sizeBytes;

  boolean isEmpty() {
    return count == 0;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns true if a stream's input, or the news that it has none, has arrived. */
  boolean isResolved(int streamId) {
    return Arrays.binarySearch(streamIds, 0, count, streamId) >= 0
        || absentStreamIds.contains(streamId);
  }

  void addInput(int streamId, Value value) {
    if (value.kind() != ValueKind.PRESENT) {
      absentStreamIds.add(streamId);
      return;
    }
    boolean isLast = count == 0 || streamIds[count - 1] < streamId;
    int index = isLast ? count : -Arrays.binarySearch(streamIds, 0, count, streamId) - 1;
    if (index < 0) {
      return;
    }
    if (count == streamIds.length) {
      streamIds = Arrays.copyOf(streamIds, count * 2);
      extents = Arrays.copyOf(extents, count * 2);
    }
    if (sizeBytes + value.length() > payloads.length) {
      payloads = Arrays.copyOf(payloads, payloads.length * 2 + value.length());
    }
    if (!isLast) {
      System.arraycopy(streamIds, index, streamIds, index + 1, count - index);
      System.arraycopy(extents, index, extents, index + 1, count - index);
    }
    System.arraycopy(value.array(), value.offset(), payloads, sizeBytes, value.length());
    streamIds[index] = streamId;
    extents[index] = ((long) sizeBytes << 32) | value.length();
    sizeBytes += value.length();
    count++;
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
      if (isRetained.test(streamIds[index])) {
        value.wrap(
            ValueKind.PRESENT, payloads, (int) (extents[index] >>> 32), (int) extents[index]);
        remaining.addInput(streamIds[index], value);
      }
    }
    return remaining;
  }

  SealRecord createRecord(
      long tick, ActivationAttempt.@Nullable Outcome outcome, @Nullable ActivationAttempt attempt) {
    byte[] sorted = new byte[sizeBytes];
    int[] endOffsets = new int[count];
    int offset = 0;
    for (int index = 0; index < count; index++) {
      int length = (int) extents[index];
      System.arraycopy(payloads, (int) (extents[index] >>> 32), sorted, offset, length);
      offset += length;
      endOffsets[index] = offset;
    }
    return new SealRecord(
        tick, Arrays.copyOf(streamIds, count), endOffsets, sorted, outcome, attempt, 0);
  }

  void clear() {
    absentStreamIds.clear();
    count = 0;
    sizeBytes = 0;
  }
}
