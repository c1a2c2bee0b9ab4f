package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.plan.NetworkDiff;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The unfinished changes in the order in which they will run, and the history of finished ones. */
public final class ChangeQueue {
  public static final int MAX_UNFINISHED_COUNT = 64;

  /** Further capacity for reverts, so that a full queue does not block one. */
  private static final int RESERVED_REVERT_COUNT = 8;

  /** Applied changes whose edits are kept, so that they can be reverted. */
  public static final int MAX_REVERTIBLE_COUNT = 32;

  private static final int MAX_FINISHED_COUNT = 100_000;

  private final List<Change> unfinished = new ArrayList<>();
  private final SequencedMap<String, Change> finished = new LinkedHashMap<>();
  private final Deque<String> revertibleIds = new ArrayDeque<>();
  private long lastSequence;

  ChangeQueue(List<Change> changes) {
    for (Change change : changes) {
      lastSequence = Math.max(lastSequence, change.submission().sequence());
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

  /** Returns the change that is running or runs next, or null. */
  public @Nullable Change getHead() {
    return unfinished.isEmpty() ? null : unfinished.getFirst();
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

  List<NetworkDiff> getRevertibleDiffs() {
    return revertibleIds.stream().map(id -> requireNonNull(findDiff(id))).toList();
  }

  long getLastSequence() {
    return lastSequence;
  }

  /**
   * Queues {@code change}: last, or, if it is a revert, behind only committed changes and other
   * reverts.
   */
  void add(Change change) {
    lastSequence = change.submission().sequence();
    int index = 0;
    while (index < unfinished.size()
        && (!change.isRevert()
            || unfinished.get(index).isCommitted()
            || unfinished.get(index).isRevert())) {
      index++;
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

  private void addFinished(Change change) {
    finished.put(change.getId(), change);
    if (change.result().details() != null) {
      revertibleIds.add(change.getId());
    }
    if (revertibleIds.size() > MAX_REVERTIBLE_COUNT) {
      finished.computeIfPresent(revertibleIds.remove(), (_, old) -> old.withoutDetails());
    }
    if (finished.size() > MAX_FINISHED_COUNT) {
      revertibleIds.remove(finished.pollFirstEntry().getKey());
    }
  }

  private int findUnfinishedIndex(String id) {
    return unfinished.stream().map(Change::getId).toList().indexOf(id);
  }
}
