package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateCopies;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment.CheckpointSchedule;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One state with three tables, a store on a simulated disk, and the expected bytes of each
 * snapshot.
 */
final class ChainFixture implements AutoCloseable {
  static final int STREAM_ID = 1;

  /** No tick from here on is archived, unless a test runs for over an hour of ticks. */
  static final long FIRST_TICK = 1024;

  private static final ComponentPlan PLAN =
      new ComponentPlan(
          STREAM_ID,
          List.of("a", "b"),
          List.of(),
          null,
          false,
          List.of(),
          0,
          null,
          List.of(),
          0,
          0,
          null);

  final Simulation simulation;
  final SimulatedNode node;
  final NavigableMap<Long, byte[]> snapshotsByTick = new TreeMap<>();
  final List<Long> corruptTicks = new ArrayList<>();
  State state;
  long tick = FIRST_TICK;

  private final IncrementalPolicy policy;
  private final List<StoreRole> roles = new ArrayList<>();
  private final Instance instance;
  private Consumer<List<Table>> stepAction = _ -> {};

  /** The tables are a growable one, one of {@code recordCount} records, and a growable one. */
  ChainFixture(long seed, int recordBytes, int recordCount, int maxDeltaCount) {
    policy = new IncrementalPolicy(0, maxDeltaCount);
    simulation = new Simulation(seed);
    node = simulation.addNode("a", StoreRole::new);
    ComponentType type =
        new ComponentType() {
          @Override
          public String getName() {
            return "test";
          }

          @Override
          public Component create(Setup setup) {
            List<Table> tables =
                List.of(
                    setup.declareGrowableTable("first", recordBytes, 100_000),
                    setup.declareTable(
                        "fixed",
                        recordBytes,
                        recordCount,
                        (index, record) -> record.setLong(0, ~index)),
                    setup.declareGrowableTable("last", recordBytes, 100_000));
            return _ -> stepAction.accept(tables);
          }
        };
    instance =
        Instance.createUninstrumented(
            type,
            new ComponentDefinition(
                "test",
                "test",
                null,
                "1",
                List.of("input"),
                List.of(),
                5,
                new TreeMap<>(),
                ComponentDefinition.FailedInputPolicy.FAIL,
                false));
    state = instance.createState().runToCompletion();
    node.start();
    simulation.runFor(Duration.ofMillis(1));
  }

  CheckpointStore getStore() {
    return roles.getLast().store;
  }

  CheckpointWriter getWriter() {
    return roles.getLast().writer;
  }

  /** Returns false if {@code action} threw, which undoes its writes. */
  boolean runStep(Consumer<List<Table>> action) {
    stepAction = action;
    Value input = new Value();
    input.wrap(ValueKind.PRESENT, new byte[1], 0, 1);
    Value output = new Value();
    instance.step(state, tick, new Value[] {input}, output);
    state.setHistoryHash(state.getHistoryHash() + 1);
    return output.kind() != ValueKind.FAILED;
  }

  /** Offers a snapshot of the next tick, each of which is scheduled. */
  void startSnapshot(long intervalUs) {
    snapshotsByTick.put(++tick, StateCopies.copyToBytes(state));
    getWriter().writeScheduled(PLAN, tick, state, new CheckpointSchedule(1, 0, intervalUs));
  }

  /** Writes a snapshot, and deletes the earlier ones as a cut does. */
  void writeCut() {
    startSnapshot(10_000_000);
    finishWrites();
    assertThat(getStore().getTicks(STREAM_ID)).contains(tick);
    getStore().deleteRange(STREAM_ID, 0, tick);
    finishWrites();
  }

  void finishWrites() {
    simulation.runFor(Duration.ofSeconds(2));
  }

  /** Cuts the power, and verifies the disk after the restart. */
  void restartNode() {
    node.crash();
    node.start();
    simulation.runFor(Duration.ofMillis(1));
    StoreRole role = roles.getLast();
    getStore().verifySnapshots(role.pacer, () -> false);
    assertThat(simulation.runUntil(role.store::isVerified, Duration.ofMinutes(1))).isTrue();
  }

  /** Replaces the state with that of a stored snapshot. */
  void loadState(long storedTick) throws IOException {
    DiskSnapshot snapshot = findSnapshot(storedTick);
    state.close();
    state = StateCopies.restoreState(readSnapshot(snapshot, ReadableSnapshot.BLOCK_BYTES));
    getWriter()
        .continueFromStored(
            PLAN,
            new TransferMessage.Selector(STREAM_ID, storedTick, storedTick, snapshot.getDigest()),
            state);
  }

  DiskSnapshot findSnapshot(long storedTick) {
    return requireNonNull(
        getStore()
            .findSnapshot(new TransferMessage.Selector(STREAM_ID, storedTick, storedTick, null)));
  }

  /** Checks the bytes and the digest of every snapshot in the catalog. */
  void checkSnapshots() throws IOException {
    for (long storedTick : getStore().getTicks(STREAM_ID)) {
      byte[] expected = requireNonNull(snapshotsByTick.get(storedTick));
      SnapshotDigest digest = new SnapshotDigest();
      digest.addBlocks(expected, 0, expected.length);
      DiskSnapshot snapshot = findSnapshot(storedTick);
      int partBytes = ReadableSnapshot.BLOCK_BYTES * (1 + (int) (storedTick % 3));
      assertThat(Arrays.mismatch(readSnapshot(snapshot, partBytes), expected))
          .as("first wrong byte of tick %d", storedTick)
          .isEqualTo(-1);
      assertThat(snapshot.getDigest())
          .as("digest of tick %d", storedTick)
          .isEqualTo(digest.getValue());
    }
  }

  List<String> listFiles() {
    return node.getStorage().list("");
  }

  @Override
  public void close() {
    state.close();
  }

  private static byte[] readSnapshot(ReadableSnapshot snapshot, int partBytes) throws IOException {
    byte[] bytes = new byte[(int) snapshot.getSizeBytes()];
    for (int offset = 0; offset < bytes.length; offset += partBytes) {
      assertThat(snapshot.read(offset, bytes, offset, Math.min(partBytes, bytes.length - offset)))
          .isTrue();
    }
    snapshot.close();
    return bytes;
  }

  private final class StoreRole implements Role {
    final CheckpointStore store;
    final Pacer pacer;
    final CheckpointWriter writer;

    StoreRole(Environment environment) {
      store = new CheckpointStore(environment);
      pacer = new Pacer(environment.clock(), environment.scheduler());
      writer = new CheckpointWriter(environment, store, pacer, policy);
      writer.setCorruptionListener((_, corruptTick) -> corruptTicks.add(corruptTick));
    }

    @Override
    public void start() throws IOException {
      store.load();
      roles.add(this);
    }

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public boolean finishTurn() {
      return false;
    }
  }
}
