package io.bumpless.protocol.codec;

import io.bumpless.model.Since;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Numbers the enum constants and sealed subtypes that exist in a format version. */
public final class Variants {
  private Variants() {}

  /** Returns the format version that added {@code element}. */
  public static int getFirstVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? 1 : since.value();
  }

  /** Returns true if {@code version} has a {@link Removed} boolean after {@code component}. */
  public static boolean precedesRemoved(RecordComponent component, int version) {
    Removed removed = component.getAnnotation(Removed.class);
    return removed != null && version >= removed.firstVersion() && version <= removed.lastVersion();
  }

  /** Returns the record that stands for {@code type} in {@code version}. See {@link Replaces}. */
  public static Class<?> getStoredType(Class<?> type, int version) {
    Replaces replaces = type.getAnnotation(Replaces.class);
    return replaces == null || version >= replaces.since()
        ? type
        : getStoredType(replaces.value(), version);
  }

  /** Returns the constants in the order of their tags: by first version, then as declared. */
  public static List<Enum<?>> listConstants(Class<?> type, int version) {
    return Stream.of(type.getEnumConstants())
        .<Enum<?>>map(constant -> (Enum<?>) constant)
        .filter(constant -> getConstantVersion(constant) <= version)
        .sorted(Comparator.comparingInt(Variants::getConstantVersion))
        .toList();
  }

  /**
   * Returns the direct subtypes by tag. Those without a {@link Tag} take the free tags, ordered by
   * first version and then by name.
   */
  public static SortedMap<Integer, Class<?>> assignTags(Class<?> type, int version) {
    List<Class<?>> subtypes =
        Stream.of(type.getPermittedSubclasses())
            .filter(subtype -> getFirstVersion(subtype) <= version)
            .sorted(
                Comparator.<Class<?>, Boolean>comparing(
                        subtype -> !subtype.isAnnotationPresent(Tag.class))
                    .thenComparingInt(Variants::getFirstVersion)
                    .thenComparing(Class::getSimpleName))
            .toList();
    SortedMap<Integer, Class<?>> subtypesByTag = new TreeMap<>();
    int freeTag = 0;
    for (Class<?> subtype : subtypes) {
      while (subtypesByTag.containsKey(freeTag)) {
        freeTag++;
      }
      Tag fixed = subtype.getAnnotation(Tag.class);
      int tag = fixed == null ? freeTag : fixed.value();
      if (subtypesByTag.put(tag, subtype) != null) {
        throw new IllegalArgumentException(type.getName() + " has two subtypes with tag=" + tag);
      }
    }
    return subtypesByTag;
  }

  private static int getConstantVersion(Enum<?> constant) {
    try {
      return getFirstVersion(constant.getDeclaringClass().getField(constant.name()));
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(e);
    }
  }
}
