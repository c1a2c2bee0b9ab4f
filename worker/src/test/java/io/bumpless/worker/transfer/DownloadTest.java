package io.bumpless.worker.transfer;

import static io.bumpless.worker.transfer.TransferFixture.DESTINATION;
import static io.bumpless.worker.transfer.TransferFixture.DESTINATIONS;
import static io.bumpless.worker.transfer.TransferFixture.ROUTE;
import static io.bumpless.worker.transfer.TransferFixture.SOURCES;
import static io.bumpless.worker.transfer.TransferFixture.STREAM_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a running state, through the production client and server. */
class DownloadTest {
  private static final long TICK = 100;
  private static final int STATE_BYTES = 20 * ReadableSnapshot.BLOCK_BYTES + 5;

  /** Large enough to be read before the vote. */
  private static final int LARGE_STATE_BYTES = 1100 * ReadableSnapshot.BLOCK_BYTES;

  private final TransferFixture fixture = new TransferFixture(1);
  private final Map<String, Integer> sentBytesBySource = new TreeMap<>();
  private byte[] state = new byte[0];

  @Test
  void readsOnlyFromTheNearestSourceAndClosesEverySnapshot() {
    setStates(STATE_BYTES);

    assertCompletes(startDownload(DESTINATION, ROUTE));

    assertThat(sentBytesBySource).containsExactly(Map.entry("a", STATE_BYTES));
    fixture.simulation.runFor(Duration.ofMillis(10));
    assertThat(SOURCES).map(name -> fixture.getRole(name).closedSnapshotCount).containsOnly(1);
  }

  @Test
  void continuesAtTheFirstMissingBlockWhenTheSourceDies() {
    setStates(STATE_BYTES);
    RecordingSink sink = startDownload(DESTINATION, ROUTE);
    fixture.simulation.runUntil(() -> sink.bytes.size() > STATE_BYTES / 2, Duration.ofSeconds(1));
    int writtenBytes = sink.bytes.size();

    fixture.crashNodes("a");

    assertCompletes(sink);
    assertThat(sentBytesBySource.getOrDefault("b", 0) + sentBytesBySource.getOrDefault("c", 0))
        .isBetween(1, STATE_BYTES - writtenBytes);
  }

  @Test
  void leavesASlowSourceForAFasterOne() {
    setStates(STATE_BYTES);
    fixture.network.setSendRate("a", 200_000);

    assertCompletes(startDownload(DESTINATION, ROUTE));

    assertThat(sentBytesBySource.get("a")).isLessThan(STATE_BYTES / 2);
  }

