package io.bumpless.model;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An object, and all that it reaches through {@link Prefetched} fields.
 *
 * <p>They leave the cache between ticks, and each is reached through the one before, so their cache
 * misses come in sequence. Read from an array first, the misses overlap (journal/prefetching.md).
 */
public abstract class WorkingSet {
  /** Few enough to stay in a core's own cache. */
  private static final int MAX_OBJECT_COUNT = 4096;

  /** The references change rarely, so they are read again after a random count of uses below this. */
  private static final int MAX_USE_COUNT = 512;

  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          // Reflection on a component's class would load classes, outside its execution budget.
          if (type.getClassLoader() != WorkingSet.class.getClassLoader()) {
            return new Field[0];
          }
          Field[] fields =
              Arrays.stream(type.getDeclaredFields())
                  .filter(field -> field.isAnnotationPresent(Prefetched.class))
                  .toArray(Field[]::new);
          Field.setAccessible(fields, true);
          return fields;
        }
      };

  private Object[] objects = {};
  private int remainingUseCount = drawUseCount() / 16;

  /** Starts to load the first cache line of each object. */
  public final void prefetchObjects() {
    if (--remainingUseCount < 0) {
      objects = listObjects().toArray();
      remainingUseCount = drawUseCount();
    }
    for (Object object : objects) {
      // Nothing depends on this read, so many are in flight.
      var _ = object.getClass();
    }
  }

  final List<Object> listObjects() {
    List<Object> found = new ArrayList<>();
    addReachable(this, found);
    return found;
  }

  private static void addReachable(@Nullable Object object, List<Object> found) {
    if (object == null || found.size() == MAX_OBJECT_COUNT) {
      return;
    }
    found.add(object);
    if (object instanceof Object[] elements) {
      for (Object element : elements) {
        addReachable(element, found);
      }
    } else if (object instanceof List<?> elements) {
      elements.forEach(element -> addReachable(element, found));
    } else {
      for (Field field : FIELDS.get(object.getClass())) {
        try {
          addReachable(field.get(object), found);
        } catch (IllegalAccessException e) {
          throw new LinkageError("cannot read field=" + field, e);
        }
      }
    }
  }

  private static int drawUseCount() {
    return ThreadLocalRandom.current().nextInt(MAX_USE_COUNT);
  }
}
