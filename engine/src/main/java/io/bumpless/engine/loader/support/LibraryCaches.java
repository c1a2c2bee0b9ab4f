package io.bumpless.engine.loader.support;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Keeps the execution budget from leaving traces in the static caches of Commons Math, which all
 * threads share. It is public only for instrumented code.
 */
public final class LibraryCaches {
  /** Those of the polynomials of degree 0 and 1. */
  private static final int INITIAL_COEFFICIENT_COUNT = 3;

  private LibraryCaches() {}

  public static boolean hasInitialCoefficients(Map<?, List<?>> cache, Object key) {
    return cache.getOrDefault(key, List.of()).size() >= INITIAL_COEFFICIENT_COUNT;
  }

  public static List<Object> copyList(List<Object> cache) {
    return new ArrayList<>(cache);
  }

  public static void appendAddedElements(List<Object> cache, List<Object> extended) {
    cache.addAll(extended.subList(cache.size(), extended.size()));
  }
}
