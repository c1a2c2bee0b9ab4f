package io.bumpless.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * Deduplicates decoded strings. A large network repeats each worker's name and each type thousands
 * of times, and every copy would be collected, hashed and loaded from memory separately.
 */
public final class StringCache {
  private static final int SLOT_COUNT = 4096;
  private static final int MAX_LENGTH = 64;

  /** Races are harmless, because strings are immutable. */
  private static final @Nullable String[] SLOTS = new String[SLOT_COUNT];

  private StringCache() {}

  /** Returns a recent string that equals {@code text}, or else {@code text}. */
  public static String deduplicateString(String text) {
    if (text.length() > MAX_LENGTH) {
      return text;
    }
    int index = text.hashCode() & (SLOT_COUNT - 1);
    String cached = SLOTS[index];
    if (cached != null && cached.equals(text)) {
      return cached;
    }
    SLOTS[index] = text;
    return text;
  }
}
