package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the tasks that exchange values with many host lists. Their packets load a machine more than
 * their steps do, and every cycle waits for them. See journal/one-core-workers.md.
 */
final class Hubs {
  /** With hedged frames, these many are 1,000 packets a second at 20 Hz. */
  private static final int MIN_PEER_LIST_COUNT = 16;

  private Hubs() {}

  /**
   * Returns the hubs that {@code isMovable} accepts and that share their hosts with other tasks,
   * those with the most peers first.
   */
  static List<Mode.Task> listSharingHubs(List<Mode.Task> tasks, Predicate<Mode.Task> isMovable) {
    Map<List<String>, Long> taskCountsByHosts =
        tasks.stream().collect(Collectors.groupingBy(Mode.Task::hosts, Collectors.counting()));
    if (taskCountsByHosts.size() <= MIN_PEER_LIST_COUNT) {
      return List.of();
    }
    Map<String, Integer> peerCounts = countPeerLists(tasks);
    List<Mode.Task> hubs = new ArrayList<>(tasks);
    hubs.removeIf(
        task ->
            peerCounts.getOrDefault(task.name(), 0) < MIN_PEER_LIST_COUNT
                || taskCountsByHosts.getOrDefault(task.hosts(), 0L) == 1
                || !isMovable.test(task));
    hubs.sort(Comparator.comparingInt(task -> -peerCounts.getOrDefault(task.name(), 0)));
    return hubs;
  }

  /** Returns, by task name, the count of the host lists of its producers and of its consumers. */
  private static Map<String, Integer> countPeerLists(List<Mode.Task> tasks) {
    Map<String, List<String>> hostsByName = HashMap.newHashMap(tasks.size());
    tasks.forEach(task -> hostsByName.put(task.name(), task.hosts()));
    Map<String, Set<List<String>>> consumerLists = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (Mode.Task task : tasks) {
      Set<List<String>> producerLists = new HashSet<>();
      for (String input : task.inputs()) {
        List<String> hosts = hostsByName.get(input);
        if (hosts != null) {
          producerLists.add(hosts);
          consumerLists.computeIfAbsent(input, _ -> new HashSet<>()).add(task.hosts());
        }
      }
      counts.put(task.name(), producerLists.size());
    }
    consumerLists.forEach((name, lists) -> counts.merge(name, lists.size(), Integer::sum));
    return counts;
  }
}
