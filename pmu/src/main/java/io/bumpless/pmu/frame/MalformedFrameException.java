package io.bumpless.pmu.frame;

/** A frame whose checksum is right, but whose content is not. */
public final class MalformedFrameException extends Exception {
  private static final long serialVersionUID = 1;

  MalformedFrameException(String message) {
    super(message);
  }
}
