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

  /** One substation. */
  static final class Source {
    final String name;

    /** One stream, or two while the substation's name is being reused. */
    final IntArrayList streamIds = new IntArrayList();

    /** The tick of the input that has arrived last. */
    long inputTick;

    /** A value of {@link #runningNs}. */
    private long heardNs;

    private Source(String name, long heardNs) {
      this.name = name;
      this.heardNs = heardNs;
    }
  }

  private final SubstationVote disconnections;
  private final IntHashSet disconnectedStreamIds = new IntHashSet();
  private Map<String, Source> sourcesByName = new HashMap<>();
  private List<Source> lostSources = List.of();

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
                name ->
                    previous.containsKey(name) ? previous.get(name) : new Source(name, runningNs));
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

  /** Finds the disconnected substations. Call it several times a second. */
  void checkConnections(long nowNs) {
    runningNs += lastCheckNs > nowNs ? 0 : Math.min(nowNs - lastCheckNs, MAX_CHECK_INTERVAL_NS);
    lastCheckNs = nowNs;
    updateDisconnections(nowNs);
  }

  /**
   * Counts {@code sources} as unheard, instead of the previous ones. Returns true if they differ.
   */
  boolean setLostSources(List<Source> sources, long nowNs) {
    if (sources.isEmpty() ? lostSources.isEmpty() : sources.equals(lostSources)) {
      return false;
    }
    lostSources = sources;
    updateDisconnections(nowNs);
    return true;
  }

  /**
   * Returns the substations that this member still hears, but has no input of {@code tick} from.
   */
  List<Source> listSourcesWithoutInput(long tick) {
    List<Source> sources = new ArrayList<>();
    for (Source source : sourcesByName.values()) {
      if (source.inputTick < tick && !hasTimedOut(source)) {
        sources.add(source);
      }
    }
    return sources;
  }

  /** Returns the input streams of the substations that this member has not heard for a while. */
  List<Integer> getUnheardStreamIds() {
    return disconnections.getLocalStreamIds();
  }

  void addReport(String gateway, List<Integer> unheardStreamIds, long nowNs) {
    disconnections.addReport(gateway, unheardStreamIds, nowNs);
    if (!lostSources.isEmpty()) {
      updateDisconnections(nowNs);
    }
  }

  /** Returns true if neither this member nor a majority hears the stream's substation. */
  boolean isDisconnected(int streamId) {
    return disconnectedStreamIds.contains(streamId);
  }

  private boolean hasTimedOut(Source source) {
    return runningNs - source.heardNs > DISCONNECTION_TIMEOUT_NS;
  }

  private void updateDisconnections(long nowNs) {
    List<Integer> unheardStreamIds = new ArrayList<>();
    for (Source source : sourcesByName.values()) {
      if (hasTimedOut(source) || lostSources.contains(source)) {
        unheardStreamIds.addAll(source.streamIds);
      }
    }
    disconnections.setLocalStreamIds(unheardStreamIds);
    Set<Integer> majorityStreamIds = disconnections.findMajorityStreamIds(nowNs);
    disconnectedStreamIds.clear();
    for (int streamId : unheardStreamIds) {
      if (majorityStreamIds.contains(streamId)) {
        disconnectedStreamIds.add(streamId);
      }
    }
  }
}
