package io.bumpless.rig.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The substations that the rig feeds: those of the newest applied network, except any that a
 * pending change removes. Thread-safe.
 */
final class FeedRoster {
  private final Predicate<String> isInShard;
  private final Map<String, Set<String>> pendingSubstationsByChange = new HashMap<>();
  private Set<String> appliedSubstations = Set.of();
  private long appliedEpoch = Long.MIN_VALUE;
  private volatile List<String> substations = List.of();

  FeedRoster(Predicate<String> isInShard) {
    this.isInShard = isInShard;
  }

  List<String> getSubstations() {
    return substations;
  }

  synchronized void startChange(String id, Set<String> changeSubstations) {
    pendingSubstationsByChange.put(id, changeSubstations);
    updateSubstations();
  }

  /** Takes the {@code epoch} of an applied change, or null. Changes may be seen out of order. */
  synchronized void finishChange(String id, @Nullable Long epoch) {
    Set<String> changeSubstations = pendingSubstationsByChange.remove(id);
    if (changeSubstations != null && epoch != null && epoch > appliedEpoch) {
      appliedEpoch = epoch;
      appliedSubstations = changeSubstations;
    }
    updateSubstations();
  }

  private void updateSubstations() {
    List<String> remaining = new ArrayList<>(appliedSubstations);
    pendingSubstationsByChange.values().forEach(remaining::retainAll);
    substations = remaining.stream().filter(isInShard).toList();
  }
}
