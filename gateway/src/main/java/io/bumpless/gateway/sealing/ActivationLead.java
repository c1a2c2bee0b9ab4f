package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;

/**
 * How many ticks an attempt leaves before its activation tick. The other groups' votes and the go
 * are one step each, and must be sealed by the decision tick. The outcome is a further step. A
 * group that switches alone has no such steps.
 */
final class ActivationLead {
  private static final int DECISION_STEP_COUNT = 2;

  /** A step has an announcement, two rounds, and the message to the other groups. */
  private static final int HOPS_PER_STEP = 4;

  /** What a step takes besides its link delays. */
  private static final long STEP_OVERHEAD_US = 5_000;

  /** Covers a collection or a slow fsync, which would otherwise cost a no-go. */
  private static final long STALL_ALLOWANCE_US = 20_000;

  /** Replaces that allowance in a large scope, whose entries keep the gateways busy for longer. */
  private static final long ALLOWANCE_US_PER_GROUP = 700;

  /** The lead doubles after each no-go, until it has reached both of these. */
  private static final int MAX_LEAD_TICKS = 80;

  private static final long MAX_LEAD_US = 4_000_000;

  private ActivationLead() {}

  /**
   * Returns the ticks from the one that seals an attempt to its activation tick.
   *
   * @param linkDelayUs the longest one-way delay between gateways
   * @param doublingCount usually the attempts that have failed before it
   */
  static long countTicks(Timing timing, long linkDelayUs, int scopeGroupCount, int doublingCount) {
    long stepUs = HOPS_PER_STEP * linkDelayUs + STEP_OVERHEAD_US;
    if (scopeGroupCount == 1) {
      // The members learn the go before they start the activation tick, and so wait for its links.
      return timing.countTicks(stepUs + timing.inputWaitUs() + STALL_ALLOWANCE_US);
    }
    long stepTicks = timing.countTicks(stepUs);
    long allowanceUs = Math.max(STALL_ALLOWANCE_US, ALLOWANCE_US_PER_GROUP * scopeGroupCount);
    // A step waits for the next record, and one group may seal a whole input wait after another.
    long decisionTicks =
        Math.max(
            DECISION_STEP_COUNT * stepTicks,
            timing.countTicks(DECISION_STEP_COUNT * stepUs + timing.inputWaitUs() + allowanceUs));
    long firstLeadTicks = decisionTicks + Math.max(stepTicks, ActivationRules.DECISION_LEAD_TICKS);
    return Math.min(countMaxTicks(timing), firstLeadTicks << Math.min(doublingCount, Integer.SIZE));
  }

  static long countMaxTicks(Timing timing) {
    return Math.max(MAX_LEAD_TICKS, timing.countTicks(MAX_LEAD_US));
  }
}
