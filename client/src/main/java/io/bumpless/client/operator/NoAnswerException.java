package io.bumpless.client.operator;

import java.io.IOException;

/** The cluster did not answer in time. The request may have taken effect. */
public final class NoAnswerException extends IOException {
  private static final long serialVersionUID = 1;

  public NoAnswerException(String message) {
    super(message);
  }
}
