package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.copyRecords;
import static io.bumpless.engine.TestComponents.createInstance;
import static io.bumpless.engine.TestComponents.createMigrating;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.runStep;
import static io.bumpless.engine.TestComponents.wrap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.state.StateLayout;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.RecordConverter;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MigrationTest {
  private static final int LARGE_RECORD_COUNT = 20;
  private static final int RECORD_COUNT = 5000;
  private static final long INVALID = -1;

  /** Its input is an index and the value to store there. */
  private final Instance setter =
      createInstance(
          setup -> {
            Table table = setup.declareTable("values", Long.BYTES, RECORD_COUNT);
            return step ->
                table.setLong(step.getInput(0).getLong(0), 0, step.getInput(0).getLong(8));
          });

  private final State state = createState(setter);

  @AfterEach
  void closeState() {
    state.close();
  }

  @RepeatedTest(40)
  void resultIsTheConversionOfTheStateAtTheSwitch(RepetitionInfo repetition) {
    int seed = repetition.getCurrentRepetition();
    try (RandomWriter writer = new RandomWriter(seed)) {
      writer.step();
      Instance successor = createChecksumSuccessor(writer);
      Migration migration = successor.startMigration(writer.state);
      do {
        CompletableFuture<Void> slice = CompletableFuture.runAsync(() -> migration.advance(30_000));
        writer.step();
        writer.step();
        slice.join();
      } while (!migration.isReady());
      writer.step();

      try (State converted = migration.finish()) {
        assertThat(successor.canRunOn(converted)).isTrue();
        ByteBuffer actual = wrap(copyRecords(converted));
        assertChecksums(actual, writer.getExpectedTable(0), writer.recordBytes);
        assertThat(actual.getInt()).isEqualTo(writer.fixedCount);
        assertChecksums(actual, writer.getExpectedTable(1), writer.recordBytes);
        assertThat(actual.getInt()).isEqualTo(77);
        assertThat(actual).isEqualTo(wrap(writer.getExpectedTable(1)));
      }
    }
  }

  @Test
  void convertsARecordOnceHoweverOftenAStepWritesIt() {
    Instance writer =
        createInstance(
            setup -> {
              Table table = setup.declareTable("values", Long.BYTES, RECORD_COUNT);
              return _ -> {
                for (int index = 0; index < 3000; index++) {
                  table.setLong(index % 3 * 10L, 0, index);
                }
              };
            });
    AtomicInteger conversionCount = new AtomicInteger();
    Migration migration = startIncrement(conversionCount::incrementAndGet);
    migration.advance(Long.MAX_VALUE);
    conversionCount.set(0);

    TestComponents.runStep(writer, state, 0, createValue(0));
    migration.catchUp();

    assertThat(conversionCount).hasValue(3);
    assertIncremented(migration.finish());
  }

  @Test
  void leavesNoConversionToTheEventLoopOnceTheStepsThreadHasMigratedItsWrites() {
    AtomicInteger conversionCount = new AtomicInteger();
    assertThat(state.migrateWrites()).isFalse();
    Migration migration = startIncrement(conversionCount::incrementAndGet);
    migration.advance(Long.MAX_VALUE);
    setValue(7, 41);

    assertThat(state.migrateWrites()).isTrue();
    conversionCount.set(0);
    migration.catchUp();

    assertThat(conversionCount).hasValue(0);
    assertIncremented(migration.finish());
  }

  /** Bug 63. */
  @Test
  void stepsConvertNoneOfTheManyLargeRecordsThatEachOfThemWrites() {
    AtomicInteger conversionCount = new AtomicInteger();
    try (State large = createState(createLargeWriter(LARGE_RECORD_COUNT));
        Migration migration = createLargeSuccessor(conversionCount).startMigration(large)) {
      Instance writer = createLargeWriter(LARGE_RECORD_COUNT);
      migration.advance(Long.MAX_VALUE);

      for (long value = 1; value <= 10; value++) {
        conversionCount.set(0);
        runStep(writer, large, value, createValue(value));
        assertThat(migration.isKeepingUp()).isTrue();
        assertThat(migration.isReady()).isFalse();
        assertThat(conversionCount).hasValue(0);
        migration.advance(Long.MAX_VALUE);
      }

      try (State converted = migration.runToCompletion()) {
        assertThat(wrap(copyRecords(converted)).asLongBuffer())
            .isEqualTo(
                LongBuffer.wrap(LongStream.generate(() -> 11).limit(LARGE_RECORD_COUNT).toArray()));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 63: the switch waits for the large records that the last step has written",
      withExceptions = AssertionError.class)
  void switchConvertsNoneOfTheLargeRecordsThatEveryStepWrites() {
    AtomicInteger conversionCount = new AtomicInteger();
    Instance writer = createLargeWriter(LARGE_RECORD_COUNT);
    try (State large = createState(writer);
        Migration migration = createLargeSuccessor(conversionCount).startMigration(large)) {
      migration.advance(Long.MAX_VALUE);
      runStep(writer, large, 0, createValue(1));
      conversionCount.set(0);

      migration.finish().close();

      assertThat(conversionCount).hasValue(0);
    }
  }

  @Test
  void backgroundFindsAnInvalidValueInTheLargeRecordsThatEveryStepWrites() {
    Instance writer = createLargeWriter(LARGE_RECORD_COUNT);
    try (State large = createState(writer);
        Migration migration = createLargeSuccessor(new AtomicInteger()).startMigration(large)) {
      migration.advance(Long.MAX_VALUE);
      runStep(writer, large, 0, createValue(INVALID));
      assertThat(migration.getFailure()).isNull();

      migration.advance(Long.MAX_VALUE);
      runStep(writer, large, 1, createValue(INVALID));

      assertThat(migration.getFailure()).contains("invalid value");
    }
  }

  @Test
  void migrationDoesNotKeepUpWhileStaleRecordsAccumulate() {
    Instance writer = createLargeWriter(4);
    try (State large = createState(writer);
        Migration migration = createLargeSuccessor(new AtomicInteger()).startMigration(large)) {
      migration.advance(Long.MAX_VALUE);
      for (long tick = 0; tick < 4; tick++) {
        runStep(writer, large, tick, createValue(1));
      }

      assertThat(migration.isKeepingUp()).isFalse();
    }
  }

  @Test
  void convertsAgainWhatAStepWritesInsideTheClaimedBatch() {
    CompletableFuture<Void> claimed = new CompletableFuture<>();
    CompletableFuture<Void> written = new CompletableFuture<>();
    Migration migration =
        startIncrement(
            () -> {
              if (claimed.complete(null)) {
                written.join();
              }
            });
    CompletableFuture<Void> background =
        CompletableFuture.runAsync(() -> migration.advance(Long.MAX_VALUE));
    claimed.join();
    setValue(7, 41);
    assertThat(migration.isReady()).isFalse();
    written.complete(null);
    background.join();

    assertIncremented(migration.finish());
  }

  @Test
  void failureOnAValueThatIsOverwrittenMeanwhileIsIgnored() {
    setValue(9, INVALID);
    boolean[] isFirstCall = {true};
    Migration migration =
        startIncrement(
            () -> {
              if (isFirstCall[0]) {
                isFirstCall[0] = false;
                setValue(9, 3);
              }
            });
    migration.advance(Long.MAX_VALUE);

    assertThat(migration.getCompletedBytes()).isEqualTo(9 * Long.BYTES);
    assertThat(migration.getFailure()).isNull();
    assertIncremented(migration.runToCompletion());
  }

  @Test
  void failsExactlyWhileTheStateHoldsAnInvalidRecord() {
    Migration migration = startIncrement(() -> {});
    migration.advance(Long.MAX_VALUE);
    setValue(4000, INVALID);
    setValue(10, 5);
    setValue(20, INVALID);
    assertThat(migration.isReady()).isTrue();
    assertThat(migration.getFailure()).contains("record 4000 of table values", "invalid value");

    setValue(4000, 6);
    assertThat(migration.isReady()).isFalse();
    migration.advance(Long.MAX_VALUE);
    assertThat(migration.getFailure()).contains("record 20 ");

    setValue(20, 7);
    assertIncremented(migration.runToCompletion());
  }

  @Test
  void invalidRecordOfTheLastStepFailsTheSwitch() {
    Migration migration = startIncrement(() -> {});
    migration.advance(Long.MAX_VALUE);
    assertThat(migration.getFailure()).isNull();
    setValue(1, INVALID);

    assertThatThrownBy(migration::finish).isInstanceOf(ComponentException.class);
    assertThat(wrap(copyRecords(state)).getLong(8)).isEqualTo(INVALID);
  }

  @Test
  void switchConvertsOnlyTheWritesOfOneStep() {
    int[] callCount = {0};
    Migration migration = startIncrement(() -> callCount[0]++);
    migration.advance(Long.MAX_VALUE);
    setValue(1, 1);
    setValue(2, 2);
    callCount[0] = 0;

    assertIncremented(migration.finish());
    assertThat(callCount[0]).isEqualTo(1);
  }

  @Test
  void refusesPlansThatWouldLoseOrMisreadData() {
    assertRefused(setup -> setup.declareTable("values", 8, 10), "would shrink from 5000 to 10");
    assertRefused(setup -> setup.declareTable("values", 4, RECORD_COUNT), "without a converter");
    assertRefused(setup -> setup.setStateFormat("other"), "does not override planMigration");
  }

  @Test
  void reportsOnlyTheTablesThatAreNeitherCopiedNorConverted() {
    Instance running =
        createInstance(
            setup -> {
              setup.setStateFormat("old: 1 x 1 B]");
              setup.declareTable("copied", 8, 1);
              setup.declareTable("converted", 8, 2);
              setup.declareGrowableTable("dropped: 1 x 1 B]", 4, 3);
              return _ -> {};
            });
    Instance successor =
        createInstance(
            setup -> {
              setup.declareTable("copied", 8, 1);
              setup.declareTable("renamed", 8, 2);
              return createMigrating(
                  plan ->
                      plan.convertTable(
                          "converted",
                          "renamed",
                          (_, source, target) -> target.setBytes(0, source)));
            });
    String format = running.getProfile().stateFormat();

    assertThat(StateLayout.parseDescription(format)).isEqualTo(running.getLayout());
    assertThat(successor.findDroppedTables(format))
        .containsOnlyKeys("dropped: 1 x 1 B]")
        .containsValue(12L);
    assertThat(running.findDroppedTables(format)).isEmpty();
  }

  @Test
  void failsWhenAGrowableTableExceedsItsNewMaximum() {
    IntFunction<Instance> grower =
        maxCount ->
            createInstance(
                setup -> {
                  Table table = setup.declareGrowableTable("values", 8, maxCount);
                  return _ -> table.grow(2);
                });
    Instance running = grower.apply(10);
    assertThat(running.getProfile().isStateful()).isTrue();
    try (State grown = createState(running);
        Migration migration = grower.apply(3).startMigration(grown)) {
      runStep(running, grown, 0, createValue());
      migration.advance(Long.MAX_VALUE);
      assertThat(migration.getFailure()).isNull();
      runStep(running, grown, 1, createValue());
      assertThat(migration.getFailure()).contains("holds at most 3 records");
      assertThatThrownBy(grower.apply(3).startMigration(grown)::runToCompletion)
          .hasMessage(migration.getFailure());
    }
  }

  private static Instance createChecksumSuccessor(RandomWriter writer) {
    RecordConverter checksum =
        (index, source, target) -> target.setInt(0, (int) (source.computeCrc32() + index));
    return createInstance(
        setup -> {
          setup.declareTable(
              "fixed", 4, writer.fixedCount + 1L, (index, record) -> record.setInt(0, (int) index));
          setup.declareGrowableTable("renamed", 4, RandomWriter.MAX_GROWN_COUNT);
          setup.declareTable("added", 4, 1, (_, record) -> record.setInt(0, 77));
          setup.declareGrowableTable("grown", writer.recordBytes, 2 * RandomWriter.MAX_GROWN_COUNT);
          return createMigrating(
              plan -> {
                plan.convertTable("fixed", checksum);
                plan.convertTable("grown", "renamed", checksum);
              });
        });
  }

  private static void assertChecksums(ByteBuffer actual, byte[] source, int recordBytes) {
    for (int index = 0; index < source.length / recordBytes; index++) {
      CRC32 crc = new CRC32();
      crc.update(source, index * recordBytes, recordBytes);
      assertThat(actual.getInt()).isEqualTo((int) (crc.getValue() + index));
    }
  }

  /** Each step writes its input into the next {@code writtenCount} records of 1 MiB. */
  private static Instance createLargeWriter(int writtenCount) {
    return createInstance(
        setup -> {
          Table table = setup.declareTable("values", 1 << 20, LARGE_RECORD_COUNT);
          return step -> {
            for (long offset = 0; offset < writtenCount; offset++) {
              long index = (step.getTick() * writtenCount + offset) % LARGE_RECORD_COUNT;
              table.setLong(index, 0, step.getInput(0).getLong(0));
            }
          };
        });
  }

  private static Instance createLargeSuccessor(AtomicInteger conversionCount) {
    return createIncrementer(LARGE_RECORD_COUNT, conversionCount::incrementAndGet);
  }

  private Migration startIncrement(Runnable onConvert) {
    return createIncrementer(RECORD_COUNT, onConvert).startMigration(state);
  }

  private static Instance createIncrementer(int recordCount, Runnable onConvert) {
    RecordConverter increment =
        (_, source, target) -> {
          onConvert.run();
          if (source.getLong(0) == INVALID) {
            throw new IllegalStateException("invalid value");
          }
          target.setLong(0, source.getLong(0) + 1);
        };
    return createInstance(
        setup -> {
          setup.setStateFormat("incremented");
          setup.declareTable("values", Long.BYTES, recordCount);
          return createMigrating(plan -> plan.convertTable("values", increment));
        });
  }

  private void setValue(long index, long value) {
    assertThat(runStep(setter, state, 0, createValue(index, value)).kind())
        .isEqualTo(ValueKind.PRESENT);
  }

  private void assertIncremented(State converted) {
    try (converted) {
      ByteBuffer source = wrap(copyRecords(state));
      ByteBuffer actual = wrap(copyRecords(converted));
      while (source.hasRemaining()) {
        assertThat(actual.getLong()).isEqualTo(source.getLong() + 1);
      }
    }
  }

  private void assertRefused(Consumer<Setup> declarations, String cause) {
    Instance successor =
        createInstance(
            setup -> {
              declarations.accept(setup);
              return _ -> {};
            });
    assertThatThrownBy(successor.startMigration(state)::runToCompletion)
        .hasMessageContaining(cause);
  }
}
