package io.bumpless.components.phasor;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Parameters;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;
import java.util.Arrays;

/**
 * Collects polar phasors from sensor payloads, which are rows of doubles, into one {@link
 * PhasorFrame}. A missing or malformed sensor value sets quality bits, and never fails the step.
 */
final class Aggregator implements Component {
  private static final int NO_COLUMN = -1;
  private static final int MAX_COLUMNS = (1 << 20) / Double.BYTES;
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
    angleColumns = Indexes.readList(parameters, "columns", MAX_COLUMNS);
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
    qualityColumn = parameters.getInt("quality_column", 0, MAX_COLUMNS, NO_COLUMN);
    frequencyColumn = parameters.getInt("frequency_column", 0, MAX_COLUMNS, NO_COLUMN);
    rocofColumn = parameters.getInt("rocof_column", 0, MAX_COLUMNS, NO_COLUMN);
    median = new Median(inputCount);
    setup.setOutputType(PhasorFrame.TYPE);
  }

  @Override
  public void step(Step step) {
    WritableBytes frame =
        PhasorFrame.allocateFrame(
            step.getOutput(),
            angleColumns.length,
            computeMedian(step, frequencyColumn),
            computeMedian(step, rocofColumn));
    for (int index = 0; index < angleColumns.length; index++) {
      Input row = step.getInput(inputIndexes[index]);
      double angle = Math.toRadians(readColumn(row, angleColumns[index]));
      double magnitudePu = readColumn(row, angleColumns[index] + 1) / bases[index];
      if (Double.isFinite(angle) && magnitudePu >= 0 && magnitudePu <= MAX_MAGNITUDE_PU) {
        PhasorFrame.setPhasor(
            frame,
            index,
            magnitudePu * Math.cos(angle),
            magnitudePu * Math.sin(angle),
            readQuality(row, angleColumns[index]));
      } else {
        PhasorFrame.setPhasor(
            frame, index, 0, 0, row.isPresent() ? Quality.DATA_ERROR : Quality.MISSING);
      }
    }
  }

  private double computeMedian(Step step, int column) {
    median.clear();
    for (int inputIndex = 0; inputIndex < step.getInputCount(); inputIndex++) {
      Input row = step.getInput(inputIndex);
      if (readQuality(row, column) == Quality.GOOD) {
        median.add(readColumn(row, column));
      }
    }
    return median.computeValue();
  }

  private int readQuality(Input row, int column) {
    return readQualityColumn(row) | QualityMarkers.readQuality(row, column);
  }

  private int readQualityColumn(Input row) {
    if (qualityColumn == NO_COLUMN) {
      return Quality.GOOD;
    }
    double value = readColumn(row, qualityColumn);
    int bits = (int) value & Quality.SENSOR_MASK;
    return bits == value ? bits : Quality.DATA_ERROR;
  }

  private static double readColumn(Input row, int column) {
    boolean exists = column != NO_COLUMN && column < row.getSizeBytes() / Double.BYTES;
    return exists && !QualityMarkers.isMarker(row.getLong(column * Long.BYTES), column)
        ? row.getDouble(column * Double.BYTES)
        : Double.NaN;
  }
}
