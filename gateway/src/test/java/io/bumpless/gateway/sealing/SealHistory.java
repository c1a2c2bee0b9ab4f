package io.bumpless.gateway.sealing;

import io.bumpless.gateway.delivery.SealedTick;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.simulation.Simulation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Every tick that any gateway has ever released. Adding one checks it against all the others. */
final class SealHistory {
  /** The first release of one tick of one group. {@code presentMask} has a bit per substation. */
  record Release(int presentMask, long latencyUs) {}

  private record Input(int handle, long tick) {}

  private final Simulation simulation;
  private final Timing timing;
  private final Map<Integer, NavigableMap<Long, Release>> releasesByGroup = new TreeMap<>();
  private final Map<Integer, NavigableMap<Long, Boolean>> linkPresenceByGroup = new TreeMap<>();
  private final Map<Integer, Long> firstActiveTicksByGroup = new HashMap<>();
  private final Map<Input, Byte> senderIndexes = new HashMap<>();
  private final NavigableMap<Long, Long> epochsByTick = new TreeMap<>();

  SealHistory(Simulation simulation, Timing timing) {
    this.timing = timing;
    this.simulation = simulation;
  }

  void addRelease(int groupId, long firstEpoch, long tick, SealedTick sealed) {
    GatewayAssignment.GroupRevision revision = sealed.getRevision();
    int presentMask = revision == null ? 0 : readPresentMask(groupId, tick, sealed);
    long latencyUs = simulation.getUnixUs() - timing.getStartUs(tick);
    Release first = getReleases(groupId).putIfAbsent(tick, new Release(presentMask, latencyUs));
    checkInvariant(
        first == null || first.presentMask() == presentMask, "the inputs changed", groupId, tick);
    if (revision == null) {
      checkInvariant(
          epochsByTick.getOrDefault(tick, 0L) < firstEpoch, "no epoch is active", groupId, tick);
    } else {
      firstActiveTicksByGroup.merge(groupId, tick, Math::min);
      long epoch = revision.epoch().number();
      checkInvariant(
          epochsByTick.computeIfAbsent(tick, _ -> epoch) == epoch, "epochs differ", groupId, tick);
      if (!revision.delayedLinks().isEmpty()) {
        getLinkPresence(groupId).putIfAbsent(tick, sealed.isLinkPresent(0));
        checkLink(groupId, tick, sealed.isLinkPresent(0));
      }
    }
  }

  /** Returns whether the link was present, for each released tick that has one. */
  NavigableMap<Long, Boolean> getLinkPresence(int groupId) {
    return linkPresenceByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
  }

  /** A record may have inputs before the group's first epoch, which are released as absent. */
  void checkArchived(int groupId, SealRecord sealed) {
    int presentMask = 0;
    for (int index = 0; index < InputFeed.SUBSTATIONS_PER_GROUP; index++) {
      presentMask |= sealed.hasInput(InputFeed.getHandle(groupId, index)) ? 1 << index : 0;
    }
    for (var entry : getReleases(groupId).subMap(sealed.tick(), sealed.getEndTick()).entrySet()) {
      checkLink(groupId, entry.getKey(), sealed.hasInput(LinkProducer.LINK.sealedStreamId()));
      boolean isActive =
          entry.getKey() >= firstActiveTicksByGroup.getOrDefault(groupId, Long.MAX_VALUE);
      checkInvariant(
          !isActive || entry.getValue().presentMask() == presentMask,
          "the archive differs",
          groupId,
          entry.getKey());
    }
  }

  NavigableMap<Long, Release> getReleases(int groupId) {
    return releasesByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
  }

  /** Returns the releases of all groups from {@code firstTick} to before {@code endTick}. */
  List<Release> getReleasesBetween(long firstTick, long endTick) {
    return releasesByGroup.values().stream()
        .flatMap(releases -> releases.subMap(firstTick, endTick).values().stream())
        .toList();
  }

  private int readPresentMask(int groupId, long tick, SealedTick sealed) {
    int presentMask = 0;
    Value value = new Value();
    for (int index = 0; index < InputFeed.SUBSTATIONS_PER_GROUP; index++) {
      sealed.readInput(index, value);
      if (value.kind() == ValueKind.PRESENT) {
        presentMask |= 1 << index;
        int handle = InputFeed.getHandle(groupId, index);
        byte[] payload = value.copyPayload();
        byte senderIndex =
            senderIndexes.computeIfAbsent(
                new Input(handle, tick), _ -> payload[payload.length - 1]);
        byte[] expected = InputFeed.createPayload(handle, tick, senderIndex);
        checkInvariant(
            Arrays.equals(
                payload, InputFeed.addPadding(expected, payload.length - expected.length)),
            "a payload is wrong",
            groupId,
            tick);
      }
    }
    return presentMask;
  }

  private void checkLink(int groupId, long tick, boolean isPresent) {
    boolean wasPresent = getLinkPresence(groupId).getOrDefault(tick, isPresent);
    checkInvariant(wasPresent == isPresent, "the link changed", groupId, tick);
  }

  private void checkInvariant(boolean condition, String violation, int groupId, long tick) {
    if (!condition) {
      throw new AssertionError(
          "%s: %s at groupId=%d tick=%d"
              .formatted(simulation.describeMoment(), violation, groupId, tick));
    }
  }
}
