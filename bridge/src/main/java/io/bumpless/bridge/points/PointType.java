package io.bumpless.bridge.points;

import java.util.Locale;

/** The representation of a value in a device. Both kinds of switch state are 0 (off) or 1 (on). */
public enum PointType {
  SINGLE_POINT(0, 1),
  DOUBLE_POINT(0, 1),
  NORMALIZED(-1, 1 - 0x1p-15),
  SCALED(Short.MIN_VALUE, Short.MAX_VALUE),
  BIT(0, 1),
  INT16(Short.MIN_VALUE, Short.MAX_VALUE),
  UINT16(0, 0xFFFF),
  INT32(Integer.MIN_VALUE, Integer.MAX_VALUE),
  UINT32(0, 0xFFFF_FFFFL),
  FLOAT(-Float.MAX_VALUE, Float.MAX_VALUE);

  /** The integer that stands for a normalized value of 1. */
  public static final int NORMALIZED_UNIT = 1 << 15;

  private final double min;
  private final double max;

  PointType(double min, double max) {
    this.min = min;
    this.max = max;
  }

  /** Returns the nearest value that this type has, or NaN if {@code raw} is outside its range. */
  public double roundValue(double raw) {
    double rounded =
        switch (this) {
          case FLOAT -> (float) raw;
          case NORMALIZED -> Math.rint(raw * NORMALIZED_UNIT) / NORMALIZED_UNIT;
          default -> Math.rint(raw);
        };
    // The addition turns -0 into 0.
    return rounded >= min && rounded <= max ? rounded + 0.0 : Double.NaN;
  }

  /** Returns how many Modbus addresses a value takes. */
  public int getAddressCount() {
    return this == INT32 || this == UINT32 || this == FLOAT ? 2 : 1;
  }

  public boolean isSwitch() {
    return min == 0 && max == 1;
  }

  public String getKeyword() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean belongsTo(Protocol protocol) {
    return switch (this) {
      case SINGLE_POINT, DOUBLE_POINT, NORMALIZED, SCALED -> protocol == Protocol.IEC104;
      case BIT, INT16, UINT16, INT32, UINT32 -> protocol == Protocol.MODBUS;
      case FLOAT -> true;
    };
  }
}
