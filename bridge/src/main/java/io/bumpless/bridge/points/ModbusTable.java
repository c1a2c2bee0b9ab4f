package io.bumpless.bridge.points;

/** The four address spaces of a Modbus device. */
public enum ModbusTable {
  COIL,
  DISCRETE_INPUT,
  HOLDING_REGISTER,
  INPUT_REGISTER;

  public boolean hasBits() {
    return this == COIL || this == DISCRETE_INPUT;
  }

  boolean isWritable() {
    return this == COIL || this == HOLDING_REGISTER;
  }
}
