package io.bumpless.worker.snapshot;

import static io.bumpless.worker.snapshot.ChainFixture.STREAM_ID;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.StateCopies;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StoredSnapshot;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.sdk.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalSnapshotTest {
  private static final int WORD_COUNT = 1 << 19;
  private static final long STATE_BYTES = (long) WORD_COUNT * Long.BYTES;
  private static final long INTERVAL_US = 10_000_000;

  private final Random random = new Random(1);

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  /** Steps go on while snapshots are written, tables grow, steps fail, and the power is cut. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyStoredSnapshotHasTheBytesAndDigestOfTheWholeState(long seed) throws IOException {
    random.setSeed(new SplittableRandom(seed).nextLong());
    int recordBytes = List.of(8, 12, 13, 64, 9000).get(random.nextInt(5));
    int recordCount = 1 + random.nextInt(3_000_000 / recordBytes);
    try (ChainFixture fixture = new ChainFixture(seed, recordBytes, recordCount, 6)) {
      fixture.writeCut();
      long cutTick = fixture.tick;
      for (int round = 0; round < 30; round++) {
        runRandomSteps(fixture);
        fixture.startSnapshot(INTERVAL_US);
        runRandomSteps(fixture);
        fixture.simulation.runFor(Duration.ofNanos(1L << random.nextInt(18, 29)));
        if (random.nextInt(8) == 0) {
          fixture.restartNode();
          fixture.loadState(cutTick);
        }
        assertThat(fixture.getStore().getTicks(STREAM_ID)).contains(cutTick);
        fixture.checkSnapshots();
        cutTick = random.nextBoolean() ? fixture.getStore().getTicks(STREAM_ID).last() : cutTick;
        fixture.getStore().deleteRange(STREAM_ID, 0, cutTick);
      }
      fixture.finishWrites();
      fixture.checkSnapshots();
      assertThat(fixture.simulation.getPathCount(SnapshotPath.DELTA_WRITTEN)).isPositive();
      assertThat(fixture.corruptTicks).isEmpty();

      fixture.state.close();
      fixture.getWriter().endUnusedChains();
      fixture.getStore().retainComponents(_ -> false);
      fixture.finishWrites();
      assertThat(fixture.listFiles()).isEmpty();
    }
  }

  @Test
  void deltaCostsWhatWasWritten() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      long baseBytes = fixture.node.getStorage().getSizeBytes();
      writeScatteredWords(fixture, 1000);
      // A thousand writes of one word are one patch.
      fixture.runStep(
          tables -> LongStream.range(0, 1000).forEach(value -> tables.get(1).setLong(7, 0, value)));

      fixture.writeCut();

      assertThat(fixture.node.getStorage().getSizeBytes() - baseBytes).isBetween(15_000L, 17_000L);
      fixture.checkSnapshots();
    }
  }

  @Test
  void compactionBoundsTheChain() throws IOException {
    try (ChainFixture fixture = createStoredFixture(4)) {
      for (int count = 0; count < 20; count++) {
        writeScatteredWords(fixture, 100);
        fixture.writeCut();
        assertThat(fixture.listFiles()).hasSizeLessThanOrEqualTo(4);
      }
      assertThat(fixture.simulation.getPathCount(SnapshotPath.DELTAS_COMPACTED)).isBetween(5L, 7L);
      fixture.restartNode();
      fixture.checkSnapshots();
    }
  }

  @Test
  void restartedReplicaContinuesItsChain() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      writeScatteredWords(fixture, 100);
      fixture.writeCut();
      fixture.restartNode();
      fixture.loadState(fixture.tick);
      writeScatteredWords(fixture, 100);

      fixture.writeCut();

      assertThat(fixture.listFiles()).hasSize(3);
      assertThat(fixture.node.getStorage().getSizeBytes()).isLessThan(STATE_BYTES + 10_000);
      fixture.checkSnapshots();
    }
  }

  /** Its size needs eight of these intervals. */
  @Test
  void stateThatIsRewrittenIsStoredWholeAtTheTicksOfALongerInterval() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      List<Long> writtenTicks = new ArrayList<>();
      for (int count = 0; count < 24; count++) {
        long[] words = random.longs(WORD_COUNT / 2).toArray();
        fixture.runStep(tables -> tables.get(1).setLongs(0, 0, words, 0, words.length));
        fixture.runStep(_ -> {});
        assertThat(fixture.state.getWriteLogBytes()).isEmpty();
        fixture.startSnapshot(50_000);
        fixture.finishWrites();
        if (fixture.getStore().getTicks(STREAM_ID).contains(fixture.tick)) {
          writtenTicks.add(fixture.tick - ChainFixture.FIRST_TICK);
          fixture.getStore().deleteRange(STREAM_ID, 0, fixture.tick);
        }
      }
      assertThat(writtenTicks).containsExactly(8L, 16L, 24L);
      fixture.checkSnapshots();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void corruptLayerRevokesTheSnapshotsOnTopOfIt(int layerIndex) throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      for (int count = 0; count < 2; count++) {
        writeScatteredWords(fixture, 100);
        fixture.writeCut();
      }
      flipFirstByte(fixture, listLayers(fixture, fixture.tick).get(layerIndex));

      fixture.restartNode();

      assertThat(fixture.getStore().getTicks(STREAM_ID)).hasSize(layerIndex);
      fixture.checkSnapshots();
    }
  }

  @Test
  void snapshotAfterAFailedReadDoesNotBuildOnTheCorruptFile() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      writeScatteredWords(fixture, 100);
      fixture.writeCut();
      flipFirstByte(fixture, listLayers(fixture, fixture.tick).getFirst());
      DiskSnapshot bytesOfState = fixture.findSnapshot(fixture.tick);
      assertThat(
              bytesOfState.read(
                  0, new byte[ReadableSnapshot.BLOCK_BYTES], 0, ReadableSnapshot.BLOCK_BYTES))
          .isFalse();
      fixture.getStore().revokeUnreadable(bytesOfState);
      assertThat(fixture.getStore().getTicks(STREAM_ID)).isEmpty();

      fixture.writeCut();

      assertThat(fixture.listFiles()).hasSize(1);
      fixture.checkSnapshots();
    }
  }

  @Test
  void deltaWithoutItsParentIsDeletedAtTheStart() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      fixture.writeCut();
      fixture.node.getStorage().delete(listLayers(fixture, fixture.tick).getFirst().fileName());

      fixture.restartNode();
      fixture.finishWrites();

      assertThat(fixture.getStore().getTicks(STREAM_ID)).isEmpty();
      assertThat(fixture.listFiles()).isEmpty();
    }
  }

  @Test
  void revokedParentStaysRevokedAfterARestartAndKeepsItsChildReadable() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      long parentTick = fixture.tick;
      writeScatteredWords(fixture, 100);
      fixture.startSnapshot(INTERVAL_US);
      fixture.finishWrites();
      fixture.getStore().revokeRange(STREAM_ID, parentTick, parentTick + 1);
      fixture.finishWrites();

      fixture.restartNode();

      assertThat(fixture.getStore().getTicks(STREAM_ID)).containsExactly(fixture.tick);
      fixture.checkSnapshots();
    }
  }

  /** The parent on disk differs from the state in a word that no step writes. */
  @Test
  void compactionFindsCorruptMemoryAndKeepsTheChain() throws IOException {
    try (ChainFixture fixture = createStoredFixture(1)) {
      // The first block of a snapshot is read for each delta, because it holds the header.
      fixture.runStep(tables -> tables.getFirst().grow(ReadableSnapshot.BLOCK_BYTES / 2));
      fixture.writeCut();
      assertThat(fixture.corruptTicks).isEmpty();
      byte[] expected = StateCopies.copyToBytes(fixture.state);
      fixture.state.flipBit(Byte.SIZE * 2L * ReadableSnapshot.BLOCK_BYTES);

      fixture.writeCut();

      assertThat(fixture.corruptTicks).containsExactly(fixture.tick);
      fixture.snapshotsByTick.put(fixture.tick, expected);
      fixture.checkSnapshots();
    }
  }

  @Test
  void operatorReadsACutInPartsWhileLaterCutsCompactItsChain() throws IOException {
    try (ChainFixture fixture = createStoredFixture(4)) {
      writeScatteredWords(fixture, 10_000);
      fixture.writeCut();
      long cutTick = fixture.tick;
      CheckpointArchive archive = fixture.getStore().getArchive();
      StoredSnapshot snapshot =
          archive.findSnapshots(new SnapshotQuery(List.of(STREAM_ID), cutTick)).getFirst();
      assertThat(snapshot.tick()).isEqualTo(cutTick);

      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      while (bytes.size() < snapshot.sizeBytes()) {
        StateResult part =
            archive.readPart(new StateOperation.ReadSnapshot(STREAM_ID, cutTick, bytes.size()));
        bytes.write(((StateResult.Completed) part).bytes());
        writeScatteredWords(fixture, 100);
        fixture.writeCut();
      }

      assertThat(Arrays.mismatch(bytes.toByteArray(), fixture.snapshotsByTick.get(cutTick)))
          .isEqualTo(-1);
    }
  }

  @Test
  void archiveGetsOneWholeSnapshotPerInterval() throws IOException {
    try (ChainFixture fixture = createStoredFixture(64)) {
      CheckpointArchive archive = fixture.getStore().getArchive();
      fixture.tick = archive.getIntervalTicks() - 3;
      for (int count = 0; count < 15; count++) {
        writeScatteredWords(fixture, 100);
        fixture.writeCut();
      }
      fixture.getWriter().discardPendingSnapshots(STREAM_ID);
      fixture.getStore().retainComponents(_ -> false);
      fixture.finishWrites();

      assertThat(fixture.listFiles()).singleElement().asString().startsWith("archived-");
      assertThat(archive.findSnapshots(new SnapshotQuery(List.of(STREAM_ID), Long.MAX_VALUE)))
          .extracting(StoredSnapshot::tick)
          .containsExactly(archive.getIntervalTicks());
    }
  }

  private static ChainFixture createStoredFixture(int maxDeltaCount) {
    ChainFixture fixture = new ChainFixture(1, Long.BYTES, WORD_COUNT, maxDeltaCount);
    fixture.writeCut();
    return fixture;
  }

  private void writeScatteredWords(ChainFixture fixture, int wordCount) {
    fixture.runStep(
        tables -> {
          for (int count = 0; count < wordCount; count++) {
            tables.get(1).setLong(random.nextInt(WORD_COUNT), 0, random.nextLong());
          }
        });
  }

  private void runRandomSteps(ChainFixture fixture) {
    for (int count = random.nextInt(3); count > 0; count--) {
      boolean isFailing = random.nextInt(5) == 0;
      boolean hasSucceeded =
          fixture.runStep(
              tables -> {
                tables.forEach(this::writeRandomRecords);
                if (isFailing) {
                  throw new IllegalStateException("planned failure");
                }
              });
      assertThat(hasSucceeded).isNotEqualTo(isFailing);
    }
  }

  private void writeRandomRecords(Table table) {
    int recordBytes = table.getRecordBytes();
    if (table.getRecordCount() == 0 || random.nextInt(6) == 0) {
      try {
        table.grow(random.nextInt(2 + random.nextInt(80_000) / recordBytes));
      } catch (IllegalStateException _) {
        // The table is fixed or full.
      }
    }
    for (int count = random.nextInt(100); count > 0 && table.getRecordCount() > 0; count--) {
      long index = random.nextLong(table.getRecordCount());
      int offset = random.nextInt(recordBytes - Long.BYTES + 1);
      long maxWordCount = ((table.getRecordCount() - index) * recordBytes - offset) / Long.BYTES;
      int wordCount = 1 + random.nextInt(random.nextInt(400) == 0 ? 20_000 : 4);
      long[] words = random.longs(Math.min(wordCount, maxWordCount)).toArray();
      table.setLongs(index, offset, words, 0, words.length);
    }
  }

  private static List<DiskSnapshot.Layer> listLayers(ChainFixture fixture, long tick) {
    TransferMessage.Selector selector = new TransferMessage.Selector(STREAM_ID, tick, tick, null);
    return requireNonNull(fixture.getStore().findSnapshotNode(selector)).listLayers();
  }

  private static void flipFirstByte(ChainFixture fixture, DiskSnapshot.Layer layer)
      throws IOException {
    try (StorageFile file =
        fixture.node.getStorage().open(layer.fileName(), Storage.AccessPattern.RANDOM)) {
      ByteBuffer first = ByteBuffer.allocate(1);
      file.read(0, first);
      file.write(0, ByteBuffer.wrap(new byte[] {(byte) ~first.get(0)}));
      file.sync();
    }
  }
}
