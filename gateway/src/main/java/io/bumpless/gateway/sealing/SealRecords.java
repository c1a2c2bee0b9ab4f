package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SealRecord.Part;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Compares and merges the records that members have for one tick. */
final class SealRecords {
  private static final Codec<SealRecord> CODEC = Codec.of(SealRecord.class);

  private static final BinaryOperator<ActivationAttempt.Outcome> LATER_OUTCOME =
      BinaryOperator.maxBy(Comparator.comparingLong(outcome -> outcome.epoch().activationTick()));

  private static final BinaryOperator<ActivationAttempt> LATER_ATTEMPT =
      BinaryOperator.maxBy(
          Comparator.<ActivationAttempt>comparingLong(attempt -> attempt.epoch().number())
              .thenComparingLong(attempt -> attempt.epoch().activationTick())
              .thenComparingInt(attempt -> attempt.earlierEpochs().size()));

  private static final BinaryOperator<Membership> LATER_MEMBERSHIP =
      BinaryOperator.maxBy(Comparator.comparingLong(Membership::version));

  private static final BinaryOperator<String> LOWER_NAME = BinaryOperator.minBy(String::compareTo);

  private static final BinaryOperator<GroupConfiguration.Change> MERGED_CHANGE =
      SealRecords::mergeChanges;

  private SealRecords() {}

  static boolean areEqual(SealRecord first, SealRecord second) {
    return first.tick() == second.tick()
        && first.part() == second.part()
        && first.extraTickCount() == second.extraTickCount()
        && Arrays.equals(first.streamIds(), second.streamIds())
        && Arrays.equals(first.endOffsets(), second.endOffsets())
        && Arrays.equals(first.payloads(), second.payloads())
        && (!(first.hasEntries() || second.hasEntries())
            || Arrays.equals(
                CODEC.encode(removeInputs(first)), CODEC.encode(removeInputs(second))));
  }

  /**
   * Returns the inputs and entries of both records, or the shorter of two ranges. Of two payloads
   * of one stream it takes that of {@code first}. The entries do not depend on the order.
   */
  static SealRecord merge(SealRecord first, SealRecord second) {
    if (first.isEmpty() && second.isEmpty() && first.part() == second.part()) {
      return first.extraTickCount() <= second.extraTickCount() ? first : second;
    }
    return mergeInputs(first, second)
        .withEntries(
            mergeEntries(first.outcome(), second.outcome(), LATER_OUTCOME),
            mergeEntries(first.attempt(), second.attempt(), LATER_ATTEMPT),
            mergeEntries(first.change(), second.change(), MERGED_CHANGE))
        .withPart(first.part() == Part.WHOLE ? second.part() : first.part());
  }

  /** Returns the whole record of a tick that was decided in two parts. */
  static SealRecord joinParts(SealRecord sensors, SealRecord links) {
    return (links.isEmpty() ? sensors : merge(sensors, links)).withPart(Part.WHOLE);
  }

  static SealRecord removeInputs(SealRecord sealed) {
    return SealRecord.createEmpty(sealed.tick(), sealed.getEndTick())
        .withEntries(sealed.outcome(), sealed.attempt(), sealed.change());
  }

  /** Adds the inputs of {@code second} that {@code first} lacks, as far as they fit a record. */
  private static SealRecord mergeInputs(SealRecord first, SealRecord second) {
    int[] secondIds = second.streamIds();
    BitSet addedIndexes = new BitSet();
    int sizeBytes = first.payloads().length;
    Value value = new Value();
    for (int index = 0; index < secondIds.length; index++) {
      second.readInputAt(index, value);
      if (!first.hasInput(secondIds[index]) && sizeBytes + value.length() <= TickInputs.MAX_BYTES) {
        addedIndexes.set(index);
        sizeBytes += value.length();
      }
    }
    int[] firstIds = first.streamIds();
    var builder = new SealRecordBuilder(firstIds.length + addedIndexes.cardinality(), sizeBytes);
    int firstIndex = 0;
    int secondIndex = addedIndexes.nextSetBit(0);
    while (firstIndex < firstIds.length || secondIndex >= 0) {
      if (secondIndex < 0
          || (firstIndex < firstIds.length && firstIds[firstIndex] < secondIds[secondIndex])) {
        first.readInputAt(firstIndex, value);
        builder.addInput(firstIds[firstIndex++], value.array(), value.offset(), value.length());
      } else {
        second.readInputAt(secondIndex, value);
        builder.addInput(secondIds[secondIndex], value.array(), value.offset(), value.length());
        secondIndex = addedIndexes.nextSetBit(secondIndex + 1);
      }
    }
    return builder.buildRecord(first.tick());
  }

  private static GroupConfiguration.Change mergeChanges(
      GroupConfiguration.Change first, GroupConfiguration.Change second) {
    return new GroupConfiguration.Change(
        mergeEntries(first.membership(), second.membership(), LATER_MEMBERSHIP),
        mergeEntries(first.slowMember(), second.slowMember(), LOWER_NAME));
  }

  private static <T> @Nullable T mergeEntries(
      @Nullable T first, @Nullable T second, BinaryOperator<T> merger) {
    if (first == null) {
      return second;
    }
    return second == null ? first : merger.apply(first, second);
  }
}
