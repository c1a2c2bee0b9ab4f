package io.bumpless.engine.loader.support;

import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * The machine that a library sees when it inspects its own, which is the same on every worker. It
 * is public only for the code that {@code JdkSubstitutions} inserts.
 */
public final class SingleCoreMachine {
  private static final long MEMORY_BYTES = 1 << 30;
  private static final int OBJECT_BYTES = 32;
  private static final int STREAM_BUFFER_BYTES = 1 << 10;

  private static final Map<String, String> PROPERTIES =
      Map.of(
          "os.name", "Linux",
          "os.arch", "amd64",
          "file.separator", "/",
          "path.separator", ":",
          "line.separator", "\n");

  private SingleCoreMachine() {}

  public static long getMemoryBytes() {
    return MEMORY_BYTES;
  }

  public static @Nullable String getProperty(String name) {
    return PROPERTIES.get(name);
  }

  public static @Nullable String getProperty(String name, @Nullable String defaultValue) {
    return PROPERTIES.getOrDefault(name, defaultValue);
  }

  /** Libraries catch this, and fall back to defaults. */
  @SuppressWarnings("DoNotCallSuggester")
  public static void refuseManagement() {
    throw new UnsupportedOperationException("component code has no management beans");
  }

  public static boolean isInterrupted() {
    return false;
  }

  public static ExecutorService createExecutor() {
    return new CallerRunsExecutor();
  }

  /**
   * Replaces {@link Constructor#newInstance}, which must not reach code that is not instrumented.
   */
  public static Object invokeConstructor(Constructor<?> constructor, Object[] arguments)
      throws ReflectiveOperationException {
    if (!(constructor.getDeclaringClass().getClassLoader() instanceof ClassInitializers.Listener)) {
      Meter.abortCall("component code must not call " + constructor + " by reflection");
    }
    Meter.chargeAllocation(OBJECT_BYTES);
    constructor.setAccessible(true);
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      Meter.rethrowIfUncatchable(e.getTargetException());
      throw e;
    }
  }

  /** Replaces {@code System.out} and {@code System.err}. */
  public static PrintStream createNullStream() {
    Meter.chargeAllocation(STREAM_BUFFER_BYTES);
    return new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);
  }
}
