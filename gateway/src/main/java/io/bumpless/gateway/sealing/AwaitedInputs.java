package io.bumpless.gateway.sealing;

import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.SealRecord;

/**
 * The inputs that a member waits for before it starts a tick: those of the tick's revision, except
 * from disconnected substations and stalled links.
 */
final class AwaitedInputs {
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final InputCollector collector;
  private final InputSources sources;
  private final DelayedInputs delayedInputs;
  private final StalledLinks stalledLinks;
  private long linksCheckedEndTick;

  AwaitedInputs(
      DecidedLog decided,
      GroupTimeline timeline,
      InputCollector collector,
      InputSources sources,
      DelayedInputs delayedInputs,
      StalledLinks stalledLinks) {
    this.decided = decided;
    this.timeline = timeline;
    this.collector = collector;
    this.sources = sources;
    this.delayedInputs = delayedInputs;
    this.stalledLinks = stalledLinks;
  }

  /** Returns true if they have arrived, for each epoch that may run {@code tick}. */
  boolean areResolved(long tick) {
    ActivationAttempt open = decided.getState().openAttempt();
    return areResolved(tick, decided.getEpochAt(tick))
        && (open == null
            || tick < open.epoch().activationTick()
            || areResolved(tick, open.epoch()));
  }

  /** Notes the links of the newest decided record. One that only peers receive is not stalled. */
  void recordSealedLinks() {
    long tick = decided.getEndTick() - 1;
    if (tick < linksCheckedEndTick) {
      return;
    }
    linksCheckedEndTick = tick + 1;
    GroupRevision revision = timeline.findRevision(decided.getEpochAt(tick));
    if (revision != null && !revision.delayedLinks().isEmpty()) {
      SealRecord sealed = decided.read(tick);
      for (DelayedLink link : revision.delayedLinks()) {
        if (sealed != null && sealed.hasInput(link.sealedStreamId())) {
          stalledLinks.recordValue(link.sealedStreamId(), tick);
        }
      }
    }
  }

  private boolean areResolved(long tick, Epoch epoch) {
    GroupRevision revision = timeline.findRevision(epoch);
    if (revision == null || revision.substations().isEmpty()) {
      return false;
    }
    TickInputs inputs = collector.getInputs(tick);
    for (SubstationPlan substation : revision.substations()) {
      if (!inputs.isResolved(substation.inputStreamId())
          && !sources.isDisconnected(substation.inputStreamId())) {
        return false;
      }
    }
    for (DelayedLink link : revision.delayedLinks()) {
      if (!inputs.isResolved(link.sealedStreamId())
          && !stalledLinks.isStalled(link.sealedStreamId(), tick, epoch.activationTick())
          && (tick != epoch.activationTick() || delayedInputs.hasStarted(link))) {
        return false;
      }
    }
    return true;
  }
}
