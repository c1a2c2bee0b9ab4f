package io.bumpless.engine.loader.support;

/**
 * Component code has used a class whose static initializer an error of this machine interrupted.
 * The JVM never runs it again, so the call must be repeated in new classes.
 */
public final class CorruptClassesError extends VirtualMachineError {
  private static final long serialVersionUID = 1;

  public CorruptClassesError(String className) {
    super("an error of this machine has interrupted the static initializer of " + className);
  }
}
