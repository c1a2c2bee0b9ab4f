package io.bumpless.engine.loader;

/** Component code that cannot be loaded. The message is written for the operator. */
public final class CodeRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CodeRefusedException(String message) {
    super(message);
  }

  CodeRefusedException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
