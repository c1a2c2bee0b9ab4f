package io.bumpless.client.substation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Splits the lists of requests that name substations, so that each part fits into a frame. */
final class RequestParts {
  private static final int MAX_PART_BYTES = 2_000_000;

  /** A binding's handle and group, and the length of its name. */
  private static final int ELEMENT_OVERHEAD_BYTES = 12;

  private RequestParts() {}

  /** Returns at least one part. */
  static <T> List<List<T>> splitList(Iterable<T> elements, Function<T, String> nameFunction) {
    List<List<T>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    int partBytes = 0;
    for (T element : elements) {
      int sizeBytes = ELEMENT_OVERHEAD_BYTES + nameFunction.apply(element).getBytes(UTF_8).length;
      if (partBytes + sizeBytes > MAX_PART_BYTES) {
        parts.add(new ArrayList<>());
        partBytes = 0;
      }
      parts.getLast().add(element);
      partBytes += sizeBytes;
    }
    return parts;
  }
}
