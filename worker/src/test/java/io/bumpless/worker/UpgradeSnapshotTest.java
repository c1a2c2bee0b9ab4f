package io.bumpless.worker;

import static io.bumpless.worker.ScriptedEdge.FIRST_TICK;
import static io.bumpless.worker.ScriptedEdge.SNAPSHOT_INTERVAL_TICKS;
import static io.bumpless.worker.ScriptedEdge.UPSTREAM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.storage.AtomicFile;
import io.bumpless.worker.snapshot.CheckpointFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UpgradeSnapshotTest {
  private static final long CUT_TICK = FIRST_TICK - 1 + SNAPSHOT_INTERVAL_TICKS;
  private static final long UNCUT_TICK = CUT_TICK + SNAPSHOT_INTERVAL_TICKS;

  private final WorkerFixture fixture = new WorkerFixture();

  @Test
  void replacesAnEarlierReleasesSnapshotAfterTheCutWithItsOwnState() throws IOException {
    fixture.upstreamHosts.add("b");
    fixture.prepareEpoch(
        WorkerFixture.createDefinition("upstream", "probe", null, 1, Map.of()),
        WorkerFixture.createDefinition("downstream", "probe", null, 1, Map.of()));
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 2);
    fixture.recordCut();
    SimulatedNode worker = fixture.simulation.getNode("a");
    worker.crash();
    writeEarlierReleasesFiles(worker.getStorage());

    worker.start();
    fixture.sendAssignments();
    fixture.runTicks(SNAPSHOT_INTERVAL_TICKS + 2);

    assertThat(fetchDigest("a", UNCUT_TICK)).isEqualTo(fetchDigest("b", UNCUT_TICK));
    assertThat(fetchDigest("a", CUT_TICK)).isEqualTo(fetchDigest("b", CUT_TICK));
  }

  private int fetchDigest(String worker, long tick) {
    fixture.getEdge().sendMessage(worker, new WorkerCommand.Poll(0, true));
    fixture.simulation.runFor(Duration.ofMillis(5));
    return requireNonNull(
        requireNonNull(fixture.getEdge().statuses.get(worker)).findDigest(UPSTREAM, tick));
  }

  /** Writes a snapshot that this release would not compute, and an assignment of format 2. */
  private static void writeEarlierReleasesFiles(Storage storage) throws IOException {
    CheckpointFile.Writer snapshot =
        new CheckpointFile.Writer(
            new Environment("a", null, null, null, storage, new SplittableRandom(1)));
    snapshot.startSnapshot(UPSTREAM, UNCUT_TICK);
    snapshot.writeBlocks(new byte[Long.BYTES], 0, Long.BYTES);
    snapshot.finish();
    ByteBuffer assignment =
        new AtomicFile(storage, "assignment", FormatVersions.ASSIGNMENT).read().orElseThrow();
    byte[] content = new byte[assignment.remaining()];
    assignment.get(content);
    new AtomicFile(storage, "assignment", 2).write(content);
  }
}
