package io.bumpless.sdk.simulation;

/**
 * Creates errors that count as the JVM's, unlike any that component code constructs. The engine
 * instruments no class in a package of the SDK.
 */
public final class InjectedErrors {
  private InjectedErrors() {}

  public static OutOfMemoryError createOutOfMemoryError() {
    return new OutOfMemoryError("injected crash");
  }
}
