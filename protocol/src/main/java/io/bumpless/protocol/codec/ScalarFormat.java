package io.bumpless.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The formats of types without components. Numbers, lengths and booleans are varints. */
enum ScalarFormat implements Format {
  BOOLEAN,
  INT,
  LONG,
  DOUBLE,
  STRING,
  BYTES,
  INTS,
  LONGS;

  static @Nullable ScalarFormat find(Class<?> type) {
    return switch (type.getTypeName()) {
      case "boolean", "java.lang.Boolean" -> BOOLEAN;
      case "int", "java.lang.Integer" -> INT;
      case "long", "java.lang.Long" -> LONG;
      case "double", "java.lang.Double" -> DOUBLE;
      case "java.lang.String" -> STRING;
      case "byte[]" -> BYTES;
      case "int[]" -> INTS;
      case "long[]" -> LONGS;
      default -> null;
    };
  }

  @Override
  public void write(Object value, ByteSink sink) {
    switch (this) {
      case BOOLEAN -> sink.writeVarint((Boolean) value ? 1 : 0);
      case INT, LONG -> sink.writeVarint(((Number) value).longValue());
      case DOUBLE -> sink.writeVarint(Double.doubleToRawLongBits((Double) value));
      case STRING -> sink.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8));
      case BYTES -> sink.writeBytes((byte[]) value);
      case INTS -> {
        sink.writeVarint(((int[]) value).length);
        for (int element : (int[]) value) {
          sink.writeVarint(element);
        }
      }
      case LONGS -> {
        sink.writeVarint(((long[]) value).length);
        for (long element : (long[]) value) {
          sink.writeVarint(element);
        }
      }
    }
  }

  @Override
  public Object read(ByteBuffer source) {
    return switch (this) {
      case BOOLEAN -> ByteSource.readVarint(source) != 0;
      case INT -> ByteSource.readInt(source);
      case LONG -> ByteSource.readVarint(source);
      case DOUBLE -> Double.longBitsToDouble(ByteSource.readVarint(source));
      case STRING -> new String(ByteSource.readBytes(source), StandardCharsets.UTF_8);
      case BYTES -> ByteSource.readBytes(source);
      case INTS -> {
        int[] elements = new int[ByteSource.readLength(source)];
        Arrays.setAll(elements, _ -> ByteSource.readInt(source));
        yield elements;
      }
      case LONGS -> {
        long[] elements = new long[ByteSource.readLength(source)];
        Arrays.setAll(elements, _ -> ByteSource.readVarint(source));
        yield elements;
      }
    };
  }
}
