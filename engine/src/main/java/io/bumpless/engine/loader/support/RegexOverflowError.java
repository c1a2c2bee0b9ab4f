package io.bumpless.engine.loader.support;

/**
 * A regular expression recursed too deeply. Unlike other stack overflows, it occurs at the same
 * character on every replica.
 */
public final class RegexOverflowError extends StackOverflowError {
  private static final long serialVersionUID = 1;

  RegexOverflowError(int maxFrameCount) {
    super(
        "stack overflow: a regular expression recursed more than "
            + maxFrameCount
            + " calls deep; repeat a character class, or use a possessive quantifier");
  }
}
