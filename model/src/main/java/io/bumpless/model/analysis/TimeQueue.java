package io.bumpless.model.analysis;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A priority queue by time, and by insertion among equal times. Hundreds of thousands of elements
 * share few distinct times, so it orders only those.
 */
final class TimeQueue<T> {
  private final NavigableMap<Long, Deque<T>> elementsByTimeUs = new TreeMap<>();
  private Deque<T> firstElements = new ArrayDeque<>(0);
  private long firstTimeUs = Long.MAX_VALUE;

  boolean isEmpty() {
    return firstElements.isEmpty();
  }

  /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
  long getFirstTimeUs() {
    return firstTimeUs;
  }

  void add(long timeUs, T element) {
    Deque<T> elements = elementsByTimeUs.computeIfAbsent(timeUs, _ -> new ArrayDeque<>());
    elements.add(element);
    if (timeUs <= firstTimeUs) {
      firstTimeUs = timeUs;
      firstElements = elements;
    }
  }

  T removeFirst() {
    T element = firstElements.removeFirst();
    if (firstElements.isEmpty()) {
      elementsByTimeUs.remove(firstTimeUs);
      firstTimeUs = elementsByTimeUs.isEmpty() ? Long.MAX_VALUE : elementsByTimeUs.firstKey();
      firstElements = elementsByTimeUs.getOrDefault(firstTimeUs, firstElements);
    }
    return element;
  }
}
