package io.bumpless.bridge.iec104;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * An application service data unit, with the field sizes that IEC 60870-5-104 fixes. Numbers are
 * little-endian.
 *
 * @param structure the count of objects, plus {@link #SEQUENCE_FLAG} if only the first has an
 *     address
 * @param causeField the cause of transmission, with its negative and test flags
 * @param objects the information objects
 */
record Asdu(int typeId, int structure, int causeField, int commonAddress, ByteBuffer objects) {
  static final int END_OF_INITIALIZATION_TYPE = 70;
  static final int INTERROGATION_TYPE = 100;

  static final int ACTIVATION = 6;
  static final int ACTIVATION_CONFIRMATION = 7;
  static final int DEACTIVATION = 8;
  static final int DEACTIVATION_CONFIRMATION = 9;
  static final int ACTIVATION_TERMINATION = 10;

  static final int ADDRESS_BYTES = 3;
  static final int TIME_BYTES = 7;

  private static final int HEADER_BYTES = 6;
  private static final int SEQUENCE_FLAG = 0x80;
  private static final int NEGATIVE_FLAG = 0x40;
  private static final int TEST_FLAG = 0x80;
  private static final int CAUSE_MASK = 0x3F;

  /** Returns a unit with one object, whose value and qualifier are {@code element}. */
  static Asdu ofObject(int typeId, int cause, int commonAddress, int address, byte[] element) {
    ByteBuffer object =
        ByteBuffer.allocate(ADDRESS_BYTES + element.length).order(ByteOrder.LITTLE_ENDIAN);
    object.putShort((short) address).put((byte) (address >> Short.SIZE)).put(element);
    return new Asdu(typeId, 1, cause, commonAddress, object.flip());
  }

  static Asdu decodeBytes(byte[] bytes) {
    if (bytes.length < HEADER_BYTES + ADDRESS_BYTES) {
      throw new IllegalArgumentException("an ASDU has only " + bytes.length + " bytes");
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return new Asdu(
        bytes[0] & 0xFF,
        bytes[1] & 0xFF,
        bytes[2] & 0xFF,
        buffer.getChar(4),
        buffer.position(HEADER_BYTES).slice().order(ByteOrder.LITTLE_ENDIAN));
  }

  /** The originator address is 0. */
  byte[] encodeBytes() {
    return ByteBuffer.allocate(HEADER_BYTES + objects.remaining())
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(new byte[] {(byte) typeId, (byte) structure, (byte) causeField, 0})
        .putChar((char) commonAddress)
        .put(objects.duplicate())
        .array();
  }

  int getCause() {
    return causeField & CAUSE_MASK;
  }

  boolean isTest() {
    return (causeField & TEST_FLAG) != 0;
  }

  boolean isSequence() {
    return (structure & SEQUENCE_FLAG) != 0;
  }

  int getObjectCount() {
    return structure & ~SEQUENCE_FLAG;
  }

  int readAddress(int offset) {
    return objects.getChar(offset) | (objects.get(offset + Short.BYTES) & 0xFF) << Short.SIZE;
  }

  /** Returns why the station has refused the request that this unit mirrors, or null. */
  @Nullable String findRefusal() {
    return switch (getCause()) {
      case 44 -> "unknown type";
      case 45 -> "unknown cause of transmission";
      case 46 -> "unknown common address";
      case 47 -> "unknown object address";
      default -> (causeField & NEGATIVE_FLAG) != 0 ? "negative confirmation" : null;
    };
  }
}
