package io.bumpless.components.estimator;

import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.WritableBytes;
import java.util.HashMap;
import java.util.Map;

/**
 * The state of an estimator: the last estimate of each bus, which is the start of its record.
 *
 * <p>Each of its two words has a part of the estimate, as the upper 48 bits of a double, below 16
 * bits of a tag that names the bus. Records of earlier releases have two plain doubles, which never
 * start like a tag, so running estimators need no migration.
 */
final class BusVoltages {
  static final String TABLE_NAME = "buses";
  static final int VOLTAGE_BYTES = 2 * Double.BYTES;

  private static final int HALF_TAG_BITS = 16;
  private static final int NUMBER_BITS = 29;

  /** The first three bits of a tag. A double that starts with them exceeds 1e154. */
  private static final int TAG_PREFIX = 0b011;

  private final Table table;
  private final int recordBytes;
  private final int[] tags;

  BusVoltages(Setup setup, MeasurementModel model, int recordBytes) {
    this.recordBytes = recordBytes;
    table = setup.declareTable(TABLE_NAME, recordBytes, model.busCount());
    setup.resetWhenShrunk(TABLE_NAME);
    tags =
        model.busNumbers().stream()
            .mapToInt(number -> (TAG_PREFIX << NUMBER_BITS) | (number & ((1 << NUMBER_BITS) - 1)))
            .toArray();
  }

  Table table() {
    return table;
  }

  /** Converts between the formats of the two versions, in either direction. */
  static void planMigration(MigrationPlan plan) {
    String format = plan.getSourceFormat();
    if (!format.equals(Estimator.STATE_FORMAT) && !format.equals(RobustEstimator.STATE_FORMAT)) {
      throw new IllegalArgumentException("state of format \"" + format + "\" is not an estimate");
    }
    if (!format.equals(plan.getTargetFormat())) {
      plan.convertTable(
          TABLE_NAME,
          (_, source, target) -> {
            target.setLong(0, source.getLong(0));
            target.setLong(Long.BYTES, source.getLong(Long.BYTES));
          });
    }
  }

  /** Moves each record to the row of its bus, after a change of the case. Call it in each step. */
  void alignRecords() {
    for (int busIndex = 0; busIndex < tags.length; busIndex++) {
      if (readTag(busIndex) != tags[busIndex]) {
        moveRecords();
        return;
      }
    }
  }

  /** Stores the estimate of a bus, and outputs it without rounding. */
  void storeEstimate(WritableBytes frame, int busIndex, LeastSquares solution, int quality) {
    double real = solution.getReal(busIndex);
    double imaginary = solution.getImaginary(busIndex);
    writeVoltage(busIndex, real, imaginary);
    PhasorFrame.setPhasor(frame, busIndex, real, imaginary, quality);
  }

  void repeatEstimate(WritableBytes frame, int busIndex, int quality) {
    PhasorFrame.setPhasor(
        frame, busIndex, readPart(busIndex, 0), readPart(busIndex, Long.BYTES), quality);
  }

  private void moveRecords() {
    Map<Integer, long[]> recordsByTag = new HashMap<>();
    for (int busIndex = 0; busIndex < tags.length; busIndex++) {
      boolean isTagged = readTag(busIndex) >>> NUMBER_BITS == TAG_PREFIX;
      if (!isTagged) {
        writeVoltage(
            busIndex, table.getDouble(busIndex, 0), table.getDouble(busIndex, Double.BYTES));
      }
      long[] words = new long[recordBytes / Long.BYTES];
      for (int index = 0; index < words.length; index++) {
        words[index] = table.getLong(busIndex, index * Long.BYTES);
      }
      // The empty record of an appended row must not replace that of the bus which moved there.
      recordsByTag.merge(readTag(busIndex), words, (first, second) -> isTagged ? second : first);
    }
    long[] emptyRecord = new long[recordBytes / Long.BYTES];
    for (int busIndex = 0; busIndex < tags.length; busIndex++) {
      long[] words = recordsByTag.getOrDefault(tags[busIndex], emptyRecord);
      for (int index = 0; index < words.length; index++) {
        table.setLong(busIndex, index * Long.BYTES, words[index]);
      }
      writeVoltage(busIndex, readPart(busIndex, 0), readPart(busIndex, Long.BYTES));
    }
  }

  private int readTag(int busIndex) {
    int shift = Long.SIZE - HALF_TAG_BITS;
    return (int)
        (((table.getLong(busIndex, 0) >>> shift) << HALF_TAG_BITS)
            | (table.getLong(busIndex, Long.BYTES) >>> shift));
  }

  private double readPart(int busIndex, int offset) {
    return Double.longBitsToDouble(table.getLong(busIndex, offset) << HALF_TAG_BITS);
  }

  private void writeVoltage(int busIndex, double real, double imaginary) {
    table.setLong(busIndex, 0, packPart(tags[busIndex] >>> HALF_TAG_BITS, real));
    table.setLong(busIndex, Long.BYTES, packPart(tags[busIndex], imaginary));
  }

  private static long packPart(long halfTag, double value) {
    long roundedBits = Double.doubleToLongBits(value) + (1L << (HALF_TAG_BITS - 1));
    return (halfTag << (Long.SIZE - HALF_TAG_BITS)) | (roundedBits >>> HALF_TAG_BITS);
  }
}
