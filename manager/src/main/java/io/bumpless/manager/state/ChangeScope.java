package io.bumpless.manager.state;

import java.util.Collections;
import java.util.Set;

/**
 * What a change locks from its planning to its end.
 *
 * @param isGlobal true if it locks the whole cluster
 * @param names the entries that it edits, and their neighbors
 * @param replacedNames the components whose output stream it creates or ends, or whose rate it
 *     edits
 * @param delayedProducerNames the components that its edited ones read as delayed inputs, which is
 *     a shared lock
 */
public record ChangeScope(
    boolean isGlobal,
    Set<String> names,
    Set<String> replacedNames,
    Set<String> delayedProducerNames) {
  /** Marks a group among {@code names}. No component or substation name starts with a space. */
  public static final String GROUP_PREFIX = " group ";

  static final ChangeScope GLOBAL = new ChangeScope(true, Set.of(), Set.of(), Set.of());

  /** The scope of a change that planning will refuse. */
  static final ChangeScope EMPTY = new ChangeScope(false, Set.of(), Set.of(), Set.of());

  public boolean overlaps(ChangeScope other) {
    if (equals(EMPTY) || other.equals(EMPTY)) {
      return false;
    }
    return isGlobal
        || other.isGlobal
        || !Collections.disjoint(names, other.names)
        || !Collections.disjoint(replacedNames, other.delayedProducerNames)
        || !Collections.disjoint(delayedProducerNames, other.replacedNames);
  }
}
