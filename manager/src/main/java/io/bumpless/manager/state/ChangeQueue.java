package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unfinished changes in the order in which they will run, and the history of finished ones. */
public final class ChangeQueue {
  public static final int MAX_UNFINISHED_COUNT = 64;

  /** Further capacity for reverts, so that a full queue does not block one. */
  private static final int RESERVED_REVERT_COUNT = 8;

  /** Applied changes whose edits are kept, so that they can be reverted. */
  public static final int MAX_REVERTIBLE_COUNT = 32;

  static final int MAX_FINISHED_COUNT = 100_000;

  private final List<Change> unfinished = new ArrayList<>();
  private final SequencedMap<String, Change> finished = new LinkedHashMap<>();
  private final Deque<String> revertibleIds = new ArrayDeque<>();
  private final Map<String, List<String>> revertIdsByRevertedId = new HashMap<>();
  private long lastSequence;

  ChangeQueue(List<Change> changes) {
    addAll(changes);
  }

  public boolean isEmpty() {
    return lastSequence == 0;
  }

  void addAll(List<Change> changes) {
    for (Change change : changes) {
      lastSequence = Math.max(lastSequence, change.submission().sequence());
      indexRevert(change);
      if (change.state().isFinal()) {
        addFinished(change);
      } else {
        unfinished.add(change);
      }
    }
  }

  public @Nullable Change find(String id) {
    int index = findUnfinishedIndex(id);
    return index < 0 ? finished.get(id) : unfinished.get(index);
  }

  public boolean hasCapacity(boolean isRevert) {
    return unfinished.size() < MAX_UNFINISHED_COUNT + (isRevert ? RESERVED_REVERT_COUNT : 0);
  }

  public List<Change> getUnfinished() {
    return List.copyOf(unfinished);
  }

  public List<Change> getLatestFinished(int limit) {
    return finished.sequencedValues().reversed().stream().limit(limit).toList().reversed();
  }

  /** Returns the finished changes, then the unfinished ones. */
  public List<Change> getAll() {
    List<Change> changes = new ArrayList<>(finished.values());
    changes.addAll(unfinished);
    return changes;
  }

  /** Returns the edits of the applied change {@code id}, or null if they are not kept. */
  public @Nullable NetworkDiff findDiff(String id) {
    Change change = finished.get(id);
    return change == null || change.result().details() == null
        ? null
        : change.result().details().diff();
  }

  /**
   * Like {@link #findDiff}, without what later changes have edited again, unless those are
   * reverted.
   */
  public @Nullable NetworkDiff findRemainingDiff(String id) {
    NetworkDiff diff = null;
    for (Change change : getRevertible()) {
      if (change.getId().equals(id)) {
        diff = findDiff(id);
      } else if (diff != null && !change.isRevert()) {
        NetworkDiff later = findUnrevertedDiff(change.getId());
        diff = later != null && diff.editsSameEntry(later) ? diff.removeOverwritten(later) : diff;
      }
    }
    return diff;
  }

  /** Like {@link #findDiff}, without reverted entries; null if the whole change is reverted. */
  public @Nullable NetworkDiff findUnrevertedDiff(String id) {
    NetworkDiff diff = findEffectiveRevert(id).isPresent() ? null : findDiff(id);
    for (Change revert : findReverts(id)) {
      if (diff != null
          && revert.isPartialRevert()
          && revert.state() == ChangeState.APPLIED
          && findEffectiveRevert(revert.getId()).isEmpty()) {
        Set<String> names = diff.collectNames();
        revert.submission().selectedNames().forEach(names::remove);
        diff = diff.selectEntries(names);
      }
    }
    return diff;
  }

  /** Returns the applied changes whose edits are kept, oldest first. */
  public List<Change> getRevertible() {
    return revertibleIds.stream().map(id -> requireNonNull(finished.get(id))).toList();
  }

  /** Returns the reverts of the change {@code id}, in any state. */
  public List<Change> findReverts(String id) {
    return revertIdsByRevertedId.getOrDefault(id, List.of()).stream()
        .flatMap(revertId -> Stream.ofNullable(find(revertId)))
        .toList();
  }

