package io.bumpless.sdk;

/**
 * An expensive value, such as a factorized matrix, that is a pure function of a key. It is not
 * state: a restored replica computes it again. Callers must not modify the value.
 */
public interface DerivedCache<T> {

  /** Returns the value for the content of {@code key}, and derives it if the key has changed. */
  T get(long[] key);
}
