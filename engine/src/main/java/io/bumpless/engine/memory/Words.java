package io.bumpless.engine.memory;

/** An array of 64-bit words that holds one table. */
public interface Words {

  long get(long wordIndex);

  void set(long wordIndex, long value);

  default void copyTo(long wordIndex, long[] target, int targetIndex, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      target[targetIndex + i] = get(wordIndex + i);
    }
  }

  default void copyFrom(long wordIndex, long[] source, int sourceIndex, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      set(wordIndex + i, source[sourceIndex + i]);
    }
  }

  void free();

  /** Returns how many words hold {@code sizeBytes}. */
  static long countWords(long sizeBytes) {
    return (sizeBytes + Long.BYTES - 1) / Long.BYTES;
  }
}
