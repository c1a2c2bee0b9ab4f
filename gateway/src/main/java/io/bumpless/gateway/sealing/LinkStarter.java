package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SealRecord.Part;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.List;

/**
 * Builds this member's first estimate of each tick's delayed links: once it has those that it waits
 * for, or when the input wait has passed. That follows its estimate of the sensor inputs, so links
 * that are early share its fsync and its batch.
 */
final class LinkStarter {
  private final Consensus consensus;
  private final GroupTimeline timeline;
  private final MemberTime time;
  private final DelayedInputs delayedInputs;
  private final InputAdmission admission;
  private final Tracer tracer;

  LinkStarter(
      Consensus consensus,
      GroupTimeline timeline,
      MemberTime time,
      DelayedInputs delayedInputs,
      InputAdmission admission,
      Tracer tracer) {
    this.consensus = consensus;
    this.timeline = timeline;
    this.time = time;
    this.delayedInputs = delayedInputs;
    this.admission = admission;
    this.tracer = tracer;
  }

  /** Returns true if a revision that may run {@code tick} has a delayed link. */
  boolean hasLinks(long tick) {
    for (Epoch epoch : timeline.listPossibleEpochs(tick)) {
      if (!listLinks(epoch).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first tick from {@code tick} on that has a link's value, or the maximum. */
  long findInputTick(long tick) {
    return delayedInputs.getCollector().findInputTick(tick);
  }

  /**
   * Starts those of the ticks in [{@code firstTick}, {@code endTick}) whose links are ready, by the
   * time {@code expiryUs}.
   *
   * @return the time at which the next input wait ends, or {@link Long#MAX_VALUE}
   */
  long startLinks(long firstTick, long endTick, long expiryUs, long nowNs) {
    for (long tick = firstTick; tick < endTick; tick++) {
      SealRecord sensors = consensus.getOwnRecord(tick, Part.SENSORS);
      if (sensors != null
          && sensors.part() == Part.SENSORS
          && consensus.getOwnRecord(tick, Part.LINKS) == null
          && consensus.hasCapacityFor(tick)) {
        Timing timing = timeline.getTiming(tick);
        boolean isResolved = areResolved(tick);
        if (!isResolved && tick >= time.findExpiredEndTick(timing, expiryUs, nowNs)) {
          return timing.getStartUs(tick) + timing.inputWaitUs();
        }
        startInstance(tick, isResolved);
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * A record counts as complete after the input wait too. A second round would delay the consumers
   * further, and then the links of the next tick, so that the lateness would never end.
   */
  private void startInstance(long tick, boolean isResolved) {
    tracer.recordEvent(
        isResolved ? EventKind.PROPOSED : EventKind.PROPOSED_INCOMPLETE,
        LoggedInstance.getTraceId(timeline.getPlan().groupId(), Part.LINKS),
        tick);
    TickInputs inputs = delayedInputs.getCollector().getInputs(tick);
    TickInputs accepted = admission.selectAcceptedInputs(inputs);
    consensus.startInstance(
        accepted.createRecord(tick).withPart(Part.LINKS),
        accepted.getPresentCount() == inputs.getPresentCount());
  }

  private boolean areResolved(long tick) {
    boolean isWaiting = false;
    for (Epoch epoch : timeline.listPossibleEpochs(tick)) {
      GroupRevision revision = timeline.findRevision(epoch);
      isWaiting |=
          revision == null || delayedInputs.awaitOutputs(revision.delayedLinks(), tick, epoch);
    }
    return !isWaiting;
  }

  private List<DelayedLink> listLinks(Epoch epoch) {
    GroupRevision revision = timeline.findRevision(epoch);
    return revision == null ? List.of() : revision.delayedLinks();
  }
}
