package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which revision of a group runs each tick, from its plan and the activations that it has
 * sealed.
 */
final class GroupTimeline {
  private final DecidedLog decided;
  private GatewayAssignment.GroupPlan plan;
  private long latestEpoch;

  GroupTimeline(GatewayAssignment.GroupPlan plan, DecidedLog decided) {
    this.plan = plan;
    this.decided = decided;
  }

  void applyPlan(GatewayAssignment.GroupPlan newPlan, long newLatestEpoch) {
    plan = newPlan;
    latestEpoch = newLatestEpoch;
  }

  GatewayAssignment.GroupPlan getPlan() {
    return plan;
  }

  /** Returns the revision of {@code epoch}, or null if the plan has none. */
  @Nullable GroupRevision findRevision(Epoch epoch) {
    for (int index = plan.revisions().size() - 1; index >= 0; index--) {
      if (plan.revisions().get(index).epoch().number() == epoch.number()) {
        return plan.revisions().get(index);
      }
    }
    return null;
  }

  /** Returns the epochs that may run an undecided {@code tick}: two while an attempt is open. */
  List<Epoch> listPossibleEpochs(long tick) {
    ActivationAttempt open = decided.getState().openAttempt();
    return open == null || tick < open.epoch().activationTick()
        ? List.of(decided.getEpochAt(tick))
        : List.of(decided.getEpochAt(tick), open.epoch());
  }

  /** Returns the epochs with a go whose activation tick the plan does not have yet. */
  List<Epoch> listUnappliedEpochs() {
    for (GroupRevision revision : plan.revisions().reversed()) {
      if (revision.epoch().activationTick() != Epoch.NOT_ACTIVATED) {
        return decided.listEpochsAfter(revision.epoch().number());
      }
    }
    return decided.listEpochsAfter(0);
  }

  /** Returns the timing of the next undecided tick. */
  Timing getTiming() {
    return getTiming(decided.getEndTick());
  }

  /**
   * Clients learn of a longer deadline from the answers of its first tick, so that tick keeps the
   * previous input wait if it is shorter.
   */
  Timing getTiming(long tick) {
    Epoch epoch = decided.getEpochAt(tick);
    GroupRevision revision = findRevision(epoch);
    Timing timing = (revision != null ? revision : plan.revisions().getLast()).timing();
    if (epoch.activationTick() != tick) {
      return limitInputWait(timing, tick);
    }
    Timing previous = timing;
    for (GroupRevision other : plan.revisions()) {
      previous = other.epoch().number() < epoch.number() ? other.timing() : previous;
    }
    return previous.deadlineUs() < timing.deadlineUs()
        ? new Timing(
            timing.rateHz(),
            timing.deadlineUs(),
            Math.min(previous.inputWaitUs(), timing.inputWaitUs()))
        : timing;
  }

  /**
   * Ticks are sealed in order, so those before the activation of a shorter input wait must not
   * outlast its first tick. They catch up at twice the tick rate.
   */
  private Timing limitInputWait(Timing timing, long tick) {
    Epoch next = decided.getState().newest();
    GroupRevision revision = next.activationTick() > tick ? findRevision(next) : null;
    if (revision == null
        || timing.inputWaitUs() <= revision.timing().inputWaitUs() + timing.getStartUs(1)) {
      return timing;
    }
    long remainingUs = timing.getStartUs(next.activationTick()) - timing.getStartUs(tick);
    long limitUs = revision.timing().inputWaitUs() + remainingUs / 2;
    return limitUs < timing.inputWaitUs()
        ? new Timing(timing.rateHz(), timing.deadlineUs(), limitUs)
        : timing;
  }

  /** Returns the first tick that anyone still needs. */
  long getFirstTick() {
    return Math.max(decided.getFirstTick(), plan.cutTick() + 1);
  }

  /**
   * Returns the tick after the last one that is decided and whose revision is certain. A group that
   * has voted yes keeps sealing, but holds back the ticks from the attempt's activation tick on.
   */
  long getReleasedEndTick() {
    return limitToCertainTicks(decided.getEndTick());
  }

  /** Returns {@code endTick}, or the first tick whose revision is not certain if that is lower. */
  long limitToCertainTicks(long endTick) {
    ActivationAttempt open = decided.getState().openAttempt();
    long certainEndTick = open == null ? Epoch.NOT_ACTIVATED : open.epoch().activationTick();
    return Math.min(endTick, Math.min(certainEndTick, decided.getFirstTickFrom(latestEpoch + 1)));
  }
}
