package io.bumpless.gateway.delivery.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.gateway.delivery.log.ResultStore.Origin;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResultStoreTest {
  private static final int GROUP_ID = 1;
  private static final int TICK_BYTES = 100;
  private static final long LIMIT_BYTES = 64_000;

  private static final DelayedLink LINK = new DelayedLink("producer", 1, 1, List.of("consumers"));

  private final MemoryStorage storage = new MemoryStorage();

  @Test
  void findsTheLastFailedCommandWithoutCompletingTheFile() throws IOException {
    ResultStore store = openStore();
    store.appendBlocks(
        Origin.LOCAL,
        List.of(
            createBlock(10, 20, ValueKind.FAILED),
            createBlock(20, 23, ValueKind.ABSENT, ValueKind.FAILED, ValueKind.ABSENT),
            createBlock(23, 30, ValueKind.ABSENT)));

    assertThat(FailedCommands.findLastTick(storage, 5)).isEqualTo(21);
    assertThat(FailedCommands.findLastTick(storage, 21)).isZero();
    assertThat(storage.open(storage.list("").getFirst(), Storage.AccessPattern.RANDOM).getSize())
        .isEqualTo(store.getSizeBytes());
  }

  @Test
  void readsBlocksOfBothOriginsInTickOrderAfterRestart() throws IOException {
    ResultStore store = openStore();
    store.appendBlocks(Origin.LOCAL, List.of(createBlock(30), createBlock(50)));
    store.appendBlocks(Origin.PEER, List.of(createBlock(20), createBlock(10)));

    ResultPage page =
        openStore().readPage(new ResultRange(GROUP_ID, 15, 65, 1 << 20), List.of(createBlock(60)));

    assertThat(page.blocks)
        .extracting(ResultBlock::firstTick)
        .containsExactly(15L, 20L, 30L, 50L, 60L);
    assertThat(page.blocks).allMatch(block -> block.ticks().getFirst()[0] == block.firstTick());
    assertThat(page.blocks.getLast().endTick()).isEqualTo(65);
  }

  @Test
  void keepsBlocksBeforeTornTail() throws IOException {
    openStore().appendBlocks(Origin.LOCAL, List.of(createBlock(0), createBlock(10)));
    overwriteByte(1_500);

    assertThat(readAll(openStore()).blocks).extracting(ResultBlock::firstTick).containsExactly(0L);
  }

  @Test
  void reportsCorruptBlockAndServesTheOthers() throws IOException {
    openStore()
        .appendBlocks(Origin.LOCAL, List.of(createBlock(0), createBlock(10), createBlock(20)));
    ResultStore store = openStore();
    overwriteByte(1_500);

    ResultPage page = readAll(store);

    assertThat(page.blocks).extracting(ResultBlock::firstTick).containsExactly(0L, 20L);
    assertThat(page.lostRanges)
        .containsExactly(new ResultPage.LostRange("results-000000000000", 10, 20));
  }

  @Test
  void deletesOldestFilesBeyondSizeAndAge() throws IOException {
    ResultStore store = openStore();
    for (long tick = 0; tick < 2_000; tick += 10) {
      store.appendBlocks(Origin.LOCAL, List.of(createBlock(tick)));
      store.deleteExpiredSegments(0);
    }
    assertThat(storage.getSizeBytes()).isBetween(LIMIT_BYTES * 9 / 10, LIMIT_BYTES);

    store.deleteExpiredSegments(1_900);

    assertThat(readAll(store).blocks.getFirst().firstTick()).isBetween(1_850L, 1_900L);
    assertThat(readAll(store).blocks.getLast().endTick()).isEqualTo(2_000);
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    ByteBuffer header = ByteBuffer.allocate(64);
    ChecksummedFrame.put(ByteBuffer.allocate(Integer.BYTES).putInt(0, 9), header);
    storage.open("results-000000000000", Storage.AccessPattern.RANDOM).write(0, header.flip());

    assertThatThrownBy(this::openStore)
        .hasMessageContainingAll("version 9", "version " + SegmentFile.FORMAT_VERSION);
  }

  private ResultStore openStore() throws IOException {
    ResultStore store = new ResultStore(storage, LIMIT_BYTES);
    store.recoverSegments((_, _) -> {});
    return store;
  }

  private void overwriteByte(long position) throws IOException {
    storage
        .open(storage.list("").getFirst(), Storage.AccessPattern.RANDOM)
        .write(position, ByteBuffer.wrap(new byte[] {-1}));
  }

  /**
   * Returns a block with one delayed link, and one substation whose commands have {@code kinds}.
   */
  private static ResultBlock createBlock(long firstTick, long endTick, ValueKind... kinds) {
    List<byte[]> ticks = new ArrayList<>();
    for (ValueKind kind : kinds) {
      Value command = new Value();
      command.setMarker(kind);
      CycleRecord record = new CycleRecord();
      record.setAnswer(CycleRecord.NO_INPUT, InputHasher.NO_HASH);
      record.setCommand(1, 0, command);
      BatchBuffer results = new BatchBuffer();
      results.reserveBytes(1).put((byte) 1);
      record.writeTo(results);
      ticks.add(results.takeBytes());
    }
    return new ResultBlock(
        GROUP_ID, firstTick, endTick, 1, 100_000, List.of("a"), List.of(LINK), ticks);
  }

  private static ResultPage readAll(ResultStore store) throws IOException {
    return store.readPage(new ResultRange(GROUP_ID, 0, Long.MAX_VALUE, 1 << 20), List.of());
  }

  /** Returns ten ticks, each of which starts with its own number. */
  private static ResultBlock createBlock(long firstTick) {
    List<byte[]> ticks =
        LongStream.range(firstTick, firstTick + 10)
            .mapToObj(tick -> Arrays.copyOf(new byte[] {(byte) tick}, TICK_BYTES))
            .toList();
    return new ResultBlock(
        GROUP_ID, firstTick, firstTick + 10, 1, 100_000, List.of("a"), List.of(), ticks);
  }
}
