package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Which of a group's substations are disconnected. A group does not wait for a substation that a
 * majority no longer hears.
 */
final class InputSources {
  /** Three of a client's heartbeat periods. */
  private static final long DISCONNECTION_TIMEOUT_NS = 3_000_000_000L;

  /** A longer time between two checks is a pause of this gateway, in which it could hear nobody. */
  private static final long MAX_CHECK_INTERVAL_NS = 300_000_000;

  /** A substation is expected to continue after inputs for this many consecutive ticks. */
  private static final int MIN_RUN_TICKS = 8;

  /** Inputs and estimates that stop within this many ticks of each other have one cause. */
  private static final int MAX_SILENCE_OFFSET_TICKS = 2;

  /** One substation. */
  static final class Source {
    /** One stream, or two while the substation's name is being reused. */
    final IntArrayList streamIds = new IntArrayList();

    /** A value of {@link #runningNs}. */
    private long heardNs;

    /** The consecutive ticks with inputs that end with the newest one. */
    private long runFirstTick;

    private long runEndTick;

    private Source(long heardNs) {
      this.heardNs = heardNs;
    }

    void recordInput(long tick) {
      if (tick > runEndTick || tick < runFirstTick) {
        runFirstTick = tick;
        runEndTick = tick;
      }
      runEndTick = Math.max(runEndTick, tick + 1);
    }
  }

  private final SubstationVote disconnections;
  private final IntHashSet disconnectedStreamIds = new IntHashSet();
  private Map<String, Source> sourcesByName = new HashMap<>();

  /** The time for which this gateway has been able to hear substations. */
  private long runningNs;

  private long lastCheckNs = Long.MAX_VALUE;

  InputSources(Members members) {
    disconnections = new SubstationVote(members);
  }

  void applyRevisions(List<GroupRevision> revisions) {
    Map<String, Source> previous = sourcesByName;
    previous.values().forEach(source -> source.streamIds.clear());
    sourcesByName = new LinkedHashMap<>();
    for (GroupRevision revision : GroupRevision.omitRepeated(revisions)) {
      for (SubstationPlan substation : revision.substations()) {
        Source source =
            sourcesByName.computeIfAbsent(
                substation.name().intern(),
                name -> previous.containsKey(name) ? previous.get(name) : new Source(runningNs));
        if (!source.streamIds.containsInt(substation.inputStreamId())) {
          source.streamIds.addInt(substation.inputStreamId());
        }
      }
    }
  }

  /**
   * Notes that a session of {@code substation} is alive. Returns null if it is not in the group.
   */
  @Nullable Source recordContact(String substation) {
    Source source = sourcesByName.get(substation);
    if (source != null && source.heardNs != runningNs) {
      source.heardNs = runningNs;
      for (int index = 0; index < source.streamIds.size(); index++) {
        disconnectedStreamIds.remove(source.streamIds.getInt(index));
      }
    }
    return source;
  }

  /**
   * Stops expecting the substations whose regular inputs have ended together with a member's
   * estimates, because their site is lost. A pause alone could be the application's.
   *
   * @param silenceTick the first tick that the silent member has not started
   * @param nextTick the first tick that this gateway has not started
   */
  void dropSourcesOfLostSite(long silenceTick, long nextTick) {
    for (Source source : sourcesByName.values()) {
      if (source.runEndTick - source.runFirstTick >= MIN_RUN_TICKS
          && Math.abs(source.runEndTick - silenceTick) <= MAX_SILENCE_OFFSET_TICKS
          && source.runEndTick + 2 <= nextTick) {
        source.runFirstTick = source.runEndTick;
        source.heardNs = runningNs - DISCONNECTION_TIMEOUT_NS - 1;
      }
    }
  }

  /** Finds the disconnected substations. Call it several times a second. */
  void checkConnections(long nowNs) {
    runningNs += lastCheckNs > nowNs ? 0 : Math.min(nowNs - lastCheckNs, MAX_CHECK_INTERVAL_NS);
    lastCheckNs = nowNs;
    List<Integer> unheardStreamIds = new ArrayList<>();
    for (Source source : sourcesByName.values()) {
      if (isUnheard(source)) {
        unheardStreamIds.addAll(source.streamIds);
      }
    }
    disconnections.setLocalStreamIds(unheardStreamIds);
    updateDisconnections(nowNs);
  }

  /** Returns the input streams of the substations that this member has not heard for a while. */
  List<Integer> getUnheardStreamIds() {
    return disconnections.getLocalStreamIds();
  }

  void addReport(String gateway, List<Integer> unheardStreamIds, long nowNs) {
    disconnections.addReport(gateway, unheardStreamIds, nowNs);
    if (!unheardStreamIds.isEmpty()) {
      updateDisconnections(nowNs);
    }
  }

  /** Returns true if neither this member nor a majority hears the stream's substation. */
  boolean isDisconnected(int streamId) {
    return disconnectedStreamIds.contains(streamId);
  }

  private void updateDisconnections(long nowNs) {
    Set<Integer> majorityStreamIds = disconnections.findMajorityStreamIds(nowNs);
    disconnectedStreamIds.clear();
    if (majorityStreamIds.isEmpty()) {
      return;
    }
    for (Source source : sourcesByName.values()) {
      for (int index = 0; isUnheard(source) && index < source.streamIds.size(); index++) {
        if (majorityStreamIds.contains(source.streamIds.getInt(index))) {
          disconnectedStreamIds.add(source.streamIds.getInt(index));
        }
      }
    }
  }

  private boolean isUnheard(Source source) {
    return runningNs - source.heardNs > DISCONNECTION_TIMEOUT_NS;
  }
}
