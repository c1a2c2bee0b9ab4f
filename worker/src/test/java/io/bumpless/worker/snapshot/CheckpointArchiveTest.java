package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.simulation.MemoryStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckpointArchiveTest {
  private static final int RATE_HZ = 20;
  private static final int STREAM_ID = 7;
  private static final long FIRST_TICK = 36_000_000_123L;
  private static final long DAY_TICKS = 86_400 * RATE_HZ;

  private final MemoryStorage storage = new MemoryStorage();
  private final Environment environment =
      new Environment("worker", new ManualClock(), null, null, storage, new SplittableRandom(1));
  private long nowNs;

  @Test
  void servesASnapshotFromShortlyBeforeAnyTickOfTheLastWeekAfterARestart() throws IOException {
    writeSnapshots(10 * DAY_TICKS, false);
    CheckpointArchive archive = new CheckpointArchive(environment);

    for (long tick = FIRST_TICK + 3 * DAY_TICKS;
        tick < FIRST_TICK + 10 * DAY_TICKS;
        tick += DAY_TICKS / 7) {
      long snapshotTick =
          archive.findSnapshots(new SnapshotQuery(List.of(STREAM_ID), tick)).getFirst().tick();
      assertThat(tick - snapshotTick).isBetween(0L, 5_120L * RATE_HZ);
      var part =
          (StateResult.Completed)
              archive.readPart(new StateOperation.ReadSnapshot(STREAM_ID, snapshotTick, 0));
      assertThat(ByteBuffer.wrap(part.bytes()).getLong()).isEqualTo(snapshotTick);
    }
    assertThat(archive.findSnapshots(new SnapshotQuery(List.of(STREAM_ID), FIRST_TICK + DAY_TICKS)))
        .isEmpty();
    assertThat(storage.list("")).hasSizeBetween(135, 136);
  }

  @Test
  void neverArchivesAFileWithARevokedSnapshot() throws IOException {
    writeSnapshots(DAY_TICKS, true);

    assertThat(storage.list("")).isEmpty();
  }

  @Test
  void keepsReleasedSnapshotUntilItsLeaseExpires() throws IOException {
    CheckpointArchive archive = new CheckpointArchive(environment);
    archive.setRateHz(RATE_HZ);
    long tick = FIRST_TICK + 100 * RATE_HZ;
    String name = writeSnapshot(archive, tick);
    assertThat(archive.findSnapshots(new SnapshotQuery(List.of(STREAM_ID), tick))).hasSize(1);
    archive.releaseFile(name, false);

    assertThat(archive.readPart(new StateOperation.ReadSnapshot(STREAM_ID, tick, 0)))
        .isInstanceOf(StateResult.Completed.class);

    nowNs += Duration.ofMinutes(6).toNanos();
    archive.releaseFile(writeSnapshot(archive, tick + 1), false);
    assertThat(storage.list("")).isEmpty();
  }

  @Test
  void snapshotThatExceedsTheArchiveEvictsNoOther() throws IOException {
    storage.setSpace(new Storage.Space(10_000, 10_000));
    writeSnapshots(DAY_TICKS, false);
    List<String> archivedNames = storage.list("");
    CheckpointArchive archive = new CheckpointArchive(environment);
    archive.setRateHz(RATE_HZ);
    CheckpointFile.Writer writer = new CheckpointFile.Writer(environment);
    long intervalTicks = 5_120L * RATE_HZ;
    writer.startSnapshot(
        STREAM_ID + 1, Math.ceilDiv(FIRST_TICK + DAY_TICKS, intervalTicks) * intervalTicks);
    writer.writeBlocks(new byte[1001], 0, 1001);
    CheckpointFile.Index index = writer.finish();
    archive.addLiveFile(index);

    archive.releaseFile(index.name(), false);

    assertThat(storage.list("")).isNotEmpty().isEqualTo(archivedNames);
  }

  /** Writes and releases a snapshot every 160 seconds, as a region with 2 GiB of state does. */
  private void writeSnapshots(long tickCount, boolean isRevoked) throws IOException {
    CheckpointArchive archive = new CheckpointArchive(environment);
    archive.setRateHz(RATE_HZ);
    for (long tick = FIRST_TICK; tick < FIRST_TICK + tickCount; tick += 160 * RATE_HZ) {
      archive.releaseFile(writeSnapshot(archive, tick), isRevoked);
    }
  }

  private String writeSnapshot(CheckpointArchive archive, long tick) throws IOException {
    CheckpointFile.Writer writer = new CheckpointFile.Writer(environment);
    writer.startSnapshot(STREAM_ID, tick);
    writer.writeBlocks(ByteBuffer.allocate(Long.BYTES).putLong(tick).array(), 0, Long.BYTES);
    CheckpointFile.Index index = writer.finish();
    archive.addLiveFile(index);
    return index.name();
  }

  private final class ManualClock implements Clock {
    @Override
    public long getUnixUs() {
      return nowNs / 1000;
    }

    @Override
    public long getMonotonicNs() {
      return nowNs;
    }

    @Override
    public long getThreadCpuNs() {
      return 0;
    }
  }
}
