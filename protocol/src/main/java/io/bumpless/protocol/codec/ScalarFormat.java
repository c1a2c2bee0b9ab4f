package io.bumpless.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The formats of types without components. Numbers, lengths and booleans are varints. */
final class ScalarFormat extends Format {
  private enum Kind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    BYTES,
    INTS,
    LONGS
  }

  private final Kind kind;

  private ScalarFormat(Kind kind) {
    this.kind = kind;
  }

  static @Nullable ScalarFormat find(Class<?> type) {
    Kind kind =
        switch (type.getTypeName()) {
          case "java.lang.Boolean" -> Kind.BOOLEAN;
          case "java.lang.Integer" -> Kind.INT;
          case "java.lang.Long" -> Kind.LONG;
          case "java.lang.Double" -> Kind.DOUBLE;
          case "java.lang.String" -> Kind.STRING;
          case "byte[]" -> Kind.BYTES;
          case "int[]" -> Kind.INTS;
          case "long[]" -> Kind.LONGS;
          default -> null;
        };
    return kind == null ? null : new ScalarFormat(kind);
  }

  @Override
  public void write(Object value, ByteSink sink) {
    switch (kind) {
      case BOOLEAN -> sink.writeBoolean((Boolean) value);
      case INT -> sink.writeInt((Integer) value);
      case LONG -> sink.writeLong((Long) value);
      case DOUBLE -> sink.writeDouble((Double) value);
      case STRING -> sink.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8));
      case BYTES -> sink.writeBytes((byte[]) value);
      case INTS -> {
        sink.writeInt(((int[]) value).length);
        for (int element : (int[]) value) {
          sink.writeInt(element);
        }
      }
      case LONGS -> {
        sink.writeInt(((long[]) value).length);
        for (long element : (long[]) value) {
          sink.writeLong(element);
        }
      }
    }
  }

  @Override
  public Object read(ByteBuffer source) {
    return switch (kind) {
      case BOOLEAN -> ByteSource.readBoolean(source);
      case INT -> ByteSource.readInt(source);
      case LONG -> ByteSource.readLong(source);
      case DOUBLE -> ByteSource.readDouble(source);
      case STRING ->
          StringCache.deduplicateString(
              new String(ByteSource.readBytes(source), StandardCharsets.UTF_8));
      case BYTES -> ByteSource.readBytes(source);
      case INTS -> {
        int[] elements = new int[ByteSource.readLength(source)];
        for (int index = 0; index < elements.length; index++) {
          elements[index] = ByteSource.readInt(source);
        }
        yield elements;
      }
      case LONGS -> {
        long[] elements = new long[ByteSource.readLength(source)];
        Arrays.setAll(elements, _ -> ByteSource.readLong(source));
        yield elements;
      }
    };
  }
}
