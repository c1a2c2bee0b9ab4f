package io.bumpless.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each field of a record separately, so that a message can omit those that its receiver
 * has. The fields are the record's components in order, with each required record among them
 * replaced by its own fields.
 */
public final class FieldCodec<T> {
  /** A component has either a format, as one field, or the codec of its own fields. */
  private record Part(
      RecordComponent component,
      int firstIndex,
      @Nullable Format format,
      @Nullable FieldCodec<?> nested) {}

  private final Constructor<T> constructor;
  private final List<Part> parts = new ArrayList<>();
  private final int endIndex;

  public static <T extends Record> FieldCodec<T> of(Class<T> type) {
    return new FieldCodec<>(type, 0);
  }

  private FieldCodec(Class<T> type, int firstIndex) {
    int index = firstIndex;
    for (RecordComponent component : type.getRecordComponents()) {
      if (component.getType().isRecord()
          && !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        FieldCodec<?> nested = new FieldCodec<>(component.getType(), index);
        parts.add(new Part(component, index, null, nested));
        index = nested.endIndex;
      } else {
        parts.add(new Part(component, index++, deriveFormat(component), null));
      }
    }
    endIndex = index;
    try {
      constructor =
          type.getConstructor(
              parts.stream().map(part -> part.component().getType()).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException("the record " + type.getName() + " is not public", e);
    }
  }

  /** Returns those of {@code fields} that differ from {@code baseFields}, by their index. */
  public static SortedMap<Integer, byte[]> findChanges(
      List<byte[]> baseFields, List<byte[]> fields) {
    SortedMap<Integer, byte[]> changes = new TreeMap<>();
    for (int index = 0; index < fields.size(); index++) {
      if (!Arrays.equals(baseFields.get(index), fields.get(index))) {
        changes.put(index, fields.get(index));
      }
    }
    return changes;
  }

  public List<byte[]> encodeFields(T value) {
    List<byte[]> fields = new ArrayList<>(endIndex);
    addFields(value, fields);
    return fields;
  }

  /**
   * Returns {@code base} with {@code changes}. Each part without a change is the same object as in
   * {@code base}.
   *
   * @throws RuntimeException if a change is malformed
   */
  public T applyChanges(T base, SortedMap<Integer, byte[]> changes) {
    return constructor.getDeclaringClass().cast(copyRecord(base, changes));
  }

  private void addFields(Object value, List<byte[]> fields) {
    for (Part part : parts) {
      Object component = readComponent(value, part);
      if (part.nested() != null) {
        part.nested().addFields(requireNonNull(component), fields);
      } else {
        ByteSink sink = new ByteSink();
        requireNonNull(part.format()).writeNullable(component, sink);
        fields.add(sink.toByteArray());
      }
    }
  }

  private Object copyRecord(Object base, Map<Integer, byte[]> changes) {
    @Nullable Object[] components = new Object[parts.size()];
    boolean hasChanged = false;
    for (int index = 0; index < components.length; index++) {
      Part part = parts.get(index);
      Object previous = readComponent(base, part);
      byte[] change = changes.get(part.firstIndex());
      if (part.nested() != null) {
        components[index] = part.nested().copyRecord(requireNonNull(previous), changes);
      } else if (change != null) {
        components[index] = requireNonNull(part.format()).readNullable(ByteBuffer.wrap(change));
      } else {
        components[index] = previous;
      }
      hasChanged |= components[index] != previous;
    }
    try {
      return hasChanged ? constructor.newInstance(components) : base;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot create " + constructor.getName(), e);
    }
  }

  private static @Nullable Object readComponent(Object value, Part part) {
    try {
      return part.component().getAccessor().invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot read " + part.component(), e);
    }
  }

  private static Format deriveFormat(RecordComponent component) {
    Class<?> type = component.getType();
    return Formats.derive(
        type.isPrimitive()
            ? MethodType.methodType(type).wrap().returnType()
            : component.getGenericType(),
        Formats.LATEST_VERSION);
  }
}
