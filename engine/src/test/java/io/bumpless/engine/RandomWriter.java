package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.createInstance;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.runStep;
import static io.bumpless.engine.TestComponents.wrap;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** A running state that takes seeded random writes, and a heap model of what it must contain. */
final class RandomWriter implements AutoCloseable {
  static final int MAX_GROWN_COUNT = 3000;

  final int recordBytes;
  final int fixedCount;
  final State state;

  private final Random random;
  private final Instance instance;
  private byte[][] model;
  private long tick;

  RandomWriter(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    recordBytes = List.of(8, 12, 13, 64, 9000).get(random.nextInt(5));
    fixedCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 5 : 600_000 / recordBytes);
    model = new byte[][] {new byte[fixedCount * recordBytes], new byte[0]};
    for (int index = 0; index < fixedCount; index++) {
      wrap(model[0]).putLong(index * recordBytes, ~index);
    }
    instance =
        createInstance(
            setup -> {
              Table fixed =
                  setup.declareTable(
                      "fixed",
                      recordBytes,
                      fixedCount,
                      (index, record) -> record.setLong(0, ~index));
              Table grown = setup.declareGrowableTable("grown", recordBytes, MAX_GROWN_COUNT);
              return step -> writeTables(fixed, grown, step.getInput(0).getLong(0) != 0);
            });
    try (StateBuilder builder = instance.createState()) {
      while (!builder.isComplete()) {
        builder.advance(1 + random.nextInt(50_000));
      }
      state = builder.finish();
    }
  }

  /** Runs one step; a fifth of them throw after their writes. */
  void step() {
    boolean isFailing = random.nextInt(5) == 0;
    byte[][] before = isFailing ? new byte[][] {model[0].clone(), model[1].clone()} : model;
    Value output = runStep(instance, state, tick++, createValue(isFailing ? 1 : 0));
    if (isFailing) {
      assertThat(instance.getLastFailure()).contains("planned failure");
      model = before;
    }
    assertThat(output.kind())
        .as(instance::getLastFailure)
        .isEqualTo(isFailing ? ValueKind.FAILED : ValueKind.PRESENT);
  }

  byte[] getExpectedTable(int tableIndex) {
    return model[tableIndex];
  }

  byte[] copyExpectedRecords() {
    byte[] records = Arrays.copyOf(model[0], model[0].length + model[1].length);
    System.arraycopy(model[1], 0, records, model[0].length, model[1].length);
    return records;
  }

  @Override
  public void close() {
    state.close();
  }

  private void writeTables(Table fixed, Table grown, boolean isFailing) {
    long addedCount = random.nextInt(2 + 1000 / recordBytes);
    grown.grow(Math.min(addedCount, MAX_GROWN_COUNT - grown.getRecordCount()));
    model[1] = Arrays.copyOf(model[1], (int) grown.getRecordCount() * recordBytes);
    for (int count = random.nextInt(200); count > 0; count--) {
      boolean isGrown = grown.getRecordCount() > 0 && random.nextInt(4) == 0;
      writeField(isGrown ? grown : fixed, wrap(model[isGrown ? 1 : 0]));
    }
    if (isFailing) {
      throw new IllegalStateException("planned failure");
    }
  }

  private void writeField(Table table, ByteBuffer expected) {
    int index = random.nextInt((int) table.getRecordCount());
    int offset = random.nextInt(recordBytes - Long.BYTES + 1);
    int position = index * recordBytes + offset;
    assertThat(table.getLong(index, offset)).isEqualTo(expected.getLong(position));
    assertThat(table.getInt(index, offset + 3)).isEqualTo(expected.getInt(position + 3));
    int maxCount = random.nextInt(100) == 0 ? 20_000 : 9;
    int count = Math.min(random.nextInt(maxCount), (expected.limit() - position) / Long.BYTES);
    long value = random.nextLong();
    switch (random.nextInt(4)) {
      case 0 -> {
        table.setLong(index, offset, value);
        expected.putLong(position, value);
      }
      case 1 -> {
        table.setInt(index, offset + 2, (int) value);
        expected.putInt(position + 2, (int) value);
      }
      case 2 -> {
        long[] values = random.longs(count).toArray();
        long[] actual = new long[count];
        table.setLongs(index, offset, values, 0, count);
        table.getLongs(index, offset, actual, 0, count);
        assertThat(actual).isEqualTo(values);
        expected.position(position).asLongBuffer().put(values);
      }
      default -> {
        double[] values = random.doubles(count).toArray();
        double[] actual = new double[count];
        table.setDoubles(index, offset, values, 0, count);
        table.getDoubles(index, offset, actual, 0, count);
        assertThat(actual).isEqualTo(values);
        expected.position(position).asDoubleBuffer().put(values);
      }
    }
  }
}
