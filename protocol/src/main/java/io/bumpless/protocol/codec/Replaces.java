package io.bumpless.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A record that has taken the place of another in a stored format. Older versions are decoded as
 * that one, and converted.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Replaces {
  /** The record of the older versions. */
  Class<? extends Predecessor<?>> value();

  /** The first format version that has the annotated record. */
  int since();

  /** A record that only older data has. */
  interface Predecessor<T> {
    T convertToSuccessor();
  }
}
