package io.bumpless.runtime.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.trace.ClockEstimate;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries a node that records 20 events in each tick, which fill its ring buffer in 10 s. */
class TraceArchiveTest {
  private static final Timing TIMING = new Timing(20, 100_000, 20_000);
  private static final int EVENTS_PER_TICK = 20;
  private static final long LIMIT_BYTES = 256 << 10;
  private static final UsageCounters USAGE = new UsageCounters(0, 0, 0, 0, 0, 1, 0, 0, 0, 0);

  private record TestRole(Runnable onStart, Consumer<Message> onMessage) implements Role {
    @Override
    public void start() {
      onStart.run();
    }

    @Override
    public void handleMessage(String sender, Message message) {
      onMessage.accept(message);
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final List<TraceBlock> replies = new ArrayList<>();
  private final SimulatedNode worker =
      simulation.addNode("worker-0", TraceArchiveTest::createWorker);
  private Consumer<TraceRequest> sender = _ -> {};

  @BeforeEach
  void startNodes() {
    worker.start();
    simulation.addNode("manager-0", this::createLeader).start();
    sendRequest(new TraceRequest.Poll(0, TIMING, new ClockEstimate(0, 700)));
  }

  @Test
  void findsEachEventOnceWhereverItIsStored() {
    simulation.runFor(Duration.ofSeconds(30));
    long lastTick = getCurrentTick() - 2;

    for (long tick = lastTick - 500; tick <= lastTick; tick += 7) {
      assertThat(queryTick(tick).events()).as("tick %d", tick).hasSize(EVENTS_PER_TICK);
    }
  }

  @Test
  void keepsEventsAndTheirClockErrorThroughARestart() {
    long tick = getCurrentTick() + 40;
    simulation.runFor(Duration.ofSeconds(5));

    worker.killProcess();
    worker.start();

    assertThat(queryTick(tick).events()).hasSize(EVENTS_PER_TICK);
    assertThat(queryTick(tick).clockErrorUs()).isEqualTo(700);
  }

  @Test
  void deletesTheOldestEventsAtItsLimit() throws IOException {
    long oldTick = getCurrentTick() + 10;

    simulation.runFor(Duration.ofMinutes(6));

    assertThat(queryTick(oldTick).events()).isEmpty();
    assertThat(queryTick(getCurrentTick() - 400).events()).hasSize(EVENTS_PER_TICK);
    assertThat(worker.getStorage().list(TraceFile.NAME_PREFIX)).hasSize(64);
  }

  @Test
  void skipsADamagedSegment() throws IOException {
    long damagedTick = getCurrentTick() + 5;
    simulation.runFor(Duration.ofSeconds(30));
    Storage storage = worker.getStorage();
    try (StorageFile file =
        storage.open(
            storage.list(TraceFile.NAME_PREFIX).getFirst(), Storage.AccessPattern.RANDOM)) {
      file.write(20, ByteBuffer.allocate(100));
    }

    assertThat(queryTick(damagedTick).events()).isEmpty();
    assertThat(queryTick(damagedTick + 100).events()).hasSize(EVENTS_PER_TICK);
  }

  @Test
  void syncsOncePer256KiB() {
    MemoryStorage storage = new MemoryStorage();
    TraceArchive archive = new TraceArchive(storage, "worker-0", 128 << 20, () -> USAGE);
    byte[] events = new byte[10 << 10];
    new Random(1).nextBytes(events);

    for (int index = 0; index < 110; index++) {
      archive.appendBlock(
          new TraceFile.Period(index, index + 1), new TraceBlock(TIMING, 0, List.of(), 1, events));
    }

    assertThat(storage.getSyncCount()).isEqualTo(4);
  }

  private static Role createWorker(Environment environment) {
    Runnable recordTick =
        () -> {
          for (int id = 0; id < EVENTS_PER_TICK; id++) {
            environment
                .tracer()
                .recordEvent(
                    EventKind.SEALED, id, TIMING.getTickAt(environment.clock().getUnixUs()));
          }
        };
    return new TracedRole(
        new TestRole(
            () -> environment.scheduler().scheduleRepeating(50_000_000, recordTick), _ -> {}),
        NodeRole.WORKER,
        environment,
        new TraceArchive(environment.storage(), environment.nodeName(), LIMIT_BYTES, () -> USAGE));
  }

  private Role createLeader(Environment environment) {
    sender = request -> environment.transport().send("worker-0", request);
    return new TestRole(
        () -> {},
        message -> {
          if (message instanceof TraceReply.Events events) {
            replies.add(events.block());
          }
        });
  }

  private NodeTrace queryTick(long tick) {
    replies.clear();
    sendRequest(
        new TraceRequest.Query(
            1, tick, tick, TIMING.getStartUs(tick - 1), TIMING.getStartUs(tick + 200), ""));
    return NodeTrace.decodeBlock("worker-0", replies.getFirst());
  }

  private void sendRequest(TraceRequest request) {
    simulation.getNode("manager-0").execute(() -> sender.accept(request));
    simulation.runFor(Duration.ofMillis(20));
  }

  private long getCurrentTick() {
    return TIMING.getTickAt(simulation.getUnixUs());
  }
}
