package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputArchiveTest {
  private static final int GROUP_ID = 1;
  private static final int SEGMENT_BYTES = 1024;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode node = simulation.addNode("gateway", LogOwner::new);
  private SealLog log;

  private final class LogOwner implements Role {
    LogOwner(Environment environment) {
      log =
          new SealLog(
              environment,
              new GatewaySettings(
                  1 << 30, SEGMENT_BYTES, GatewaySettings.DEFAULT.resultRetention()));
    }

    @Override
    public void start() throws IOException {
      log.open();
    }

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public boolean finishTurn() {
      log.flush();
      return false;
    }
  }

  @BeforeEach
  void sealAndTruncate() {
    node.start();
    for (long tick = 1; tick <= 200; tick++) {
      sealTick(tick);
    }
    assertThat(node.getStorage().list("inputs-")).hasSizeGreaterThan(5);
    node.crash();
    node.start();
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void readsTheLastRecordOfEachTickFromArchivedAndLiveSegments() {
    assertThat(readRecords(20, 1000)).hasSize(181).allMatch(each -> each.payloads()[0] == 2);
  }

  @Test
  void deletesTheOldestSegmentsByAgeAndBySize() {
    node.execute(() -> log.getArchive().deleteExpiredSegments(100, Long.MAX_VALUE));
    assertThat(readRecords(1, 200).getFirst().tick())
        .isBetween(70L, 100L)
        .isEqualTo(log.getArchive().getFirstTick());

    node.execute(() -> log.getArchive().deleteExpiredSegments(0, 2 * SEGMENT_BYTES));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(node.getStorage().list("inputs-")).hasSize(2);
  }

  @Test
  void firstTickIsThatOfALiveSegmentThatPrecedesACopy() {
    node.execute(() -> log.getArchive().deleteExpiredSegments(Long.MAX_VALUE, 0));
    node.execute(() -> appendRecord(GROUP_ID, 201, 1));
    simulation.runFor(Duration.ofSeconds(1));
    long expectedTick = log.getArchive().getFirstTick();

    node.execute(
        () ->
            log.getArchive()
                .storeRecords(Map.of(GROUP_ID, List.of(createRecord(300, 1))), () -> {}));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(readRecords(300, 301)).hasSize(1);
    assertThat(log.getArchive().getFirstTick()).isPositive().isEqualTo(expectedTick);
  }

  /** The file's last record replaces one of its first block. */
  @Test
  void pagesAfterTheFirstReadOnlyTheirPartOfAFile() {
    List<SealRecord> records = new ArrayList<>();
    for (long tick = 1000; tick < 101_000; tick++) {
      records.add(createRecord(tick, 1));
    }
    records.add(createRecord(1010, 2));
    node.execute(() -> log.getArchive().storeRecords(Map.of(GROUP_ID, records), () -> {}));
    simulation.runFor(Duration.ofSeconds(1));
    long initialBytes = node.getStorage().getReadBytes();

    List<SealRecord> pages = new ArrayList<>();
    for (long tick = 1000; tick < 101_000; tick += 5000) {
      pages.addAll(readRecords(tick, tick + 5000));
    }

    assertThat(node.getStorage().getReadBytes() - initialBytes)
        .isLessThan(6 * log.getArchive().getSizeBytes());
    assertThat(pages.stream().map(SealRecord::tick).toList())
        .isEqualTo(LongStream.range(1000, 101_000).boxed().toList());
    assertThat(readRecords(1010, 1011).getFirst().payloads()).containsExactly(2);
  }

  private static SealRecord createRecord(long tick, int payload) {
    return new SealRecord(
        tick,
        new int[] {5},
        new int[] {1},
        new byte[] {(byte) payload},
        null,
        null,
        0,
        null,
        SealRecord.Part.WHOLE);
  }

  private void sealTick(long tick) {
    node.execute(
        () -> {
          appendRecord(GROUP_ID, tick, 1);
          appendRecord(GROUP_ID, tick, 2);
          log.truncateBefore(appendRecord(GROUP_ID + 1, tick, 3));
        });
    simulation.runFor(Duration.ofMillis(50));
  }

  private long appendRecord(int groupId, long tick, int payload) {
    return log.append(
        new SealLogEntry.Estimated(
            groupId, new GroupMessage.Estimate(1, true, createRecord(tick, payload))));
  }

  private List<SealRecord> readRecords(long firstTick, long endTick) {
    List<SealRecord> records = new ArrayList<>();
    node.execute(
        () ->
            log.getArchive()
                .readPage(
                    List.of(new ResultPeerMessage.FetchResults(GROUP_ID, firstTick, endTick)),
                    1 << 20,
                    page -> records.addAll(page.getRecords(GROUP_ID))));
    simulation.runFor(Duration.ofSeconds(1));
    return records;
  }
}
