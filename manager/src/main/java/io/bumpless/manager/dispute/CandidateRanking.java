package io.bumpless.manager.dispute;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks each component's candidates: first those that have computed what the gateways have
 * delivered, then those that share the longest history with another. The second rule covers a
 * gateway that cannot report.
 */
final class CandidateRanking {
  /** How a history relates to the delivered one, the best first. */
  private enum Match {
    EQUAL,
    UNKNOWN,
    DIFFERENT
  }

  private record Mark(int streamId, long tick, int hash) {}

  private final Map<Integer, HaltReports> componentsById = new HashMap<>();

  /** The newest hash of each stream on which a delivered value depends. */
  private final Map<Integer, Mark> deliveredMarks;

  /**
   * Like {@link #deliveredMarks}, but a history that no replica has is replaced by one on which
   * they agree.
   */
  private final Map<Integer, Mark> expectedMarks;

  CandidateRanking(List<HaltReports> scope) {
    scope.forEach(component -> componentsById.put(component.streamId(), component));
    List<Mark> marks =
        scope.stream()
            .flatMap(component -> component.deliveries().stream())
            .map(delivery -> new Mark(delivery.streamId(), delivery.tick(), delivery.historyHash()))
            .toList();
    deliveredMarks = traceMarks(marks);
    expectedMarks = traceMarks(marks.stream().map(this::replaceIfLost).toList());
  }

  Candidates rankCandidates(int streamId) {
    HaltReports component = getComponent(streamId);
    Hosting hosting = component.hosting();
    Map<String, Integer> digests = component.digests();
    Map<String, ReplicaHistory> histories = component.histories();
    Mark mark = deliveredMarks.get(component.streamId());
    Function<String, Match> getMatch = host -> compareHistory(histories.get(host), mark);
    Map<String, Long> sharedTicks = new HashMap<>();
    hosting
        .hosts()
        .forEach(host -> sharedTicks.put(host, findSharedTick(hosting, histories, host)));
    List<String> hosts =
        hosting.hosts().stream()
            .filter(digests::containsKey)
            .sorted(
                Comparator.comparing(getMatch)
                    .thenComparingLong(host -> -sharedTicks.getOrDefault(host, 0L))
                    .thenComparingInt(
                        host -> -Collections.frequency(digests.values(), digests.get(host)))
                    .thenComparingInt(hosting::getReplicaIndex))
            .toList();
    return new Candidates(
        hosts.stream().map(digests::get).distinct().toList(),
        (int)
            hosts.stream()
                .filter(host -> getMatch.apply(host) != Match.DIFFERENT)
                .map(digests::get)
                .distinct()
                .count(),
        findBindingStep(component));
  }

  private @Nullable Step findBindingStep(HaltReports component) {
    Hosting hosting = component.hosting();
    Mark mark = expectedMarks.get(component.streamId());
    if (mark == null) {
      return null;
    }
    // Where the first copy counts, a delivered value may be the wrong one of two. Only what both
    // have computed is binding.
    Map<String, ReplicaHistory> histories = component.histories();
    boolean isContested =
        hosting.createRoute(false, 0).hasUnvotedReplicas()
            && listHistories(mark, Match.DIFFERENT).findAny().isPresent();
    return histories.keySet().stream()
        .filter(host -> compareHistory(histories.get(host), mark) == Match.EQUAL)
        .flatMap(
            host ->
                Stream.ofNullable(
                    requireNonNull(histories.get(host))
                        .findStep(
                            isContested ? findSharedTick(hosting, histories, host) : mark.tick())))
        .filter(step -> !step.inputHashes().isEmpty())
        .findFirst()
        .orElse(null);
  }

  /**
   * Follows {@code marks} upstream. A consumer may have read any pipeline, so only the hashes that
   * it has read tell which.
   */
  private Map<Integer, Mark> traceMarks(List<Mark> marks) {
    Map<Integer, Mark> newestMarks = new HashMap<>();
    for (Deque<Mark> pending = new ArrayDeque<>(marks); !pending.isEmpty(); ) {
      Mark mark = pending.remove();
      Mark known = newestMarks.get(mark.streamId());
      if (componentsById.containsKey(mark.streamId())
          && (known == null || mark.tick() > known.tick())) {
        newestMarks.put(mark.streamId(), mark);
        listHistories(mark, Match.EQUAL)
            .forEach(history -> pending.addAll(listInputMarks(history, mark.tick())));
      }
    }
    return newestMarks;
  }

  /** Returns what the last step of each revision up to {@code tick} has read. */
  private List<Mark> listInputMarks(ReplicaHistory history, long tick) {
    List<Mark> marks = new ArrayList<>();
    long lastTick = tick;
    for (HaltReports.Inputs revision : getComponent(history.streamId()).revisions().reversed()) {
      long firstTick = revision.firstTick();
      Step step = history.findStep(lastTick);
      if (step != null
          && step.tick() >= firstTick
          && step.inputHashes().size() == revision.streamIds().size()) {
        for (int index = 0; index < step.inputHashes().size(); index++) {
          marks.add(
              new Mark(
                  revision.streamIds().get(index), step.tick(), step.inputHashes().get(index)));
        }
      }
      lastTick = Math.min(lastTick, firstTick - 1);
    }
    return marks;
  }

  /**
   * After a restart of all replicas, a recomputation that differs from their replay still shows
   * which component is the cause.
   */
  private Mark replaceIfLost(Mark mark) {
    List<Step> steps =
        listHistories(mark, Match.DIFFERENT).map(history -> history.findStep(mark.tick())).toList();
    boolean isLost =
        steps.size() == getComponent(mark.streamId()).histories().size()
            && steps.stream().distinct().count() == 1;
    return isLost ? new Mark(mark.streamId(), mark.tick(), steps.getFirst().hash()) : mark;
  }

  private Stream<ReplicaHistory> listHistories(Mark mark, Match match) {
    return getComponent(mark.streamId()).histories().values().stream()
        .filter(history -> compareHistory(history, mark) == match);
  }

  private HaltReports getComponent(int streamId) {
    return requireNonNull(componentsById.get(streamId));
  }

  private static Match compareHistory(@Nullable ReplicaHistory history, @Nullable Mark mark) {
    Step step = history == null || mark == null ? null : history.findStep(mark.tick());
    return step == null
        ? Match.UNKNOWN
        : step.hash() == requireNonNull(mark).hash() ? Match.EQUAL : Match.DIFFERENT;
  }

  /**
   * Returns the tick of the last step that {@code host} has in common with another replica index,
   * or 0.
   */
  private static long findSharedTick(
      Hosting hosting, Map<String, ReplicaHistory> histories, String host) {
    ReplicaHistory own = histories.get(host);
    if (own == null) {
      return 0;
    }
    List<ReplicaHistory> others =
        hosting.hosts().stream()
            .filter(other -> hosting.getReplicaIndex(other) != hosting.getReplicaIndex(host))
            .flatMap(other -> Stream.ofNullable(histories.get(other)))
            .toList();
    return Stream.concat(Stream.ofNullable(own.lastStep()), own.steps().reversed().stream())
        .filter(
            step ->
                others.stream()
                    .anyMatch(
                        other ->
                            compareHistory(
                                    other, new Mark(own.streamId(), step.tick(), step.hash()))
                                == Match.EQUAL))
        .mapToLong(Step::tick)
        .findFirst()
        .orElse(0);
  }
}
