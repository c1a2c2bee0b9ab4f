package io.bumpless.bridge.modbus;

import com.digitalpetri.modbus.pdu.ModbusRequestPdu;
import com.digitalpetri.modbus.pdu.ReadCoilsRequest;
import com.digitalpetri.modbus.pdu.ReadDiscreteInputsRequest;
import com.digitalpetri.modbus.pdu.ReadHoldingRegistersRequest;
import com.digitalpetri.modbus.pdu.ReadInputRegistersRequest;
import io.bumpless.bridge.points.MeasurementSpec;
import io.bumpless.bridge.points.ModbusTable;
import io.bumpless.bridge.points.Point;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The measurements that one Modbus request reads.
 *
 * @param indexes those of the measurements in their station
 */
record ReadBlock(ModbusTable table, int address, int count, List<Integer> indexes) {
  private static final int MAX_BIT_COUNT = 2000;
  private static final int MAX_REGISTER_COUNT = 125;

  /** Joins only adjacent points, because a device may refuse to read an address between them. */
  static List<ReadBlock> planBlocks(List<MeasurementSpec> measurements) {
    List<ReadBlock> blocks = new ArrayList<>();
    for (ModbusTable table : ModbusTable.values()) {
      List<Integer> indexes =
          IntStream.range(0, measurements.size())
              .filter(index -> measurements.get(index).point().table() == table)
              .boxed()
              .sorted(Comparator.comparingInt(index -> measurements.get(index).point().address()))
              .toList();
      for (int index : indexes) {
        Point point = measurements.get(index).point();
        ReadBlock block =
            !blocks.isEmpty() && blocks.getLast().canInclude(point)
                ? blocks.removeLast()
                : new ReadBlock(table, point.address(), 0, new ArrayList<>());
        block.indexes.add(index);
        int count = Math.max(block.count, point.getEndAddress() - block.address);
        blocks.add(new ReadBlock(table, block.address, count, block.indexes));
      }
    }
    return blocks;
  }

  ModbusRequestPdu createRequest() {
    return switch (table) {
      case COIL -> new ReadCoilsRequest(address, count);
      case DISCRETE_INPUT -> new ReadDiscreteInputsRequest(address, count);
      case HOLDING_REGISTER -> new ReadHoldingRegistersRequest(address, count);
      case INPUT_REGISTER -> new ReadInputRegistersRequest(address, count);
    };
  }

  int getSizeBytes() {
    return table.hasBits() ? Math.ceilDiv(count, Byte.SIZE) : count * Short.BYTES;
  }

  private boolean canInclude(Point point) {
    return point.table() == table
        && point.address() <= address + count
        && point.getEndAddress() - address
            <= (table.hasBits() ? MAX_BIT_COUNT : MAX_REGISTER_COUNT);
  }
}
