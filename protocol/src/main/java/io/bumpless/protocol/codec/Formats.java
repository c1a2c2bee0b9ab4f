package io.bumpless.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Derives the {@link Format} of a type from its declaration. Recursive types have none, so nesting
 * is bounded.
 */
public final class Formats {
  private static final ClassValue<Format> FORMATS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
          return deriveFromClass(type);
        }
      };

  private Formats() {}

  public static Format derive(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return new ListFormat(derive(arguments[0]));
      }
      if (((Class<?>) generic.getRawType()).isAssignableFrom(TreeMap.class)) {
        return new MapFormat(derive(arguments[0]), derive(arguments[1]));
      }
    } else if (type instanceof Class<?> plain) {
      return FORMATS_BY_CLASS.get(plain);
    }
    throw new IllegalArgumentException("no binary format for " + type);
  }

  private static Format deriveFromClass(Class<?> type) {
    Format scalar = ScalarFormat.find(type);
    if (scalar != null) {
      return scalar;
    } else if (type.isRecord()) {
      return new RecordFormatGenerator(type).generateFormat();
    } else if (type.isEnum()) {
      return new EnumFormat(type.getEnumConstants());
    } else if (type.isSealed()) {
      return new UnionFormat(type);
    }
    throw new IllegalArgumentException("no binary format for " + type);
  }

  /** The constant's ordinal. */
  private static final class EnumFormat extends Format {
    private final Object[] constants;

    EnumFormat(Object[] constants) {
      this.constants = constants;
    }

    @Override
    public void write(Object value, ByteSink sink) {
      sink.writeLong(((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(ByteBuffer source) {
      return constants[ByteSource.readInt(source)];
    }
  }

  /** The size, then the elements. */
  private static final class ListFormat extends Format {
    private final Format element;

    ListFormat(Format element) {
      this.element = element;
    }

    @Override
    public void write(Object value, ByteSink sink) {
      sink.writeLong(((List<?>) value).size());
      if (value instanceof EncodedList<?> encoded) {
        encoded.writeElements(sink);
        return;
      }
      for (Object item : (List<?>) value) {
        element.write(item, sink);
      }
    }

    @Override
    public Object read(ByteBuffer source) {
      Object[] items = new Object[ByteSource.readLength(source)];
      for (int index = 0; index < items.length; index++) {
        items[index] = element.read(source);
      }
      return List.of(items);
    }
  }

  /** The size, then each key and value. Keys are comparable, and a decoded map is sorted. */
  private static final class MapFormat extends Format {
    private final Format key;
    private final Format mapped;

    MapFormat(Format key, Format mapped) {
      this.key = key;
      this.mapped = mapped;
    }

    @Override
    public void write(Object value, ByteSink sink) {
      sink.writeLong(((Map<?, ?>) value).size());
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        key.write(entry.getKey(), sink);
        mapped.write(entry.getValue(), sink);
      }
    }

    @Override
    public Object read(ByteBuffer source) {
      Map<Object, Object> map = new TreeMap<>();
      for (int count = ByteSource.readLength(source); count > 0; count--) {
        map.put(key.read(source), mapped.read(source));
      }
      return map;
    }
  }

  /**
   * A sealed interface: the index of the direct subtype in the order of their names, then that
   * subtype.
   */
  private static final class UnionFormat extends Format {
    private final Format[] formats;

    /** The index of the direct subtype of each record, so that writing tests no type. */
    private final Map<Class<?>, Integer> tagsByRecord = new HashMap<>();

    UnionFormat(Class<?> type) {
      Class<?>[] subtypes = type.getPermittedSubclasses();
      Arrays.sort(subtypes, Comparator.comparing(Class::getSimpleName));
      formats = Arrays.stream(subtypes).map(Formats::derive).toArray(Format[]::new);
      for (int tag = 0; tag < subtypes.length; tag++) {
        for (Class<?> subtype :
            formats[tag] instanceof UnionFormat nested
                ? nested.tagsByRecord.keySet()
                : List.of(subtypes[tag])) {
          tagsByRecord.put(subtype, tag);
        }
      }
    }

    @Override
    public void write(Object value, ByteSink sink) {
      int tag = requireNonNull(tagsByRecord.get(value.getClass()));
      sink.writeLong(tag);
      formats[tag].write(value, sink);
    }

    @Override
    public Object read(ByteBuffer source) {
      return formats[ByteSource.readInt(source)].read(source);
    }
  }
}
