package io.bumpless.engine.loader;

import io.bumpless.engine.loader.support.CorruptClassesError;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tells the classes whose static initializers fail on every replica from those that an error of
 * this machine, such as a stack overflow, has interrupted. The JVM reports both alike. Only the
 * former are recorded, because after an overflow there may be no stack left to record anything. All
 * copies of the classes share this object.
 */
final class FailedInitializers {
  /** The JVM names the class nowhere but in this message. */
  private static final String MESSAGE_PREFIX = "Could not initialize class ";

  private final Set<String> failedClassNames = ConcurrentHashMap.newKeySet();
  private volatile boolean hasCorruptClass;

  void addClass(Class<?> type) {
    failedClassNames.add(type.getName());
  }

  boolean hasCorruptClass() {
    return hasCorruptClass;
  }

  /** Throws if {@code thrown} reports the use of an interrupted class of {@code loader}. */
  void checkNotCorrupt(Throwable thrown, ClassLoader loader) {
    if (thrown.getClass() != NoClassDefFoundError.class
        || !String.valueOf(thrown.getMessage()).startsWith(MESSAGE_PREFIX)) {
      return;
    }
    String className = String.valueOf(thrown.getMessage()).substring(MESSAGE_PREFIX.length());
    try {
      if (!hasFailed(loader.loadClass(className))) {
        hasCorruptClass = true;
        throw new CorruptClassesError(className);
      }
    } catch (ClassNotFoundException _) {
      // Component code has constructed the error.
    }
  }

  /** The failure of a supertype fails a class without running its initializer. */
  private boolean hasFailed(Class<?> type) {
    return failedClassNames.contains(type.getName())
        || Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .anyMatch(this::hasFailed);
  }
}
