package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.copyRecords;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.loadProbe;
import static io.bumpless.engine.TestComponents.runStep;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.engine.state.SnapshotPolicy;
import io.bumpless.model.ValueKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {

  @RepeatedTest(24)
  void overlappingSnapshotsStayExactWhileStepsRun(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    List<CompletableFuture<byte[]>> restored = new ArrayList<>();
    List<byte[]> expected = new ArrayList<>();
    try (RandomWriter writer = new RandomWriter(seed)) {
      List<Snapshot> snapshots = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        snapshots.add(writer.state.openSnapshot(SnapshotPolicy.values()[i % 2]));
        expected.add(writer.copyExpectedRecords());
        IntStream.range(0, seed).forEach(_ -> writer.step());
      }
      for (Snapshot snapshot : snapshots) {
        restored.add(CompletableFuture.supplyAsync(() -> transferRecords(snapshot, seed)));
        for (int i = 0; i < 100 && !restored.getLast().isDone(); i++) {
          writer.step();
        }
      }
      assertThat(copyRecords(writer.state)).isEqualTo(writer.copyExpectedRecords());
    }
    for (int i = 0; i < expected.size(); i++) {
      assertThat(Arrays.mismatch(restored.get(i).join(), expected.get(i))).isEqualTo(-1);
    }
  }

  @Test
  void readerNeverSeesTheWriteThatRacesWithIt() {
    Instance instance = loadProbe("state_bytes=4096", "writes_per_tick=4");
    try (State state = createState(instance)) {
      long tick = 0;
      for (int round = 0; round < 200; round++) {
        byte[] expected = StateCopies.copyToBytes(state);
        try (Snapshot snapshot = state.openSnapshot()) {
          CompletableFuture<Void> started = new CompletableFuture<>();
          CompletableFuture<Void> reader =
              CompletableFuture.runAsync(
                  () -> {
                    started.complete(null);
                    byte[] actual = new byte[expected.length];
                    while (snapshot.read(0, ByteBuffer.wrap(actual)) >= 0) {
                      assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
                    }
                  });
          started.join();
          for (int i = 0; i < 50; i++) {
            runStep(instance, state, tick++, createValue(1));
          }
          snapshot.close();
          reader.join();
        }
      }
    }
  }

  @Test
  void copyOfASmallStateEqualsItsLoggedSnapshot() {
    Instance instance = loadProbe("state_bytes=1024", "writes_per_tick=4");
    try (State state = createState(instance);
        Snapshot copied = state.openSnapshot();
        Snapshot logged = state.openSnapshot(SnapshotPolicy.OVERWRITE_LOG)) {
      runStep(instance, state, 0, createValue(1));

      ByteBuffer actual = ByteBuffer.allocate((int) copied.getSizeBytes());
      ByteBuffer expected = ByteBuffer.allocate((int) logged.getSizeBytes());
      copied.read(0, actual);
      logged.read(0, expected);
      assertThat(actual.array()).isEqualTo(expected.array());
      assertThat(copied.getExtraBytes()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 1 << 20})
  void outlivesItsState(int stateBytes) {
    State state = createState(loadProbe("state_bytes=" + stateBytes));
    byte[] expected = copyRecords(state);
    Snapshot snapshot = state.openSnapshot();
    state.close();
    state.close();

    assertThat(transferRecords(snapshot, 1)).isEqualTo(expected);
    assertThat(snapshot.read(0, ByteBuffer.allocate(1))).isEqualTo(-1);
    assertThatThrownBy(state::openSnapshot).hasMessageContaining("closed");
  }

  @Test
  void scatteredWritesCostFarLessThanPageCopies() {
    // 1/64 of the size and write rate of 2 GiB at 80,000 writes a second, for 90 s at 20 Hz.
    Instance instance = loadProbe("state_bytes=" + (32 << 20), "writes_per_tick=63");
    try (State state = createState(instance);
        Snapshot logged = state.openSnapshot();
        Snapshot released = state.openSnapshot();
        Snapshot copied = state.openSnapshot(SnapshotPolicy.PAGE_COPY)) {
      released.release(released.getSizeBytes());
      for (int tick = 0; tick < 1800; tick++) {
        runStep(instance, state, tick, createValue(tick));
      }

      assertThat(logged.getExtraBytes()).isLessThan(state.getSizeBytes() / 10);
      assertThat(copied.getExtraBytes()).isGreaterThan(state.getSizeBytes() * 9 / 10);
      assertThat(released.getExtraBytes()).isZero();
    }
    assertThat(FreedMemory.isPending()).isTrue();
    while (FreedMemory.isPending()) {
      FreedMemory.release(5 << 20);
    }
  }

  @Test
  void refusesInvalidSnapshots() {
    try (State state = createState(loadProbe())) {
      byte[] bytes = StateCopies.copyToBytes(state);

      assertRefused(replaceByte(bytes, 0, 0), "magic number");
      assertRefused(
          replaceByte(bytes, 7, 9), "it has version 9, and this node reads versions 1 to 2");
      assertRefused(replaceByte(bytes, 8, 1), "header size");
      assertRefused(replaceByte(bytes, 48, 0), "checksum");
      assertRefused(Arrays.copyOf(bytes, bytes.length - 1), "its header describes");
      assertRefused(Arrays.copyOf(bytes, 20), "incomplete");
    }
  }

  @Test
  void keepsTheHistoryHash() {
    try (State state = createState(loadProbe())) {
      state.setHistoryHash(-7);
      try (State copy = StateCopies.copyState(state)) {
        assertThat(copy.getHistoryHash()).isEqualTo(-7);
      }
    }
  }

  @Test
  void restoresStateWithoutTables() {
    Instance instance = loadProbe("state_bytes=0");
    try (State state = createState(instance);
        State restored = StateCopies.restoreState(StateCopies.copyToBytes(state))) {
      assertThat(runStep(instance, restored, 1, createValue(1)).kind())
          .isEqualTo(ValueKind.PRESENT);
    }
  }

  /** Restores {@code snapshot} in parts of random size, and returns the restored records. */
  private static byte[] transferRecords(Snapshot snapshot, long seed) {
    Random random = new Random(seed);
    try (snapshot;
        StateBuilder builder = State.restore(snapshot.getSizeBytes())) {
      ByteBuffer buffer =
          seed % 2 == 0 ? ByteBuffer.allocate(400_000) : ByteBuffer.allocateDirect(9000);
      while (!builder.isComplete()) {
        buffer.clear().limit(1 + random.nextInt(random.nextBoolean() ? 20 : buffer.capacity()));
        snapshot.read(builder.getCompletedBytes(), buffer);
        builder.write(buffer.flip());
        snapshot.release(builder.getCompletedBytes());
      }
      try (State state = builder.finish()) {
        return copyRecords(state);
      }
    }
  }

  private static byte[] replaceByte(byte[] bytes, int offset, int value) {
    byte[] changed = bytes.clone();
    changed[offset] = (byte) value;
    return changed;
  }

  private static void assertRefused(byte[] bytes, String cause) {
    assertThatThrownBy(() -> StateCopies.restoreState(bytes))
        .isInstanceOf(ComponentException.class)
        .hasMessageContaining(cause);
  }
}
