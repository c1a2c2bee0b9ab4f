package io.bumpless.manager.state;

import java.util.Collections;
import java.util.Set;

/**
 * What a change locks from its planning to its end.
 *
 * @param isGlobal true if it locks the whole cluster
 * @param regionKeys the regions that it edits or connects, and the names that it adds
 * @param replacedNames the components whose output stream it creates or ends
 * @param delayedProducerNames the components that its edited ones read as delayed inputs, which is
 *     a shared lock
 */
record ChangeScope(
    boolean isGlobal,
    Set<String> regionKeys,
    Set<String> replacedNames,
    Set<String> delayedProducerNames) {
  static final ChangeScope GLOBAL = new ChangeScope(true, Set.of(), Set.of(), Set.of());

  /** The scope of a change that planning will refuse. */
  static final ChangeScope EMPTY = new ChangeScope(false, Set.of(), Set.of(), Set.of());

  boolean overlaps(ChangeScope other) {
    if (equals(EMPTY) || other.equals(EMPTY)) {
      return false;
    }
    return isGlobal
        || other.isGlobal
        || !Collections.disjoint(regionKeys, other.regionKeys)
        || !Collections.disjoint(replacedNames, other.delayedProducerNames)
        || !Collections.disjoint(delayedProducerNames, other.replacedNames);
  }
}
