package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.WorkerReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Compares the workers' rehearsals of one component. A rehearsal's forks share a process, so only
 * this comparison finds code that depends on its process or machine. A minority that differs is
 * tolerated, like any single faulty worker.
 *
 * @param hostsByDigest the hosts that have reported each digest
 * @param pendingCount the hosts that are up and have not reported yet
 */
record RehearsalVote(String component, Map<Long, List<String>> hostsByDigest, int pendingCount) {

  /** Returns the components with more than one digest. No other needs a vote. */
  static Set<Integer> findDifferingStreamIds(Collection<PreparationReport> preparations) {
    Int2ObjectHashMap<WorkerReport.Rehearsal> reportsByStream = new Int2ObjectHashMap<>();
    Set<Integer> streamIds = new TreeSet<>();
    for (PreparationReport preparation : preparations) {
      for (WorkerReport.Rehearsal report : preparation.rehearsals()) {
        WorkerReport.Rehearsal previous = reportsByStream.put(report.streamId(), report);
        if (previous != null && previous.digest() != report.digest()) {
          streamIds.add(report.streamId());
        }
      }
    }
    return streamIds;
  }

  static RehearsalVote collectDigests(
      DeployedComponent component,
      Observation observation,
      Map<String, PreparationReport> preparationsByWorker) {
    Map<Long, List<String>> hostsByDigest = new LinkedHashMap<>();
    int pendingCount = 0;
    for (String host : component.hosting().hosts()) {
      if (!observation.isUp(host)) {
        continue;
      }
      PreparationReport preparation = preparationsByWorker.get(host);
      WorkerReport.Rehearsal report =
          preparation == null ? null : preparation.findRehearsal(component.streamId());
      if (report != null) {
        hostsByDigest.computeIfAbsent(report.digest(), _ -> new ArrayList<>()).add(host);
      } else {
        pendingCount++;
      }
    }
    return new RehearsalVote(component.spec().name(), hostsByDigest, pendingCount);
  }

  /** Returns why the change must be rolled back: no digest can reach a majority any more. */
  Optional<String> findFailure() {
    return findDisagreement(pendingCount);
  }

  /** Returns why the commit must wait: the digests differ, and none has a majority yet. */
  Optional<String> findUnmetPrecondition() {
    return findDisagreement(0);
  }

  private Optional<String> findDisagreement(int assumedVoteCount) {
    IntSummaryStatistics votes =
        hostsByDigest.values().stream().mapToInt(List::size).summaryStatistics();
    if (votes.getCount() < 2
        || votes.getMax() + assumedVoteCount > (votes.getSum() + pendingCount) / 2) {
      return Optional.empty();
    }
    return Optional.of(
        "%s is nondeterministic: on equal inputs and state, its results diverge between the workers %s"
            .formatted(
                component,
                hostsByDigest.values().stream()
                    .map(List::toString)
                    .collect(Collectors.joining(" and "))));
  }
}
