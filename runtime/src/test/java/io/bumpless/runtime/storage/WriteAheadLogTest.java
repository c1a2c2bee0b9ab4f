package io.bumpless.runtime.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.protocol.Message;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 512;
  private static final int ENTRY_FRAME_BYTES = ChecksummedFrame.HEADER_BYTES + Long.BYTES;

  private final NavigableMap<Long, Long> durableByPosition = new TreeMap<>();
  private final NavigableMap<Long, Long> replayedByPosition = new TreeMap<>();
  private Simulation simulation;
  private SimulatedNode node;
  private WriteAheadLog log;
  private int formatVersion = 1;
  private long nextValue;

  /** Appends a new value every millisecond. */
  private final class Appender implements Role {
    Appender(Environment environment) {
      log = new WriteAheadLog(environment, "log", formatVersion, SEGMENT_BYTES);
      environment.scheduler().scheduleRepeating(1_000_000, this::appendValue);
    }

    private void appendValue() {
      long value = nextValue++;
      long position = log.append(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
      log.runWhenDurable(() -> durableByPosition.put(position, value));
    }

    @Override
    public void start() throws IOException {
      replayedByPosition.clear();
      log.open((entry, position) -> replayedByPosition.put(position, entry.content().getLong()));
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
  void appendSeveralSegments() {
    simulation = new Simulation(1);
    node = simulation.addNode("node", Appender::new);
    node.start();
    simulation.runFor(Duration.ofMillis(200));
    assertThat(LogSegments.toSegment(durableByPosition.lastKey())).isGreaterThan(2);
  }

  @Test
  void keepsEveryDurableEntryThroughPowerLosses() {
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      simulation.runFor(Duration.ofNanos(random.nextInt(60_000_000)));
      if (random.nextBoolean()) {
        node.crashAtNextSync();
        assertThat(simulation.runUntil(() -> !node.isRunning(), Duration.ofSeconds(1))).isTrue();
      }
      Map<Long, Long> missing = new TreeMap<>(durableByPosition);

      restartNode();

      replayedByPosition.forEach(missing::remove);
      assertThat(missing).as("round=%d", round).isEmpty();
    }
  }

  @Test
  void truncationReleasesOnlySegmentsBeforePosition() {
    long firstPosition = LogSegments.toPosition(2, LogSegments.FIRST_OFFSET);
    node.execute(
        () ->
            log.truncateBefore(
                firstPosition + ENTRY_FRAME_BYTES,
                number -> node.getStorage().delete(log.getFileName(number))));
    simulation.runFor(Duration.ofMillis(100));

    restartNode();

    assertThat(replayedByPosition.firstKey()).isEqualTo(firstPosition);
  }

  @Test
  void skipsRestOfSegmentFromCorruptEntry() throws IOException {
    try (StorageFile file = node.getStorage().open("log-0", Storage.AccessPattern.RANDOM)) {
      file.write(
          LogSegments.FIRST_OFFSET + 3 * ENTRY_FRAME_BYTES - 1, ByteBuffer.wrap(new byte[] {-1}));
      file.sync();
    }

    restartNode();

    assertThat(replayedByPosition.headMap(LogSegments.toPosition(1, 0)).values())
        .containsExactly(0L, 1L);
    assertThat(replayedByPosition).containsKey(LogSegments.toPosition(1, LogSegments.FIRST_OFFSET));
  }

  @Test
  void readsOlderFormatVersionAndRefusesNewerOne() {
    formatVersion = 2;
    restartNode();
    formatVersion = 1;

    assertThatThrownBy(this::restartNode)
        .hasStackTraceContaining("has format version 2, and this release reads up to version 1");
  }

  @Test
  void startsWithoutAnAppendAddNoSegments() {
    node.crash();
    node.start();
    int fileCount = node.getStorage().list("log-").size();

    for (int startCount = 0; startCount < 5; startCount++) {
      node.crash();
      node.start();
    }

    assertThat(node.getStorage().list("log-")).hasSize(fileCount);
    assertThat(replayedByPosition).containsAllEntriesOf(durableByPosition);
  }

  private void restartNode() {
    node.crash();
    node.start();
    simulation.runFor(Duration.ofMillis(1));
  }
}
