package io.bumpless.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link Format} of a type from its declaration. Recursive types have none, so nesting
 * is bounded.
 */
public final class Formats {
  /** Stands for the declarations as they are, whichever versions added their parts. */
  public static final int LATEST_VERSION = Integer.MAX_VALUE;

  private record Key(Class<?> type, int version) {}

  private static final Map<Key, Format> FORMATS = new ConcurrentHashMap<>();

  private Formats() {}

  public static Format derive(Type type, int version) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return new ListFormat(derive(arguments[0], version));
      }
      if (((Class<?>) generic.getRawType()).isAssignableFrom(TreeMap.class)) {
        return new MapFormat(derive(arguments[0], version), derive(arguments[1], version));
      }
    } else if (type instanceof Class<?> plain) {
      // Derivation is recursive, which computeIfAbsent forbids.
      Key key = new Key(plain, version);
      Format format = FORMATS.get(key);
      if (format == null) {
        format = deriveFromClass(plain, version);
        FORMATS.put(key, format);
      }
      return format;
    }
    throw new IllegalArgumentException("no binary format for " + type);
  }

  private static Format deriveFromClass(Class<?> type, int version) {
    Format scalar = ScalarFormat.find(type);
    if (scalar != null) {
      return scalar;
    } else if (Variants.getStoredType(type, version) != type) {
      return new PredecessorFormat(derive(type.getAnnotation(Replaces.class).value(), version));
    } else if (type.isRecord()) {
      return new RecordFormatGenerator(type, version).generateFormat();
    } else if (type.isEnum()) {
      return new EnumFormat(Variants.listConstants(type, version));
    } else if (type.isSealed()) {
      return new UnionFormat(type, version);
    }
    throw new IllegalArgumentException("no binary format for " + type);
  }

  private static IllegalArgumentException createVersionMismatch(Object variant) {
    return new IllegalArgumentException(variant + " is newer than the format version");
  }

  /** Reads a replaced record as its successor. Nothing writes one. */
  private static final class PredecessorFormat extends Format {
    private final Format predecessor;

    PredecessorFormat(Format predecessor) {
      this.predecessor = predecessor;
    }

    @Override
    public void write(Object value, ByteSink sink) {
      throw createVersionMismatch(value.getClass());
    }

    @Override
    public Object read(ByteBuffer source) {
      return ((Replaces.Predecessor<?>) predecessor.read(source)).convertToSuccessor();
    }
  }

  /** The constant's tag. */
  private static final class EnumFormat extends Format {
    private final List<Enum<?>> constants;

    EnumFormat(List<Enum<?>> constants) {
      this.constants = constants;
    }

    @Override
    public void write(Object value, ByteSink sink) {
      int tag = constants.indexOf(value);
      if (tag < 0) {
        throw createVersionMismatch(value);
      }
      sink.writeLong(tag);
    }

    @Override
    public Object read(ByteBuffer source) {
      return constants.get(ByteSource.readInt(source));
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

  /** A sealed interface: the tag of the direct subtype, then that subtype. */
  private static final class UnionFormat extends Format {
    private final @Nullable Format[] formats;

    /** The tag of the direct subtype of each record, so that writing tests no type. */
    private final Map<Class<?>, Integer> tagsByRecord = new HashMap<>();

    UnionFormat(Class<?> type, int version) {
      SortedMap<Integer, Class<?>> subtypes = Variants.assignTags(type, version);
      formats = new Format[subtypes.lastKey() + 1];
      for (Map.Entry<Integer, Class<?>> entry : subtypes.entrySet()) {
        int tag = entry.getKey();
        formats[tag] = derive(entry.getValue(), version);
        for (Class<?> subtype :
            formats[tag] instanceof UnionFormat nested
                ? nested.tagsByRecord.keySet()
                : List.of(entry.getValue())) {
          tagsByRecord.put(subtype, tag);
        }
      }
    }

    @Override
    public void write(Object value, ByteSink sink) {
      Integer tag = tagsByRecord.get(value.getClass());
      if (tag == null) {
        throw createVersionMismatch(value.getClass());
      }
      sink.writeLong(tag);
      requireNonNull(formats[tag]).write(value, sink);
    }

    @Override
    public Object read(ByteBuffer source) {
      return requireNonNull(formats[ByteSource.readInt(source)], "unassigned tag").read(source);
    }
  }
}
