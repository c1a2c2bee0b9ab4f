package io.bumpless.protocol;

import org.jspecify.annotations.Nullable;

/** Bytes that are not a valid encoding of the expected type. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
