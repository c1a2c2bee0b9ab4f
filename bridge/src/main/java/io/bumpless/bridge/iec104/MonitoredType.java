package io.bumpless.bridge.iec104;

import io.bumpless.bridge.points.PointType;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of ASDU that carry measurements. The ones with a time tag have the same values. */
enum MonitoredType {
  M_SP_NA_1(1, PointType.SINGLE_POINT, 1),
  M_DP_NA_1(3, PointType.DOUBLE_POINT, 1),
  M_ME_NA_1(9, PointType.NORMALIZED, 3),
  M_ME_NB_1(11, PointType.SCALED, 3),
  M_ME_NC_1(13, PointType.FLOAT, 5),
  M_ME_ND_1(21, PointType.NORMALIZED, 2),
  M_SP_TB_1(30, PointType.SINGLE_POINT, 1 + Asdu.TIME_BYTES),
  M_DP_TB_1(31, PointType.DOUBLE_POINT, 1 + Asdu.TIME_BYTES),
  M_ME_TD_1(34, PointType.NORMALIZED, 3 + Asdu.TIME_BYTES),
  M_ME_TE_1(35, PointType.SCALED, 3 + Asdu.TIME_BYTES),
  M_ME_TF_1(36, PointType.FLOAT, 5 + Asdu.TIME_BYTES);

  /** Invalid, not topical and blocked. A substituted value counts, as its operator intends. */
  private static final int BAD_QUALITY_MASK = 0x80 | 0x40 | 0x10;

  private static final int OVERFLOW_FLAG = 0x01;
  private static final Map<Integer, MonitoredType> TYPES_BY_ID =
      Stream.of(values()).collect(Collectors.toUnmodifiableMap(type -> type.id, type -> type));

  /** Takes one object of a unit. */
  @FunctionalInterface
  interface ValueConsumer {
    void acceptValue(int address, double rawValue);
  }

  final PointType pointType;
  private final int id;
  private final int elementBytes;

  MonitoredType(int id, PointType pointType, int elementBytes) {
    this.id = id;
    this.pointType = pointType;
    this.elementBytes = elementBytes;
  }

  static @Nullable MonitoredType findType(int id) {
    return TYPES_BY_ID.get(id);
  }

  /** Passes on each value of {@code asdu}, as NaN if its quality is bad. */
  void decodeValues(Asdu asdu, ValueConsumer consumer) {
    int count = asdu.getObjectCount();
    int stride = elementBytes + (asdu.isSequence() ? 0 : Asdu.ADDRESS_BYTES);
    if (asdu.objects().limit() != Asdu.ADDRESS_BYTES + elementBytes + (count - 1) * stride) {
      throw new IllegalArgumentException(
          "an ASDU of type %s has %d bytes for %d objects"
              .formatted(this, asdu.objects().limit(), count));
    }
    for (int index = 0; index < count; index++) {
      consumer.acceptValue(
          asdu.isSequence() ? asdu.readAddress(0) + index : asdu.readAddress(index * stride),
          decodeValue(asdu.objects(), Asdu.ADDRESS_BYTES + index * stride));
    }
  }

  private double decodeValue(ByteBuffer objects, int offset) {
    if (!hasGoodQuality(objects, offset)) {
      return Double.NaN;
    }
    return switch (pointType) {
      case SINGLE_POINT -> objects.get(offset) & 1;
      case DOUBLE_POINT ->
          switch (objects.get(offset) & 3) {
            case 1 -> 0;
            case 2 -> 1;
            default -> Double.NaN;
          };
      case NORMALIZED -> (double) objects.getShort(offset) / PointType.NORMALIZED_UNIT;
      case SCALED -> objects.getShort(offset);
      default -> objects.getFloat(offset);
    };
  }

  private boolean hasGoodQuality(ByteBuffer objects, int offset) {
    if (pointType.isSwitch()) {
      return (objects.get(offset) & BAD_QUALITY_MASK) == 0;
    }
    int valueBytes = pointType == PointType.FLOAT ? Float.BYTES : Short.BYTES;
    return this == M_ME_ND_1
        || (objects.get(offset + valueBytes) & (BAD_QUALITY_MASK | OVERFLOW_FLAG)) == 0;
  }
}
