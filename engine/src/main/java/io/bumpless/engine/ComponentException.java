package io.bumpless.engine;

/** A component definition or its state cannot be used. The message is for the operator. */
public class ComponentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ComponentException(String message) {
    super(message);
  }

  public ComponentException(String message, Throwable cause) {
    super(message, cause);
  }
}
