package io.bumpless.protocol;

import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The outputs that one component had at consecutive ticks from {@code firstTick} on.
 *
 * @param holders the workers that may have the payloads of its references
 */
public record RecordedOutputs(
    int streamId, long firstTick, List<Output> outputs, List<String> holders) {

  /**
   * The limit of one status and of one resolution. Statuses and assignments share a connection with
   * the polls, so a larger one would make its worker count as down.
   */
  public static final long MAX_PAYLOAD_BYTES = 256 << 10;

  /**
   * The output from the end of the previous one until before {@code endTick}.
   *
   * @param isReference true if {@code payload} is only the length and the CRC-32C of the payload
   */
  public record Output(long endTick, ValueKind kind, byte[] payload, boolean isReference) {
    private static final int REFERENCE_BYTES = 2 * Integer.BYTES;

    public Output(long endTick, ValueKind kind, byte[] payload) {
      this(endTick, kind, payload, false);
    }

    public boolean hasSameValue(Output other) {
      return isReference == other.isReference
          ? kind == other.kind && Arrays.equals(payload, other.payload)
          : isReference
              ? other.hasSameValue(this)
              : payload.length > REFERENCE_BYTES && toReference().hasSameValue(other);
    }

    /** Returns a reference to this output, unless that would not be smaller. */
    public Output toReference() {
      if (payload.length <= REFERENCE_BYTES) {
        return this;
      }
      CRC32C crc = new CRC32C();
      crc.update(payload);
      ByteBuffer digest = ByteBuffer.allocate(REFERENCE_BYTES);
      digest.putInt(payload.length).putInt((int) crc.getValue());
      return new Output(endTick, kind, digest.array(), true);
    }

    public Output withEndTick(long newEndTick) {
      return new Output(newEndTick, kind, payload, isReference);
    }
  }

  /** Returns these outputs with references for all but the newest {@code maxBytes} of payloads. */
  public RecordedOutputs limitPayloads(long maxBytes) {
    List<Output> limited = new ArrayList<>();
    long sizeBytes = 0;
    for (Output output : outputs.reversed()) {
      sizeBytes += output.payload().length;
      limited.add(sizeBytes <= maxBytes ? output : output.toReference());
    }
    return new RecordedOutputs(streamId, firstTick, List.copyOf(limited.reversed()), holders);
  }

  /** Returns these outputs, followed by failed ones until before {@code endTick}. */
  public RecordedOutputs appendFailures(long endTick) {
    List<Output> extended = new ArrayList<>(outputs);
    extended.add(new Output(endTick, ValueKind.FAILED, new byte[0]));
    return new RecordedOutputs(streamId, firstTick, List.copyOf(extended), holders);
  }

  public boolean hasReferences() {
    return outputs.stream().anyMatch(Output::isReference);
  }

  public long countPayloadBytes() {
    return outputs.stream().mapToLong(output -> output.payload().length).sum();
  }

  /** Returns the outputs after the last reference, or null if there are none. */
  public @Nullable RecordedOutputs withoutReferences() {
    int index = outputs.size();
    while (index > 0 && !outputs.get(index - 1).isReference()) {
      index--;
    }
    return index == outputs.size()
        ? null
        : new RecordedOutputs(
            streamId,
            index == 0 ? firstTick : outputs.get(index - 1).endTick(),
            List.copyOf(outputs.subList(index, outputs.size())),
            List.of());
  }

  public long getEndTick() {
    return outputs.isEmpty() ? firstTick : outputs.getLast().endTick();
  }

  public @Nullable Output findOutput(long tick) {
    if (tick < firstTick || tick >= getEndTick()) {
      return null;
    }
    int index =
        Collections.binarySearch(
            outputs,
            new Output(tick + 1, ValueKind.ABSENT, new byte[0]),
            Comparator.comparingLong(Output::endTick));
    return outputs.get(index < 0 ? -index - 1 : index);
  }
}
