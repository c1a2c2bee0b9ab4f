package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one tick of one input group contains. The gateways of the group agree on it.
 *
 * @param streamIds the inputs that are present, ascending
 * @param endOffsets where the payload of each ends in {@code payloads}
 * @param outcome ends the group's open attempt
 * @param attempt opens an attempt: the deciding group's proposal, or another group's yes vote
 * @param extraTickCount the following ticks that this record decides too; only a record without
 *     inputs has any
 * @param change alters the group's configuration, a fixed number of ticks later
 * @param part which of the tick's inputs it is for. A log of decided ticks has only whole records
 */
public record SealRecord(
    long tick,
    int[] streamIds,
    int[] endOffsets,
    byte[] payloads,
    ActivationAttempt.@Nullable Outcome outcome,
    @Nullable ActivationAttempt attempt,
    @Since(2) long extraTickCount,
    @Since(3) GroupConfiguration.@Nullable Change change,
    @Since(3) Part part) {

  /**
   * A tick with delayed links is decided in two parts, so that a late link delays no other input.
   */
  public enum Part {
    WHOLE,
    /** Everything but the delayed links. */
    SENSORS,
    /** Only the delayed links. It counts if the tick's other record is {@link #SENSORS}. */
    LINKS
  }

  /** Returns one record for a range of ticks without inputs. */
  public static SealRecord createEmpty(long firstTick, long endTick) {
    return new SealRecord(
        firstTick,
        new int[0],
        new int[0],
        new byte[0],
        null,
        null,
        endTick - firstTick - 1,
        null,
        Part.WHOLE);
  }

  /** Returns this record with other entries. */
  public SealRecord withEntries(
      ActivationAttempt.@Nullable Outcome newOutcome,
      @Nullable ActivationAttempt newAttempt,
      GroupConfiguration.@Nullable Change newChange) {
    return new SealRecord(
        tick,
        streamIds,
        endOffsets,
        payloads,
        newOutcome,
        newAttempt,
        extraTickCount,
        newChange,
        part);
  }

  public SealRecord withPart(Part newPart) {
    return new SealRecord(
        tick, streamIds, endOffsets, payloads, outcome, attempt, extraTickCount, change, newPart);
  }

  /** Returns the tick of the next record. */
  public long getEndTick() {
    return tick + 1 + extraTickCount;
  }

  /** Returns true if the record has neither inputs nor entries. */
  public boolean isEmpty() {
    return streamIds.length == 0 && !hasEntries();
  }

  /** Returns true if the record has a step of an activation, or a change of the configuration. */
  public boolean hasEntries() {
    return outcome != null || attempt != null || change != null;
  }

  public boolean hasInput(int streamId) {
    return Arrays.binarySearch(streamIds, streamId) >= 0;
  }

  /** Makes {@code target} a view of a stream's input, or absent. */
  public void readInput(int streamId, Value target) {
    int index = Arrays.binarySearch(streamIds, streamId);
    if (index < 0) {
      target.setMarker(ValueKind.ABSENT);
    } else {
      readInputAt(index, target);
    }
  }

  /** Makes {@code target} a view of the input of {@code streamIds[index]}. */
  public void readInputAt(int index, Value target) {
    int offset = index == 0 ? 0 : endOffsets[index - 1];
    target.wrap(ValueKind.PRESENT, payloads, offset, endOffsets[index] - offset);
  }
}
