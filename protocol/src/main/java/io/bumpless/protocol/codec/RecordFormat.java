package io.bumpless.protocol.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A record is its components in order. A {@link Nullable} one starts with a boolean that says if it
 * is there.
 */
final class RecordFormat implements Format {
  private record Part(Field field, Format format, boolean isNullable) {}

  private final Constructor<?> constructor;
  private final Part[] parts;

  RecordFormat(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameterTypes = new Class<?>[components.length];
    parts = new Part[components.length];
    try {
      for (int index = 0; index < parts.length; index++) {
        Field field = type.getDeclaredField(components[index].getName());
        field.setAccessible(true);
        parameterTypes[index] = field.getType();
        boolean isNullable =
            !field.getType().isPrimitive()
                && field.getAnnotatedType().isAnnotationPresent(Nullable.class);
        parts[index] = new Part(field, Formats.derive(field.getGenericType()), isNullable);
      }
      constructor = type.getDeclaredConstructor(parameterTypes);
      constructor.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access the record " + type.getName(), e);
    }
  }

  @Override
  public void write(Object value, ByteSink sink) {
    try {
      for (Part part : parts) {
        Object component = part.field.get(value);
        if (part.isNullable) {
          sink.writeVarint(component == null ? 0 : 1);
        }
        if (component != null) {
          part.format.write(component, sink);
        } else if (!part.isNullable) {
          throw new IllegalArgumentException(part.field + " is null but not @Nullable");
        }
      }
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot read " + constructor.getName(), e);
    }
  }

  @Override
  public Object read(ByteBuffer source) {
    Object[] arguments = new Object[parts.length];
    for (int index = 0; index < parts.length; index++) {
      if (!parts[index].isNullable || ByteSource.readVarint(source) != 0) {
        arguments[index] = parts[index].format.read(source);
      }
    }
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(constructor.getName() + " rejects its components", e);
    }
  }
}
