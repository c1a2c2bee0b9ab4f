package io.bumpless.model.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares and edits lists of named entries. An edit keeps the order of the other entries, so most
 * are compared by position, and only the rest by name.
 */
public final class ListDifference {
  /** An entry that is added ({@code before} is null), removed ({@code after} is null) or edited. */
  public record Edit<T>(String name, @Nullable T before, @Nullable T after) {}

  private ListDifference() {}

  /** Returns the additions and edits in the order of {@code after}, and then the removals. */
  public static <T> List<Edit<T>> findEdits(
      List<T> before, List<T> after, Function<T, String> names) {
    Map<String, T> unmatched = new LinkedHashMap<>();
    List<T> candidates = new ArrayList<>();
    for (int index = 0; index < Math.max(before.size(), after.size()); index++) {
      T previous = index < before.size() ? before.get(index) : null;
      T next = index < after.size() ? after.get(index) : null;
      if (!Objects.equals(previous, next)) {
        if (previous != null) {
          unmatched.put(names.apply(previous), previous);
        }
        if (next != null) {
          candidates.add(next);
        }
      }
    }
    List<Edit<T>> edits = new ArrayList<>();
    for (T next : candidates) {
      T previous = unmatched.remove(names.apply(next));
      if (!next.equals(previous)) {
        edits.add(new Edit<>(names.apply(next), previous, next));
      }
    }
    unmatched.forEach((name, previous) -> edits.add(new Edit<>(name, previous, null)));
    return edits;
  }

  /**
   * Returns {@code entries} with the result of {@code editor} for each of {@code editsByName}. It
   * gets the current entry or null, and returns null for none. Additions come last, in order.
   */
  public static <T, E> List<T> applyEdits(
      List<T> entries,
      Function<T, String> names,
      Map<String, E> editsByName,
      BiFunction<E, @Nullable T, @Nullable T> editor) {
    if (editsByName.isEmpty()) {
      return entries;
    }
    Map<String, E> remaining = new LinkedHashMap<>(editsByName);
    List<T> edited = new ArrayList<>(entries.size() + remaining.size());
    for (T entry : entries) {
      E edit = remaining.isEmpty() ? null : remaining.remove(names.apply(entry));
      T result = edit == null ? entry : editor.apply(edit, entry);
      if (result != null) {
        edited.add(result);
      }
    }
    for (E edit : remaining.values()) {
      T result = editor.apply(edit, null);
      if (result != null) {
        edited.add(result);
      }
    }
    return List.copyOf(edited);
  }
}
