package io.bumpless.rig.scenario;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.rig.feed.Feed;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A test run: a cluster, its load, and the changes and faults that happen to it.
 *
 * @param feeds the feeds of the substations that do not use {@code defaultFeed}
 * @param events in file order
 */
public record Scenario(
    ClusterSize cluster,
    Zones zones,
    Action.Change initial,
    long seed,
    long warmupUs,
    long durationUs,
    double maxMissedPercent,
    Feed defaultFeed,
    Map<String, Feed> feeds,
    List<Event> events) {
  public static final String INITIAL_CHANGE_ID = "initial";

  /** An action, and when it fires. */
  public record Event(Trigger trigger, Action action) {}

  public Timing getTiming() {
    return initial.getNetwork().timing();
  }

  public Feed getFeed(String substation) {
    return feeds.getOrDefault(substation, defaultFeed);
  }

  /** Returns every change by its id, the initial network first. */
  public Map<String, Action.Change> getChanges() {
    Map<String, Action.Change> changes = new LinkedHashMap<>();
    changes.put(initial.id(), initial);
    getActions(Action.Change.class).forEach(change -> changes.put(change.id(), change));
    return changes;
  }

  /** Returns the substations of every network, so a name can occur several times. */
  public List<SubstationSpec> getSubstations() {
    return getChanges().values().stream()
        .filter(change -> change.content() instanceof Action.Content.Parsed)
        .flatMap(change -> change.getNetwork().substations().stream())
        .toList();
  }

  /** Returns the JARs of all changes, by SHA-256. */
  public Map<String, byte[]> getArtifacts() {
    Map<String, byte[]> artifacts = new HashMap<>();
    for (Action.Change change : getChanges().values()) {
      if (change.content() instanceof Action.Content.Parsed content) {
        artifacts.putAll(content.artifacts());
      }
    }
    return artifacts;
  }

  public List<Action.Fault> getFaults() {
    return getActions(Action.Fault.class);
  }

  private <T> List<T> getActions(Class<T> type) {
    return events.stream().map(Event::action).filter(type::isInstance).map(type::cast).toList();
  }
}
