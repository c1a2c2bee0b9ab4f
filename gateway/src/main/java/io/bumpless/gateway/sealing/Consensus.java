package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SealRecord.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs the instances of one group's undecided ticks, and appends the decisions to the log in tick
 * order. {@code specs/parts.pml} has the same rules.
 *
 * <p>A tick has a second instance for its delayed links, if the first decides {@link Part#SENSORS}.
 * Both stay here until the tick is appended. An instance whose tick lies inside a decided range is
 * dropped, whatever it has decided.
 */
final class Consensus {
  /** No further tick is started while this member's undecided records have this size. */
  private static final int MAX_IN_FLIGHT_BYTES = 1 << 20;

  private static final int MAX_RETRANSMISSION_BYTES = 64 * 1024;

  private final LoggedInstance.Group group;
  private final Members members;
  private final DecidedLog decided;
  private final NavigableMap<Long, LoggedInstance> instancesByKey = new TreeMap<>();

  /** This member may vote among the members of the versions up to this one. */
  private long recoveredVersion = -1;

  /** An earlier process may have voted in the first round of the ticks before this one. */
  private long firstFastTick;

  private long sentEndTick;

  Consensus(
      Members members,
      DecidedLog decided,
      StoredGroup stored,
      SealingContext context,
      Runnable requestPoll) {
    this.members = members;
    this.decided = decided;
    group = new LoggedInstance.Group(stored.groupId, members, context, requestPoll);
    for (var estimates : List.of(stored.undecided, stored.undecidedLinks)) {
      for (StoredGroup.Logged logged : estimates.tailMap(decided.getEndTick()).values()) {
        getInstance(logged.estimate().sealRecord()).restoreEstimate(logged);
      }
    }
  }

  /** Returns the tick after the last one whose configuration is known. */
  long getWindowEndTick() {
    return decided.getEndTick() + decided.getConfigurations().getWindowTicks();
  }

  boolean isMember(long tick) {
    return members.getMembershipAt(tick).gateways().contains(members.getOwnName());
  }

  /** Returns true if this gateway is a member of {@code tick}, and has recovered its votes. */
  boolean mayVote(long tick) {
    return tick < getWindowEndTick()
        && members.getMembershipAt(tick).version() <= recoveredVersion
        && isMember(tick);
  }

  boolean hasCapacityFor(long tick) {
    if (tick == decided.getEndTick()) {
      return true;
    }
    long inFlightBytes = 0;
    for (LoggedInstance instance : instancesByKey.values()) {
      inFlightBytes += instance.getSizeBytes();
    }
    return inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  /** Returns this member's record in the instance of {@code tick} that decides {@code part}. */
  @Nullable SealRecord getOwnRecord(long tick, Part part) {
    LoggedInstance instance = instancesByKey.get(getKey(tick, part));
    Estimate own = instance == null ? null : instance.getOwnEstimate();
    return own == null ? null : own.sealRecord();
  }

  List<Estimate> listOwnEstimates() {
    List<Estimate> estimates = new ArrayList<>();
    for (LoggedInstance instance : instancesByKey.values()) {
      Estimate own = instance.getOwnEstimate();
      if (own != null) {
        estimates.add(own);
      }
    }
    return estimates;
  }

  /** Returns the first tick from {@code tick} on that a member has started, or the maximum. */
  long findStartedTick(long tick) {
    Map.Entry<Long, LoggedInstance> first = instancesByKey.ceilingEntry(getKey(tick, Part.SENSORS));
    return first == null ? Long.MAX_VALUE : first.getValue().getTick();
  }

  /** Returns the tick after the newest one of which this member has sent an estimate. */
  long getSentEndTick() {
    return sentEndTick;
  }

  /** Returns since when this member has waited for its peers in the oldest tick, or the maximum. */
  long getWaitStartNs() {
    long tick = decided.getEndTick();
    Part part = findDecision(tick, Part.SENSORS) == null ? Part.SENSORS : Part.LINKS;
    LoggedInstance instance = instancesByKey.get(getKey(tick, part));
    return instance == null ? Long.MAX_VALUE : instance.getWaitStartNs();
  }

  /** Returns the lowest log position of an undecided record. */
  long getOldestPosition() {
    long position = Long.MAX_VALUE;
    for (LoggedInstance instance : instancesByKey.values()) {
      if (instance.getOwnEstimate() != null) {
        position = Math.min(position, instance.getPosition());
      }
    }
    return position;
  }

  /**
   * Returns the end of the ticks whose sensor inputs are final, although the log may still wait for
   * delayed links. A range may drop the later ticks, and an entry may change their epoch.
   */
  long findSensorEndTick() {
    for (long tick = decided.getEndTick(); ; tick++) {
      SealRecord sensors = tick < getWindowEndTick() ? findDecision(tick, Part.SENSORS) : null;
      if (sensors == null || sensors.extraTickCount() > 0) {
        return tick;
      }
      if (sensors.hasEntries()) {
        return tick + 1;
      }
    }
  }

  /** Like {@link DecidedLog#read}, for the sensor inputs before {@link #findSensorEndTick}. */
  @Nullable SealRecord readSensors(long tick) {
    return tick < decided.getEndTick() ? decided.read(tick) : findDecision(tick, Part.SENSORS);
  }

  /**
   * Enters the first round with {@code sealed}. The fast quorum votes for it if it {@code
   * isComplete}. Otherwise a second round adds the inputs that only the peers have.
   */
  void startInstance(SealRecord sealed, boolean isComplete) {
    long tick = sealed.tick();
    boolean isVote =
        isComplete
            && tick >= firstFastTick
            && decided.getConfigurations().getAt(tick).fastQuorum().contains(members.getOwnName());
    getInstance(sealed).logEstimate(new Estimate(Estimate.FIRST_ROUND, isVote, sealed));
  }

  /** A member that is more than two windows behind drops it, and fetches the decision later. */
  void handleEstimate(String peer, Estimate estimate) {
    long tick = estimate.getTick();
    if (tick >= decided.getEndTick()
        && tick < getWindowEndTick() + decided.getConfigurations().getWindowTicks()) {
      getInstance(estimate.sealRecord()).addEstimate(peer, estimate);
      group.requestPoll().run();
    }
  }

  void handleNextEstimate(String peer, GroupMessage.NextEstimate next) {
    LoggedInstance instance = instancesByKey.get(getKey(next.tick(), next.part()));
    Estimate estimate = instance == null ? null : instance.resolveEstimate(peer, next);
    if (estimate != null) {
      handleEstimate(peer, estimate);
    }
  }

  /** Forgets the estimates of a peer that has restarted, and so may have lost them. */
  void discardEstimates(String peer) {
    instancesByKey.values().forEach(instance -> instance.discardEstimate(peer));
  }

  /** Sends the estimates of the oldest ticks again. */
  void retransmitEstimates(long nowNs) {
    long sizeBytes = 0;
    for (LoggedInstance instance : instancesByKey.values()) {
      if (sizeBytes >= MAX_RETRANSMISSION_BYTES && instance.getTick() > decided.getEndTick()) {
        return;
      }
      instance.requestRetransmission(nowNs);
      sizeBytes += instance.getSizeBytes();
    }
  }

  /**
   * Lets this member vote among the members of {@code version}, after it has continued their ticks
   * from {@code answers}, the estimates of its peers. No earlier process has decided {@code
   * endTick}.
   */
  void recoverVotes(long version, List<Estimate> answers, long endTick) {
    Map<Long, List<Estimate>> answersByKey = new TreeMap<>();
    for (Estimate answer : answers) {
      if (isRecovering(answer.getTick(), version)) {
        getInstance(answer.sealRecord());
        long key = getKey(answer.getTick(), answer.sealRecord().part());
        answersByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(answer);
      }
    }
    instancesByKey.forEach(
        (key, instance) -> {
          if (isRecovering(instance.getTick(), version) && isMember(instance.getTick())) {
            instance.recoverEstimate(answersByKey.getOrDefault(key, List.of()));
          }
        });
    recoveredVersion = version;
    firstFastTick = endTick + decided.getConfigurations().getWindowTicks();
  }

  long getRecoveredVersion() {
    return recoveredVersion;
  }

  /** Sends the estimates that have been fsynced, and appends the ticks that are decided. */
  void learnDecisions() {
    for (LoggedInstance instance : instancesByKey.values()) {
      GroupMessage due = instance.takeDueEstimate();
      if (due != null) {
        sentEndTick = Math.max(sentEndTick, instance.getTick() + 1);
        if (instance.getTick() >= decided.getEndTick()) {
          members.sendToMembers(instance.getTick(), due);
        }
      }
    }
    do {
      long firstKey = getKey(decided.getEndTick(), Part.SENSORS);
      while (!instancesByKey.isEmpty() && instancesByKey.firstKey() < firstKey) {
        instancesByKey.pollFirstEntry();
      }
    } while (appendIfDecided(decided.getEndTick()));
  }

  /**
   * Takes each instance to the round that its estimates allow.
   *
   * @return the monotonic time of the next timeout, or {@link Long#MAX_VALUE}
   */
  long advanceRounds(long nowNs) {
    long nextTimeoutNs = Long.MAX_VALUE;
    for (LoggedInstance instance : instancesByKey.values()) {
      if (instance.isAdvanceDue(nowNs) && mayVote(instance.getTick())) {
        instance.advanceRound(nowNs);
      }
      nextTimeoutNs = Math.min(nextTimeoutNs, instance.getTimeoutNs());
    }
    return nextTimeoutNs;
  }

  private boolean appendIfDecided(long tick) {
    SealRecord first = findDecision(tick, Part.SENSORS);
    if (first == null) {
      return false;
    }
    long position = getInstance(first).getPosition();
    if (first.part() == Part.SENSORS) {
      SealRecord links = findDecision(tick, Part.LINKS);
      if (links == null) {
        return false;
      }
      var location = new RecordLocation(position, getInstance(links).getPosition());
      decided.append(SealRecords.joinParts(first, links), location);
    } else if (first.extraTickCount() == 0) {
      decided.append(first, RecordLocation.ofWhole(position));
    } else {
      // The archive takes the last record of a tick, so a range must follow those inside it.
      decided.appendCopy(first);
    }
    return true;
  }

  private boolean isRecovering(long tick, long version) {
    return tick >= decided.getEndTick() && members.getMembershipAt(tick).version() == version;
  }

  private @Nullable SealRecord findDecision(long tick, Part part) {
    LoggedInstance instance = instancesByKey.get(getKey(tick, part));
    return instance == null ? null : instance.findDecision();
  }

  private LoggedInstance getInstance(SealRecord sealed) {
    long key = getKey(sealed.tick(), sealed.part());
    LoggedInstance instance = instancesByKey.get(key);
    if (instance == null) {
      instance = new LoggedInstance(group, sealed.tick(), sealed.part());
      instancesByKey.put(key, instance);
    }
    return instance;
  }

  /** Orders the instances by tick. The first of a tick decides a whole record or its sensors. */
  private static long getKey(long tick, Part part) {
    return 2 * tick + (part == Part.LINKS ? 1 : 0);
  }
}
