package io.bumpless.bridge.modbus;

import com.digitalpetri.modbus.pdu.ModbusRequestPdu;
import com.digitalpetri.modbus.pdu.WriteMultipleRegistersRequest;
import com.digitalpetri.modbus.pdu.WriteSingleCoilRequest;
import com.digitalpetri.modbus.pdu.WriteSingleRegisterRequest;
import io.bumpless.bridge.points.MeasurementSpec;
import io.bumpless.bridge.points.ModbusTable;
import io.bumpless.bridge.points.Point;
import io.bumpless.bridge.points.PointType;
import java.nio.ByteBuffer;

/** Converts between raw values and the bytes of Modbus, in which each register is big-endian. */
final class ModbusValues {
  private ModbusValues() {}

  /** Returns the value of {@code measurement} in the data that {@code block} has read. */
  static double decodeValue(
      MeasurementSpec measurement, ReadBlock block, byte[] data, boolean isLowWordFirst) {
    Point point = measurement.point();
    int offset = point.address() - block.address();
    if (block.table().hasBits()) {
      return (data[offset / Byte.SIZE] >> (offset % Byte.SIZE)) & 1;
    }
    ByteBuffer registers = ByteBuffer.wrap(data).position(offset * Short.BYTES);
    int bits =
        point.type().getAddressCount() == 1
            ? registers.getChar()
            : orderWords(registers.getInt(), isLowWordFirst);
    return switch (point.type()) {
      case BIT -> (bits >> measurement.bitIndex()) & 1;
      case INT16 -> (short) bits;
      case UINT32 -> (double) Integer.toUnsignedLong(bits);
      case FLOAT -> Float.intBitsToFloat(bits);
      default -> bits;
    };
  }

  static ModbusRequestPdu createWrite(Point point, double rawValue, boolean isLowWordFirst) {
    if (point.table() == ModbusTable.COIL) {
      return new WriteSingleCoilRequest(point.address(), rawValue != 0);
    }
    int bits =
        point.type() == PointType.FLOAT
            ? Float.floatToIntBits((float) rawValue)
            : (int) (long) rawValue;
    if (point.type().getAddressCount() == 1) {
      return new WriteSingleRegisterRequest(point.address(), bits & 0xFFFF);
    }
    byte[] registers =
        ByteBuffer.allocate(Integer.BYTES).putInt(orderWords(bits, isLowWordFirst)).array();
    return new WriteMultipleRegistersRequest(point.address(), 2, registers);
  }

  private static int orderWords(int bits, boolean isLowWordFirst) {
    return isLowWordFirst ? Integer.rotateLeft(bits, Short.SIZE) : bits;
  }
}
