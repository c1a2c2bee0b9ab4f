package io.bumpless.sdk;

/** The payload of one input at one tick. An absent input has no bytes. */
public interface Input extends ReadableBytes {
  boolean isPresent();
}