  /** Returns an applied revert of the whole change {@code id} that has not been reverted itself. */
  public Optional<Change> findEffectiveRevert(String id) {
    Optional<Change> first = findLastAppliedRevert(id);
    boolean isEffective = false;
    for (Optional<Change> revert = first;
        revert.isPresent();
        revert = findLastAppliedRevert(revert.get().getId())) {
      isEffective = !isEffective;
    }
    return isEffective ? first : Optional.empty();
  }

  private Optional<Change> findLastAppliedRevert(String id) {
    return findReverts(id).reversed().stream()
        .filter(revert -> revert.state() == ChangeState.APPLIED && !revert.isPartialRevert())
        .findFirst();
  }

  public long getLastSequence() {
    return lastSequence;
  }

  /** Queues {@code change} behind the last one that {@code isOvertaken} does not accept. */
  void add(Change change, Predicate<Change> isOvertaken) {
    lastSequence = change.submission().sequence();
    indexRevert(change);
    int index = unfinished.size();
    while (index > 0 && isOvertaken.test(unfinished.get(index - 1))) {
      index--;
    }
    unfinished.add(index, change);
  }

  /** Replaces the unfinished change that has the same id. */
  void update(Change change) {
    int index = findUnfinishedIndex(change.getId());
    if (change.state().isFinal()) {
      unfinished.remove(index);
      addFinished(change);
    } else {
      unfinished.set(index, change);
    }
  }

  void addOutage(LogEntry.RecordOutage outage) {
    updateResult(outage.changeId(), result -> result.withOutage(outage));
  }

  /** Replaces the result of the change {@code id}, if that has finished. */
  public void updateResult(String id, UnaryOperator<Change.Result> update) {
    finished.computeIfPresent(id, (_, change) -> change.withResult(update.apply(change.result())));
  }

  private void indexRevert(Change change) {
    if (change.isRevert()) {
      revertIdsByRevertedId
          .computeIfAbsent(change.submission().revertedId(), _ -> new ArrayList<>())
          .add(change.getId());
    }
  }

  private void addFinished(Change change) {
    finished.put(change.getId(), change);
    if (change.result().details() != null) {
      revertibleIds.add(change.getId());
    }
  }

  /**
   * Keeps the edits that an unfinished revert needs, or an automatic one may need, and later edits
   * of the same entries.
   */
  void dropOldest(Predicate<Change> isWatched) {
    List<NetworkDiff> keptDiffs = new ArrayList<>();
    for (String id :
        revertibleIds.stream()
            .limit(Math.max(0, revertibleIds.size() - MAX_REVERTIBLE_COUNT))
            .toList()) {
      // The result of a revert also depends on the edits of all later changes.
      if (unfinished.stream()
          .anyMatch(
              change ->
                  change.isRevert()
                      && change.getRevertRules().dependsOnOtherChanges()
                      && change.submission().revertedId().equals(id))) {
        break;
      }
      Change applied = requireNonNull(finished.get(id));
      NetworkDiff diff = requireNonNull(findDiff(id));
      boolean isNeeded = keptDiffs.stream().anyMatch(diff::editsSameEntry);
      if (!isNeeded
          && !isWatched.test(applied)
          && unfinished.stream().noneMatch(change -> change.submission().revertedId().equals(id))) {
        revertibleIds.remove(id);
        finished.computeIfPresent(id, (_, old) -> old.withoutDetails());
      } else if (isNeeded || applied.result().followsFormatThree()) {
        keptDiffs.add(diff);
      }
    }
    if (finished.size() > MAX_FINISHED_COUNT) {
      String oldestId = finished.pollFirstEntry().getKey();
      revertibleIds.remove(oldestId);
      revertIdsByRevertedId.remove(oldestId);
    }
  }

  private int findUnfinishedIndex(String id) {
    return unfinished.stream().map(Change::getId).toList().indexOf(id);
  }
}
