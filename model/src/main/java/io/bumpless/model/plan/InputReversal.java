package io.bumpless.model.plan;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Undoes an edit of a list of positional inputs. An input that took the position of another is one
 * slot with two values, so a slot that was edited again keeps its newer value and its position.
 */
final class InputReversal {
  private InputReversal() {}

  static boolean hasDuplicates(List<String> inputs) {
    return new HashSet<>(inputs).size() < inputs.size();
  }

  /**
   * Returns {@code current} without the edit from {@code before} to {@code after}. If a replaced
   * input has been added again at another position, the result has it twice, so that the revert is
   * refused.
   */
  static List<String> revertInputs(List<String> before, List<String> after, List<String> current) {
    // A queued request is not validated yet. Its duplicates stay, so that it is refused.
    if (before.equals(after)
        || hasDuplicates(before)
        || hasDuplicates(after)
        || hasDuplicates(current)) {
      return current;
    }
    Map<String, String> oldSlots = assignSlots(before, after);
    Map<String, String> currentSlots = assignSlots(current, after);
    Set<String> editedSlots = new HashSet<>(after);
    Predicate<String> isShared =
        slot -> oldSlots.containsKey(slot) && currentSlots.containsKey(slot);
    List<String> order = currentSlots.keySet().stream().filter(isShared).toList();
    if (order.equals(after.stream().filter(isShared).toList())) {
      order = oldSlots.keySet().stream().filter(isShared).toList();
    }
    List<List<String>> oldGaps = splitList(oldSlots.keySet(), isShared);
    List<List<String>> currentGaps = splitList(currentSlots.keySet(), isShared);
    List<String> slots = new ArrayList<>();
    for (int index = 0; index <= order.size(); index++) {
      slots.addAll(oldGaps.get(index));
      slots.addAll(currentGaps.get(index));
      if (index < order.size()) {
        slots.add(order.get(index));
      }
    }
    List<String> reverted = new ArrayList<>();
    for (String slot : slots) {
      boolean isEditedAgain =
          !Objects.equals(currentSlots.get(slot), editedSlots.contains(slot) ? slot : null);
      String input = (isEditedAgain ? currentSlots : oldSlots).get(slot);
      if (input != null) {
        reverted.add(input);
      }
    }
    return List.copyOf(reverted);
  }

  /**
   * Returns {@code inputs} in order, each keyed by the input of {@code reference} whose position it
   * has, or else by itself.
   */
  private static Map<String, String> assignSlots(List<String> inputs, List<String> reference) {
    Set<String> shared = new HashSet<>(inputs);
    shared.retainAll(new HashSet<>(reference));
    Iterator<List<String>> gaps = splitList(reference, shared::contains).iterator();
    Iterator<String> replaced = gaps.next().iterator();
    Map<String, String> inputsBySlot = new LinkedHashMap<>();
    for (String input : inputs) {
      if (shared.contains(input)) {
        inputsBySlot.put(input, input);
        replaced = gaps.next().iterator();
      } else {
        inputsBySlot.put(replaced.hasNext() ? replaced.next() : input, input);
      }
    }
    return inputsBySlot;
  }

  private static List<List<String>> splitList(
      Collection<String> names, Predicate<String> isSeparator) {
    List<List<String>> gaps = new ArrayList<>();
    gaps.add(new ArrayList<>());
    for (String name : names) {
      if (isSeparator.test(name)) {
        gaps.add(new ArrayList<>());
      } else {
        gaps.getLast().add(name);
      }
    }
    return gaps;
  }
}
