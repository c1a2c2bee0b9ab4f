package io.bumpless.simulator;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the messages that each node sends or receives, and its peers. */
final class TrafficCounter implements SimulatedNetwork.Filter {
  private final Map<String, Long> messageCounts = new HashMap<>();
  private final Map<String, Map<String, Long>> sentCountsByType = new HashMap<>();
  private final Map<String, Set<String>> peers = new HashMap<>();

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    sentCountsByType
        .computeIfAbsent(sender, _ -> new HashMap<>())
        .merge(message.getClass().getSimpleName(), 1L, Long::sum);
    countMessage(sender, receiver);
    countMessage(receiver, sender);
    return true;
  }

  /** Returns a line per role, for counts taken over {@code duration}. */
  String formatReport(Topology topology, Duration duration) {
    StringBuilder report = new StringBuilder();
    for (NodeRole role : NodeRole.values()) {
      LongSummaryStatistics rates = new LongSummaryStatistics();
      LongSummaryStatistics peerCounts = new LongSummaryStatistics();
      SortedMap<String, Long> sentCounts = new TreeMap<>();
      for (String node : topology.getNames(role)) {
        sentCountsByType
            .getOrDefault(node, Map.of())
            .forEach((type, count) -> sentCounts.merge(type, count, Long::sum));
        rates.accept(messageCounts.getOrDefault(node, 0L) / duration.toSeconds());
        peerCounts.accept(peers.getOrDefault(node, Set.of()).size());
      }
      sentCounts.replaceAll((_, count) -> count / duration.toSeconds() / rates.getCount());
      sentCounts.values().removeIf(rate -> rate == 0);
      report.append(
          String.format(
              Locale.ROOT,
              "  %4d %-8s messages/s: mean %.0f, max %d; peers: mean %.0f, max %d; sent: %s%n",
              rates.getCount(),
              role,
              rates.getAverage(),
              rates.getMax(),
              peerCounts.getAverage(),
              peerCounts.getMax(),
              sentCounts));
    }
    return report.toString();
  }

  private void countMessage(String node, String peer) {
    messageCounts.merge(node, 1L, Long::sum);
    peers.computeIfAbsent(node, _ -> new HashSet<>()).add(peer);
  }
}
