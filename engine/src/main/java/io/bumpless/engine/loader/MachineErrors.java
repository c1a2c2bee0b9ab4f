package io.bumpless.engine.loader;

/** Distinguishes the errors of one machine from those that every replica throws. */
public final class MachineErrors {
  /** A suppressed exception of each {@link VirtualMachineError} that component code constructs. */
  static final class ConstructionMarker extends Exception {
    private static final long serialVersionUID = 1;

    ConstructionMarker() {
      super("constructed by component code", null, false, false);
    }
  }

  private MachineErrors() {}

  /** Returns true if {@code thrown} says that the JVM, and not component code, has failed. */
  public static boolean isMachineError(Throwable thrown) {
    if (!(thrown instanceof VirtualMachineError)) {
      return false;
    }
    Throwable[] suppressed = thrown.getSuppressed();
    return suppressed.length == 0 || !(suppressed[0] instanceof ConstructionMarker);
  }
}
