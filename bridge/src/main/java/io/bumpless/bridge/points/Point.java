package io.bumpless.bridge.points;

import org.jspecify.annotations.Nullable;

/**
 * A value in a device. In engineering units, it is the raw value times {@code scale}, plus {@code
 * offset}.
 *
 * @param table null for IEC 60870-5-104
 * @param address the information object address, or the Modbus address counted from 0
 */
public record Point(
    @Nullable ModbusTable table, int address, PointType type, double scale, double offset) {

  public double convertFromRaw(double raw) {
    return raw * scale + offset;
  }

  /** Returns NaN if the type cannot hold {@code value}. */
  public double convertToRaw(double value) {
    return type.roundValue((value - offset) / scale);
  }

  /** Returns the address after the point's last. */
  public int getEndAddress() {
    return address + (table == null ? 1 : type.getAddressCount());
  }
}
