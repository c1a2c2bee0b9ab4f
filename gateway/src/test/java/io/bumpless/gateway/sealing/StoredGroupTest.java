package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.SealRecord;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StoredGroupTest {
  private final StoredGroup group = new StoredGroup(0);

  @Test
  void retainsLessMemoryPerRecordThanTheRunningIndex() {
    int recordCount = 500_000;
    long initialBytes = measureLiveBytes();
    for (int tick = 0; tick < recordCount; tick++) {
      addDecision(
          new SealRecord(
              tick,
              new int[] {1},
              new int[] {8},
              new byte[8],
              null,
              null,
              0,
              null,
              SealRecord.Part.WHOLE),
          tick);
    }

    assertThat((measureLiveBytes() - initialBytes) / recordCount).isLessThan(40);
    assertThat(group.decided.findRecord(0)).isNotNull();
  }

  @Test
  void laterRecordsAndBasesReplaceTheRecordsThatStartWithinThem() {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Long, StoredRecords.Entry> expected = new TreeMap<>();
    for (int position = 0; position < 5_000; position++) {
      long tick = random.nextLong(2_000);
      if (random.nextInt(500) == 0) {
        group.applyEntry(
            new SealLogEntry.Base(0, tick, ActivationState.INITIAL, List.of()), position);
        expected.headMap(tick).clear();
      } else {
        long endTick = tick + (random.nextInt(100) == 0 ? random.nextInt(1, 700) : 1);
        SealRecord sealed = SealRecord.createEmpty(tick, endTick);
        addDecision(sealed, position);
        expected.subMap(tick, endTick).clear();
        expected.put(
            tick,
            new StoredRecords.Entry(
                sealed, RecordLocation.ofWhole(position), RecordIndex.EMPTY_RECORD_BYTES));
      }
    }

    assertThat(expected).hasSizeGreaterThan(20);
    for (long tick = 0; tick < 3_000; tick++) {
      assertThat(group.decided.findRecord(tick))
          .usingRecursiveComparison()
          .isEqualTo(expected.get(tick));
    }
  }

  private void addDecision(SealRecord sealed, long position) {
    group.applyEntry(SealLogEntry.Proposed.ofDecided(0, sealed), position);
    group.applyEntry(
        new SealLogEntry.Chosen(0, sealed.tick(), position, RecordLocation.NO_POSITION), position);
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
