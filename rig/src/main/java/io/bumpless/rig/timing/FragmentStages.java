package io.bumpless.rig.timing;

import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.EventVisitor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Numbers fragments by their distance from the gateways, along the input that usually arrives last.
 * It takes each node's events in order.
 */
final class FragmentStages implements EventVisitor {
  /** Finds the majority of a stream of values, by the algorithm of Boyer and Moore. */
  private static final class Majority {
    int candidate;
    int lead;

    void addValue(int value) {
      candidate = lead == 0 ? value : candidate;
      lead += candidate == value ? 1 : -1;
    }
  }

  private final Int2ObjectHashMap<Majority> subscriptionsByFragment = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Majority> sourcesBySubscription = new Int2ObjectHashMap<>();
  private final Map<Integer, Integer> stagesByFragment = new HashMap<>();
  private int lastSubscriptionId;
  private int lastSourceId;

  @Override
  public void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs) {
    switch (kind) {
      case FRAME_ACCEPTED -> lastSubscriptionId = id;
      case FRAGMENT_READY ->
          subscriptionsByFragment
              .computeIfAbsent(id, _ -> new Majority())
              .addValue(lastSubscriptionId);
      case FRAGMENT_FINISHED, SEALED -> lastSourceId = id;
      case FRAME_SENT ->
          sourcesBySubscription.computeIfAbsent(id, _ -> new Majority()).addValue(lastSourceId);
      default -> {}
    }
  }

  /** Returns 1 for a fragment that waits for a gateway. Call it after all events. */
  int getStage(int fragmentId) {
    return stagesByFragment.computeIfAbsent(fragmentId, this::countStages);
  }

  private int countStages(int fragmentId) {
    Set<Integer> visitedIds = new HashSet<>();
    for (int id = fragmentId; subscriptionsByFragment.containsKey(id) && visitedIds.add(id); ) {
      Majority source = sourcesBySubscription.get(subscriptionsByFragment.get(id).candidate);
      id = source == null ? id : source.candidate;
    }
    return Math.max(1, visitedIds.size());
  }
}
