package io.bumpless.sdk;

/** The destination of one payload. */
public interface Output {

  /** Replaces the payload with {@code sizeBytes} zero bytes, at most 1 MiB, and returns them. */
  WritableBytes allocate(int sizeBytes);
}
