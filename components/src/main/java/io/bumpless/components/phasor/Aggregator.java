package io.bumpless.components.phasor;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects polar phasors from sensor payloads, which are rows of doubles, into one {@link
 * PhasorFrame} for each instant. A missing or malformed sensor value sets quality bits, and never
 * fails the step.
 */
final class Aggregator implements Component {
  private static final int NO_COLUMN = -1;
  private static final double MAX_MAGNITUDE_PU = 1e6;

  private final int[] angleColumns;
  private final int[] inputIndexes;
  private final double[] bases;
  private final int qualityColumn;
  private final int frequencyColumn;
  private final int rocofColumn;
  private final Median median;

  Aggregator(Setup setup) {
    Parameters parameters = setup.getParameters();
    int inputCount = setup.getInputNames().size();
    angleColumns = Indexes.readList(parameters, "columns", SensorRow.MAX_COLUMNS);
    inputIndexes =
        inputCount > 1 || parameters.contains("sources")
            ? Indexes.readList(parameters, "sources", inputCount)
            : new int[angleColumns.length];
    bases = parameters.getDoubles("bases");
    if (inputIndexes.length != angleColumns.length
        || bases.length != angleColumns.length
        || Arrays.stream(bases).anyMatch(base -> base <= 0)) {
      throw new IllegalArgumentException(
          "each of the "
              + angleColumns.length
              + " columns needs one of sources and a positive one of bases");
    }
    qualityColumn = parameters.getInt("quality_column", 0, SensorRow.MAX_COLUMNS, NO_COLUMN);
    frequencyColumn = parameters.getInt("frequency_column", 0, SensorRow.MAX_COLUMNS, NO_COLUMN);
    rocofColumn = parameters.getInt("rocof_column", 0, SensorRow.MAX_COLUMNS, NO_COLUMN);
    median = new Median(inputCount);
    setup.setOutputType(PhasorFrame.TYPE);
  }

  @Override
  public void step(Step step) {
    @Nullable SensorRow[] rows = new SensorRow[step.getInputCount()];
    for (int inputIndex = 0; inputIndex < rows.length; inputIndex++) {
      Input input = step.getInput(inputIndex);
      rows[inputIndex] = input.isPresent() ? SensorRow.ofNewest(input) : null;
    }
    SortedMap<Integer, @Nullable SensorRow[]> earlierRowsByAgeUs = readEarlierRows(rows);
    double frequencyHz = computeMedian(rows, frequencyColumn, 0);
    int frequencyCount = median.getValueCount();
    double rocof = computeMedian(rows, rocofColumn, 0);
    int rocofCount = median.getValueCount();
    int phasorCount = angleColumns.length;
    WritableBytes payload =
        EarlierFrames.allocatePayload(
            step.getOutput(), phasorCount, earlierRowsByAgeUs.size(), frequencyHz, rocof);
    writePhasors(rows, payload, 0, Quality.GOOD);
    int frameIndex = 0;
    for (var earlier : earlierRowsByAgeUs.entrySet()) {
      int firstIndex = EarlierFrames.getFirstIndex(phasorCount, frameIndex++);
      // A median of fewer inputs could be that of one wrong sensor.
      EarlierFrames.setHeader(
          payload,
          firstIndex,
          earlier.getKey(),
          computeMedian(earlier.getValue(), frequencyColumn, frequencyCount),
          computeMedian(earlier.getValue(), rocofColumn, rocofCount));
      writePhasors(earlier.getValue(), payload, firstIndex, Quality.EARLIER);
    }
    EarlierFrames.finishPayload(payload, phasorCount);
  }

  /** Returns each input's row, or null, for the most recent instants that fit into the output. */
  private SortedMap<Integer, @Nullable SensorRow[]> readEarlierRows(
      @Nullable SensorRow[] newestRows) {
    TreeMap<Integer, @Nullable SensorRow[]> rowsByAgeUs = new TreeMap<>();
    for (int inputIndex = 0; inputIndex < newestRows.length; inputIndex++) {
      SensorRow newest = newestRows[inputIndex];
      if (newest == null || !newest.hasEarlierFrames()) {
        continue;
      }
      for (var earlier : SensorRow.readEarlierFrames(newest.payload()).entrySet()) {
        @Nullable SensorRow[] rows =
            rowsByAgeUs.computeIfAbsent(earlier.getKey(), _ -> new SensorRow[newestRows.length]);
        rows[inputIndex] = earlier.getValue();
        if (rowsByAgeUs.size() > EarlierFrames.getMaxFrameCount(angleColumns.length)) {
          rowsByAgeUs.pollLastEntry();
        }
      }
    }
    return rowsByAgeUs;
  }

  private void writePhasors(
      @Nullable SensorRow[] rows, WritableBytes payload, int firstIndex, int frameQuality) {
    for (int index = 0; index < angleColumns.length; index++) {
      SensorRow row = rows[inputIndexes[index]];
      if (row == null) {
        PhasorFrame.setPhasor(payload, firstIndex + index, 0, 0, frameQuality | Quality.MISSING);
        continue;
      }
      double angle = Math.toRadians(row.readValue(angleColumns[index]));
      double magnitudePu = row.readValue(angleColumns[index] + 1) / bases[index];
      if (Double.isFinite(angle) && magnitudePu >= 0 && magnitudePu <= MAX_MAGNITUDE_PU) {
        PhasorFrame.setPhasor(
            payload,
            firstIndex + index,
            magnitudePu * Math.cos(angle),
            magnitudePu * Math.sin(angle),
            frameQuality | readQuality(row, angleColumns[index]));
      } else {
        PhasorFrame.setPhasor(payload, firstIndex + index, 0, 0, frameQuality | Quality.DATA_ERROR);
      }
    }
  }

  /** Returns NaN if fewer than {@code minCount} rows have a good value. */
  private double computeMedian(@Nullable SensorRow[] rows, int column, int minCount) {
    median.clear();
    for (SensorRow row : rows) {
      if (row != null && readQuality(row, column) == Quality.GOOD) {
        median.add(row.readValue(column));
      }
    }
    return median.computeValue(minCount);
  }

  private int readQuality(SensorRow row, int column) {
    return readQualityColumn(row) | row.readQuality(column);
  }

  private int readQualityColumn(SensorRow row) {
    if (qualityColumn == NO_COLUMN) {
      return Quality.GOOD;
    }
    double value = row.readValue(qualityColumn);
    int bits = (int) value & Quality.SENSOR_MASK;
    return bits == value ? bits : Quality.DATA_ERROR;
  }
}
