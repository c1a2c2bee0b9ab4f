package io.bumpless.cli.history;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.plan.Regions;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.StoredSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A tick after which the whole state of a region is known.
 *
 * @param region the region's versions from that tick to the end of the replay
 * @param snapshotsByStream the copies of each component that ran at that tick
 */
record ReplayStart(
    long tick, NetworkHistory region, Map<Integer, List<StoredSnapshot>> snapshotsByStream) {

  /**
   * Returns the newest start before {@code fromTick}: a set of snapshots, or the region's creation.
   */
  static Optional<ReplayStart> findNewest(
      NetworkHistory history,
      String substation,
      List<StoredSnapshot> snapshots,
      long fromTick,
      long toTick) {
    NavigableSet<Long> ticks = new TreeSet<>();
    snapshots.forEach(snapshot -> ticks.add(snapshot.tick()));
    history.components().forEach(version -> ticks.add(version.firstTick() - 1));
    if (history.components().stream()
        .noneMatch(version -> version.firstTick() < fromTick && version.endTick() >= fromTick)) {
      // The region is created within the range, and has no state before.
      ticks.add(fromTick - 1);
    }
    return ticks.headSet(fromTick, false).descendingSet().stream()
        .filter(tick -> tick >= history.firstTick())
        .map(
            tick ->
                new ReplayStart(
                    tick,
                    selectRegion(history.selectTicks(tick, toTick), substation),
                    snapshots.stream()
                        .filter(snapshot -> snapshot.tick() == tick)
                        .collect(Collectors.groupingBy(StoredSnapshot::streamId))))
        .filter(ReplayStart::isStateKnown)
        .findFirst();
  }

  /** Returns the versions that inputs, commands and groups connect to {@code substation}. */
  static NetworkHistory selectRegion(NetworkHistory history, String substation) {
    Regions regions = new Regions();
    regions.addNetwork(history.toNetwork(), spec -> requireNonNull(spec.group()));
    String key = regions.getKey(substation);
    return history.selectVersions(
        component -> regions.getKey(component.definition().name()).equals(key),
        group -> regions.getKey(group.substations().getFirst().name()).equals(key));
  }

  /** False also if a component later starts from an imported or restored state. */
  private boolean isStateKnown() {
    Set<Integer> knownIds = new HashSet<>(snapshotsByStream.keySet());
    for (ComponentVersion version : region.components()) {
      if (version.startsFromInitialState() && version.firstTick() > tick) {
        knownIds.add(version.streamId());
      }
    }
    return region.components().stream()
        .map(ComponentVersion::streamId)
        .allMatch(knownIds::contains);
  }
}
