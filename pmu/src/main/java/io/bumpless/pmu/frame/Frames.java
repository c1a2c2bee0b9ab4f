package io.bumpless.pmu.frame;

import java.nio.ByteBuffer;

/** The layout that all IEEE C37.118 frames share. Fields are big-endian. */
public final class Frames {
  public static final int MAX_SIZE_BYTES = 0xFFFF;
  static final byte SYNC = (byte) 0xAA;
  static final int SIZE_OFFSET = 2;
  static final int ID_CODE_OFFSET = 4;
  static final int SECONDS_OFFSET = 6;
  static final int FRACTION_OFFSET = 10;
  static final int HEADER_BYTES = 14;
  static final int CHECKSUM_BYTES = 2;
  static final int DATA_TYPE = 0;
  static final int CONFIGURATION_2_TYPE = 3;
  static final int COMMAND_TYPE = 4;
  static final int MAX_TYPE = 5;
  static final int LOW_24_BITS = 0xFF_FFFF;
  private static final int VERSION_2005 = 1;
  private static final int CRC_POLYNOMIAL = 0x1021;

  /** A request to a PMU. */
  public enum Request {
    START_DATA(2),
    SEND_CONFIGURATION_2(5);

    private final byte code;

    Request(int code) {
      this.code = (byte) code;
    }
  }

  private Frames() {}

  public static byte[] encodeRequest(Request request, int idCode, long unixSeconds) {
    return encodeFrame(COMMAND_TYPE, idCode, unixSeconds, 0, new byte[] {0, request.code});
  }

  static byte[] encodeFrame(
      int type, int idCode, long unixSeconds, int fractionField, byte[] body) {
    byte[] frame = new byte[HEADER_BYTES + body.length + CHECKSUM_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(frame);
    buffer
        .put(SYNC)
        .put((byte) (type << 4 | VERSION_2005))
        .putChar((char) frame.length)
        .putChar((char) idCode);
    buffer.putInt((int) unixSeconds).putInt(fractionField).put(body);
    buffer.putChar(computeCrc(buffer.slice(0, buffer.position())));
    return frame;
  }

  /** Returns the CRC-CCITT of the remaining bytes. It is 0 for a whole, intact frame. */
  static char computeCrc(ByteBuffer bytes) {
    int crc = 0xFFFF;
    for (int index = bytes.position(); index < bytes.limit(); index++) {
      crc ^= Byte.toUnsignedInt(bytes.get(index)) << 8;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc << 1) ^ ((crc & 0x8000) == 0 ? 0 : CRC_POLYNOMIAL);
      }
    }
    return (char) crc;
  }
}
