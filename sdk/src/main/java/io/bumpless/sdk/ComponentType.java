package io.bumpless.sdk;

/**
 * A kind of component that a network file can name in {@code type}.
 *
 * <p>A JAR lists its types in {@code META-INF/services/io.bumpless.sdk.ComponentType}. Each is a
 * public class with a public constructor that takes no argument.
 */
public interface ComponentType {

  /** Returns the name that network files use. */
  String getName();

  /**
   * Reads the parameters and declares the state of one component. The runtime calls this several
   * times for one definition, and every call must have the same result.
   *
   * @throws IllegalArgumentException to refuse the definition; the operator sees the message
   */
  Component create(Setup setup);
}
