package io.bumpless.engine.loader.support;

/** Tells the loader of a class how its static initializer ends. Only instrumented code calls it. */
public final class ClassInitializers {
  /** Implemented by the class loaders of component code. */
  public interface Listener {
    void handleCompletion(Class<?> type);

    /** The initializer of {@code type} fails on every replica. */
    void handleFailure(Class<?> type);

    /**
     * Throws a {@link CorruptClassesError} if {@code thrown} reports the use of a class whose
     * initializer has ended with neither of the other calls.
     */
    void checkNotCorrupt(Throwable thrown);
  }

  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private ClassInitializers() {}

  public static void reportCompletion() {
    Class<?> type = STACK_WALKER.getCallerClass();
    ((Listener) type.getClassLoader()).handleCompletion(type);
  }

  /**
   * Returns what an initializer throws instead of {@code thrown}. Each later use of the class
   * throws a {@link LinkageError}, and workers differ in which use is the first.
   */
  public static Throwable reportFailure(Throwable thrown) {
    if (MachineErrors.isMachineError(thrown)) {
      return thrown;
    }
    Class<?> type = STACK_WALKER.getCallerClass();
    Listener loader = (Listener) type.getClassLoader();
    loader.checkNotCorrupt(thrown);
    loader.handleFailure(type);
    return new InitializerFailedError(type, thrown);
  }
}
