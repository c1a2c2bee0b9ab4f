package io.bumpless.gateway.delivery;

import io.bumpless.model.Since;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.ResultPeerMessage.CycleCounts;
import io.bumpless.protocol.ResultPeerMessage.GroupCounts;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.storage.AtomicFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Stores the {@link CycleCounters} of the hosted groups and sends them to peers. A gateway reports
 * only stored counts, so none falls when it restarts. The same file has the {@link HistoryMark}s,
 * which thus cost no further fsync.
 */
final class CycleCountStore {
  private static final Codec<Content> CODEC = Codec.of(Content.class);

  private record Content(List<GroupCounts> groups, @Since(2) List<HistoryMark> marks) {}

  private final Environment environment;
  private final AtomicFile file;
  private final Map<Integer, CycleCounters> countersByGroupId = new TreeMap<>();
  private final Map<Integer, GroupCounts> storedCountsByGroupId = new TreeMap<>();
  private final Map<HistoryMark.Feed, HistoryMark> loadedMarks = new HashMap<>();
  private List<GroupPlan> groups = List.of();
  private boolean isWriting;

  CycleCountStore(Environment environment) {
    this.environment = environment;
    this.file = new AtomicFile(environment.storage(), "cycle-counts", FormatVersions.CYCLE_COUNTS);
  }

  /** Reads the stored counts. Blocks on storage. */
  void loadCounts() throws IOException {
    Content content = file.readRecord(Content.class).orElse(new Content(List.of(), List.of()));
    for (HistoryMark mark : content.marks()) {
      loadedMarks.merge(
          mark.feed(), mark, BinaryOperator.maxBy(Comparator.comparingLong(HistoryMark::tick)));
    }
    for (GroupCounts counts : content.groups()) {
      getCounters(counts.groupId()).restoreCounts(counts);
      storedCountsByGroupId.put(counts.groupId(), counts);
    }
  }

  /** Returns the newest mark of a feed that the previous process has stored. */
  Optional<HistoryMark> findLoadedMark(int groupId, int streamId) {
    return Optional.ofNullable(loadedMarks.get(new HistoryMark.Feed(groupId, streamId)));
  }

  void setGroups(List<GroupPlan> hostedGroups) {
    groups = hostedGroups;
    Set<Integer> groupIds = groups.stream().map(GroupPlan::groupId).collect(Collectors.toSet());
    countersByGroupId.keySet().retainAll(groupIds);
    storedCountsByGroupId.keySet().retainAll(groupIds);
  }

  CycleCounters getCounters(int groupId) {
    return countersByGroupId.computeIfAbsent(groupId, _ -> new CycleCounters());
  }

  GroupCounts getStoredCounts(int groupId) {
    return storedCountsByGroupId.computeIfAbsent(
        groupId, _ -> new CycleCounters().getCounts(groupId));
  }

  void mergePeerCounts(CycleCounts message) {
    for (GroupCounts counts : message.groups()) {
      CycleCounters counters = countersByGroupId.get(counts.groupId());
      if (counters != null) {
        counters.mergePeerCounts(counts);
      }
    }
  }

  /** Ends an interval, and sends the counts to peers. */
  void publishCounts() {
    Map<String, List<GroupCounts>> countsByPeer = new TreeMap<>();
    for (GroupPlan group : groups) {
      CycleCounters counters = getCounters(group.groupId());
      counters.finishInterval();
      GroupCounts counts = counters.getCounts(group.groupId());
      for (String gateway : group.gateways()) {
        countsByPeer.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(counts);
      }
    }
    countsByPeer.remove(environment.nodeName());
    countsByPeer.forEach(
        (peer, counts) -> environment.transport().send(peer, new CycleCounts(counts)));
  }

  /** Starts to store the counts and {@code marks}, unless the previous write is still running. */
  void storeCounts(List<HistoryMark> marks) {
    List<GroupCounts> allCounts =
        groups.stream().map(GroupPlan::groupId).map(id -> getCounters(id).getCounts(id)).toList();
    if (!isWriting && !allCounts.isEmpty()) {
      isWriting = true;
      environment
          .scheduler()
          .execute(
              Scheduler.Executor.DISK,
              () -> file.write(CODEC.encode(new Content(allCounts, marks))),
              () -> {
                isWriting = false;
                allCounts.forEach(counts -> storedCountsByGroupId.put(counts.groupId(), counts));
              });
    }
  }
}