  @Test
  void requestsNothingTwiceOnALinkThatNeedsSecondsForOneChunk() {
    setStates(5 * ReadableSnapshot.BLOCK_BYTES);
    fixture.network.setSendRate("a", 15_000);

    assertCompletes(
        startDownload(
            DESTINATION,
            new StreamRoute(
                List.of("a"), List.of(0), 1, false, TransferNode.GENERATION, STREAM_IDS)));

    assertThat(sentBytesBySource).containsExactly(Map.entry("a", state.length));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, STATE_BYTES - 1})
  void readsNothingFromASourceThatAQuorumContradicts(int wrongOffset) {
    setStates(STATE_BYTES);
    corruptState("a", wrongOffset);

    assertCompletes(startDownload(DESTINATION, ROUTE));

    assertThat(sentBytesBySource).doesNotContainKey("a");
  }

  @Test
  void failsIfALargeStateWasPartlyReadFromAWrongSource() {
    setStates(LARGE_STATE_BYTES);
    corruptState("a", 0);

    assertFails(startDownload(DESTINATION, ROUTE));

    assertThat(sentBytesBySource).containsKey("a");
  }

  @Test
  void failsIfAChunkIsCorruptedAfterItsSourceHasDigestedIt() {
    setStates(STATE_BYTES);
    fixture.network.addFilter(
        (_, _, message) -> {
          if (message instanceof TransferMessage.Chunk chunk && chunk.firstBlock() == 0) {
            chunk.bytes()[0] ^= 1;
          }
          return true;
        });

    assertFails(startDownload(DESTINATION, ROUTE));
  }

  @Test
  void failsOnATieHoweverLongTheThirdSourceIsSilent() {
    setStates(STATE_BYTES);
    corruptState("a", 0);
    fixture.crashNodes("c");

    assertFails(startDownload(DESTINATION, ROUTE));
  }

  @Test
  void neverTrustsTheOnlyRemainingSource() {
    setStates(STATE_BYTES);
    fixture.crashNodes("b", "c");

    assertFails(startDownload(DESTINATION, ROUTE));

    assertThat(sentBytesBySource).isEmpty();
  }

  @Test
  void twoHostsOfOneReplicaIndexAreNoQuorum() {
    setStates(STATE_BYTES);
    fixture.crashNodes("c");
    StreamRoute duringMove =
        new StreamRoute(SOURCES, List.of(0, 0, 1), 2, false, TransferNode.GENERATION, STREAM_IDS);

    assertFails(startDownload(DESTINATION, duringMove));
  }

  @Test
  void sourcesOfAnotherGenerationRefuse() {
    setStates(STATE_BYTES);
    StreamRoute afterResolution =
        new StreamRoute(
            SOURCES, ROUTE.replicaIndexes(), 2, false, TransferNode.GENERATION + 1, STREAM_IDS);

    assertFails(startDownload(DESTINATION, afterResolution));

    assertThat(SOURCES).map(name -> fixture.getRole(name).openedSnapshotCount).containsOnly(0);
  }

  @Test
  void completesDespiteLossDuplicationAndReordering() {
    setStates(STATE_BYTES);
    fixture.network.setConditions(new SimulatedNetwork.Conditions(100_000, 50_000_000, 0.1, 0.2));

    assertCompletes(startDownload(DESTINATION, ROUTE));
  }

  @Test
  void destinationsThatWaitForOneTickShareASnapshot() {
    setStates(STATE_BYTES);
    SOURCES.forEach(name -> fixture.getRole(name).nextTick = TICK);
    List<RecordingSink> sinks =
        DESTINATIONS.stream().map(name -> startDownload(name, ROUTE)).toList();
    fixture.simulation.runFor(Duration.ofMillis(50));

    SOURCES.forEach(
        name -> fixture.simulation.getNode(name).execute(fixture.getRole(name)::finishTick));

    sinks.forEach(this::assertCompletes);
    assertThat(SOURCES).map(name -> fixture.getRole(name).openedSnapshotCount).containsOnly(1);
  }

  @Test
  void sourceKeepsASnapshotUntilItsDestinationFallsSilent() {
    setStates(STATE_BYTES);
    fixture.network.addFilter((_, _, message) -> !(message instanceof TransferMessage.Chunk));
    startDownload(DESTINATION, ROUTE);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    assertThat(SOURCES).map(name -> fixture.getRole(name).closedSnapshotCount).containsOnly(0);

    fixture.crashNodes(DESTINATION);
    fixture.simulation.runFor(Duration.ofSeconds(6));

    assertThat(SOURCES).map(name -> fixture.getRole(name).closedSnapshotCount).containsOnly(1);
  }

  private void setStates(int sizeBytes) {
    state = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(state);
    for (String source : SOURCES) {
      fixture.getRole(source).state = state;
      fixture.getRole(source).nextTick = TICK + 1;
    }
    fixture.network.addFilter(
        (sender, _, message) -> {
          if (message instanceof TransferMessage.Chunk chunk) {
            sentBytesBySource.merge(sender, chunk.bytes().length, Integer::sum);
          }
          return true;
        });
  }

  private void corruptState(String source, int offset) {
    fixture.getRole(source).state = state.clone();
    fixture.getRole(source).state[offset] ^= 1;
  }

  private RecordingSink startDownload(String destination, StreamRoute route) {
    RecordingSink sink = new RecordingSink();
    SnapshotClient client = fixture.getRole(destination).client;
    fixture
        .simulation
        .getNode(destination)
        .execute(() -> client.downloadLive(route, STREAM_IDS, TICK, sink));
    return sink;
  }

  private void assertCompletes(RecordingSink sink) {
    assertThat(awaitOutcomes(sink)).containsExactly(true);
    assertThat(Arrays.mismatch(sink.bytes.toByteArray(), state)).as("wrong offset").isEqualTo(-1);
  }

  private void assertFails(RecordingSink sink) {
    assertThat(awaitOutcomes(sink)).containsExactly(false);
  }

  private List<Boolean> awaitOutcomes(RecordingSink sink) {
    fixture.simulation.runUntil(() -> !sink.outcomes.isEmpty(), Duration.ofSeconds(60));
    return sink.outcomes;
  }

  private static final class RecordingSink implements SnapshotSink {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final List<Boolean> outcomes = new ArrayList<>();

    @Override
    public Scheduler.Executor getExecutor() {
      return Scheduler.Executor.BULK;
    }

    @Override
    public void startSnapshot(TransferMessage.Snapshot snapshot) {
      assertThat(snapshot.tick()).isEqualTo(TICK);
    }

    @Override
    public void writeBlocks(byte[] chunk, int offset, int length) {
      bytes.write(chunk, offset, length);
    }

    @Override
    public void handleCompletion() {
      outcomes.add(true);
    }

    @Override
    public void handleFailure() {
      outcomes.add(false);
    }
  }
}
