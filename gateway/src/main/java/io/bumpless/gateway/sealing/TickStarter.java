package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SealRecord.Part;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;

/**
 * Builds this member's first estimate of each tick's sensor inputs and entries, in tick order: as
 * soon as it has the inputs that it waits for, or when the input wait has passed on its own clock.
 *
 * <p>A record follows from the first estimates of a majority, so it has every input that reached a
 * majority in time, and one wrong clock refuses nothing.
 */
final class TickStarter {
  /** Ticks after a range wait for its decision, so a shorter one would cost more than it saves. */
  private static final int MIN_RANGE_TICKS = 8;

  /** The parts of a member that say what a record contains. */
  record RecordSources(
      InputCollector collector,
      InputSources substations,
      LinkStarter links,
      InputAdmission admission,
      EntrySchedule entries) {}

  private final Consensus consensus;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final MemberTime time;
  private final RecordSources sources;
  private final Tracer tracer;
  private long nextTick;

  TickStarter(
      Consensus consensus,
      DecidedLog decided,
      GroupTimeline timeline,
      MemberTime time,
      RecordSources sources,
      Tracer tracer) {
    this.consensus = consensus;
    this.decided = decided;
    this.timeline = timeline;
    this.time = time;
    this.sources = sources;
    this.tracer = tracer;
  }

  /** Returns the first tick for which this member may still need inputs. */
  long getNextTick() {
    return Math.max(nextTick, decided.getEndTick());
  }

  /**
   * Starts the ticks that are ready, by the time {@code expiryUs}.
   *
   * @return the time at which the next tick may become ready without an event
   */
  long startTicks(long expiryUs, long nowNs) {
    for (nextTick = getNextTick(); nextTick < consensus.getWindowEndTick(); nextTick++) {
      if (!consensus.isMember(nextTick)) {
        continue;
      }
      if (!consensus.mayVote(nextTick)) {
        break;
      }
      SealRecord own = consensus.getOwnRecord(nextTick, Part.SENSORS);
      if (own == null) {
        Timing timing = timeline.getTiming(nextTick);
        sources.entries().announceEntries(nextTick, timing, nowNs);
        if (!consensus.hasCapacityFor(nextTick) || !startTick(timing, expiryUs, nowNs)) {
          break;
        }
        own = consensus.getOwnRecord(nextTick, Part.SENSORS);
      }
      if (own != null && own.extraTickCount() > 0) {
        break;
      }
    }
    Timing timing = timeline.getTiming(nextTick);
    long startUs = timing.getStartUs(nextTick);
    boolean isDueAtStart = startUs > expiryUs && areResolved(nextTick);
    return Math.min(
        isDueAtStart ? startUs : startUs + timing.inputWaitUs(),
        sources.links().startLinks(decided.getEndTick(), nextTick, expiryUs, nowNs));
  }

  private boolean startTick(Timing timing, long expiryUs, long nowNs) {
    long tick = nextTick;
    TickInputs inputs = sources.collector().getInputs(tick);
    boolean isResolved = areResolved(tick);
    if (!time.hasExpired(tick, timing, expiryUs, nowNs)
        && !(isResolved && hasBegun(inputs, timing, expiryUs))) {
      return false;
    }
    int groupId = timeline.getPlan().groupId();
    tracer.recordEvent(
        isResolved ? EventKind.PROPOSED : EventKind.PROPOSED_INCOMPLETE, groupId, tick);
    TickInputs accepted = sources.admission().selectAcceptedInputs(inputs);
    SealRecord sealed =
        accepted
            .createRecord(tick)
            .withPart(sources.links().hasLinks(tick) ? Part.SENSORS : Part.WHOLE);
    SealRecord entries = sources.entries().takeEntries(tick, nowNs);
    long rangeEndTick =
        sealed.isEmpty()
            ? findRangeEndTick(time.findExpiredEndTick(timing, expiryUs, nowNs))
            : tick;
    boolean isComplete = isResolved && accepted.getPresentCount() == inputs.getPresentCount();
    if (entries != null) {
      consensus.startInstance(
          sealed.withEntries(entries.outcome(), entries.attempt(), entries.change()), isComplete);
    } else if (rangeEndTick - tick >= MIN_RANGE_TICKS) {
      consensus.startInstance(SealRecord.createEmpty(tick, rangeEndTick), false);
    } else {
      consensus.startInstance(sealed, isComplete);
    }
    return true;
  }

  /** Returns true if each connected substation's input has arrived, for every possible epoch. */
  private boolean areResolved(long tick) {
    TickInputs inputs = sources.collector().getInputs(tick);
    for (Epoch epoch : timeline.listPossibleEpochs(tick)) {
      GroupRevision revision = timeline.findRevision(epoch);
      if (revision == null || revision.substations().isEmpty()) {
        return false;
      }
      for (SubstationPlan substation : revision.substations()) {
        if (!inputs.isResolved(substation.inputStreamId())
            && !sources.substations().isDisconnected(substation.inputStreamId())) {
          return false;
        }
      }
    }
    return true;
  }

  /** A tick without any input waits for its start, and one with inputs only until it is near. */
  private boolean hasBegun(TickInputs inputs, Timing timing, long expiryUs) {
    return inputs.isEmpty()
        ? time.hasStarted(nextTick, timing, expiryUs)
        : !time.isTooEarly(nextTick, timing, consensus.findStartedTick(nextTick) == nextTick);
  }

  /** The last expired tick is left out, so that a record after the range can have entries. */
  private long findRangeEndTick(long expiredEndTick) {
    long usedTick =
        Math.min(
            Math.min(
                sources.collector().findInputTick(nextTick),
                sources.links().findInputTick(nextTick)),
            Math.min(
                sources.entries().findEntryTick(nextTick),
                consensus.findStartedTick(nextTick + 1)));
    return Math.min(expiredEndTick - 1, usedTick);
  }
}
