package io.bumpless.model;

/**
 * The versions of everything besides its definition that determines a component's outputs: the
 * engine's execution budget and JDK substitutions, and the code of the built-in types.
 *
 * <p>A release that changes any output, or the charge of any step, adds a version and keeps the
 * behavior of the earlier ones. Each {@link ComponentDefinition} names one. So a correction takes
 * effect at the activation tick of a change, and a replay computes what was delivered.
 */
public final class SemanticsVersion {
  /** Release 0.1.0, whose stored definitions name no version. */
  public static final int INITIAL = 0;

  /** The version that the managers assign to each submitted definition. */
  public static final int CURRENT = 1;

  private SemanticsVersion() {}
}
