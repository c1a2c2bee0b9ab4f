package io.bumpless.engine.loader.support;

/**
 * Component code exhausted its {@link ExecutionBudget} or reached a forbidden call. Every replica
 * throws it at the same instruction, and component code cannot catch it.
 */
public final class ComponentAbortedError extends Error {
  private static final long serialVersionUID = 1;

  ComponentAbortedError(String message) {
    super(message);
  }
}
