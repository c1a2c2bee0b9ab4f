package io.bumpless.worker.statistics;

import java.util.Arrays;

/** The step times of some replicas since the last sample of each, in one array. */
final class StepTimes {
  // Each slot has these words.
  private static final int STEP_COUNT = 0;
  private static final int TOTAL_NS = 1;
  private static final int MAX_NS = 2;
  private static final int SLOT_WORDS = 3;

  private final long[] words;

  StepTimes(int slotCount) {
    words = new long[slotCount * SLOT_WORDS];
  }

  void addStep(int slot, long durationNs) {
    int start = slot * SLOT_WORDS;
    words[start + STEP_COUNT]++;
    words[start + TOTAL_NS] += durationNs;
    words[start + MAX_NS] = Math.max(words[start + MAX_NS], durationNs);
  }

  long getMeanNs(int slot) {
    int start = slot * SLOT_WORDS;
    return words[start + TOTAL_NS] / Math.max(1, words[start + STEP_COUNT]);
  }

  long getMaxNs(int slot) {
    return words[slot * SLOT_WORDS + MAX_NS];
  }

  void clearSlot(int slot) {
    Arrays.fill(words, slot * SLOT_WORDS, (slot + 1) * SLOT_WORDS, 0);
  }

  void copySlot(int slot, StepTimes target, int targetSlot) {
    System.arraycopy(words, slot * SLOT_WORDS, target.words, targetSlot * SLOT_WORDS, SLOT_WORDS);
  }
}
