package io.bumpless.engine.loader.support;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Distinguishes the errors of one machine from those that every replica throws. */
public final class MachineErrors {
  /** A suppressed exception of each {@link VirtualMachineError} that component code constructs. */
  static final class ConstructionMarker extends Exception {
    private static final long serialVersionUID = 1;

    ConstructionMarker() {
      super("constructed by component code", null, false, false);
    }
  }

  /** The JDK throws OutOfMemoryError also for a result that no array can hold, on every machine. */
  private static final Pattern SIZE_LIMIT_MESSAGES =
      Pattern.compile(
          "too large|exceeds (implementation|maximum|VM)|should be less than|^Overflow:");

  private MachineErrors() {}

  /**
   * Throws a {@link VirtualMachineError} unless every replica shares {@code thrown}, which code of
   * {@code loader} has thrown.
   */
  public static void rethrowIfFatal(Throwable thrown, @Nullable ClassLoader loader) {
    if (isMachineError(thrown)) {
      throw (VirtualMachineError) thrown;
    }
    if (loader instanceof ClassInitializers.Listener listener) {
      listener.checkNotCorrupt(thrown);
    }
  }

  /**
   * Returns true if {@code thrown} says that the JVM or an ordinary stack has failed, and not
   * component code. Other replicas do not share such a failure.
   */
  static boolean isMachineError(Throwable thrown) {
    if (thrown instanceof RegexOverflowError
        || (thrown instanceof StackOverflowError && LargeStack.isCurrent())) {
      return false;
    }
    // The constructor of a subclass can throw its object before that is marked.
    if (!(thrown instanceof VirtualMachineError)
        || thrown.getClass().getClassLoader() instanceof ClassInitializers.Listener) {
      return false;
    }
    if (thrown.getClass() == OutOfMemoryError.class
        && SIZE_LIMIT_MESSAGES.matcher(String.valueOf(thrown.getMessage())).find()) {
      return false;
    }
    Throwable[] suppressed = thrown.getSuppressed();
    return suppressed.length == 0 || !(suppressed[0] instanceof ConstructionMarker);
  }
}
