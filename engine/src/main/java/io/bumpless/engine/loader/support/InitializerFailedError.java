package io.bumpless.engine.loader.support;

/**
 * A static initializer has failed as it does on every replica. The JVM repeats the message, but not
 * the cause, at each later use of the class, so the message names the cause too.
 */
public final class InitializerFailedError extends LinkageError {
  private static final long serialVersionUID = 1;

  InitializerFailedError(Class<?> type, Throwable cause) {
    super(
        cause instanceof InitializerFailedError
            ? cause.getMessage()
            : "the static initializer of " + type.getName() + " failed: " + describe(cause),
        cause instanceof InitializerFailedError ? cause.getCause() : cause);
  }

  private static String describe(Throwable cause) {
    if (cause.getClass().getClassLoader() instanceof ClassInitializers.Listener) {
      // Its getMessage is component code, which only the first user of the class would pay for.
      return cause.getClass().getName();
    }
    if (cause instanceof NoClassDefFoundError && cause.getCause() != null) {
      return cause + ": " + cause.getCause().getMessage();
    }
    return cause instanceof ComponentAbortedError
        ? String.valueOf(cause.getMessage())
        : cause.toString();
  }
}
