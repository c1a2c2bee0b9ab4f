package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.migration.ResetCounts;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The effect of a revert. A logged revert keeps the rules of its log format, so that a replay gives
 * the network that the nodes activated. The migration package overrides them for older formats.
 */
public interface RevertRules {
  RevertRules CURRENT = new RevertRules() {};

  /** Returns {@code running} without the reverted edits, which {@code changes} must still keep. */
  default Network revertIn(Network running, Change revert, ChangeQueue changes) {
    NetworkDiff remaining =
        requireNonNull(changes.findRemainingDiff(revert.submission().revertedId()));
    if (revert.isPartialRevert()) {
      remaining =
          remaining
              .selectEntries(Set.copyOf(revert.submission().selectedNames()))
              .withoutTimingEdit();
    }
    return ResetCounts.removeIncreases(running, remaining.revertIn(running));
  }

  /** Returns the function that removes the {@code reverted} edits from an overtaken request. */
  default UnaryOperator<ChangeRequest> createRequestUpdate(
      NetworkDiff reverted, Network beforeRevert, Network afterRevert) {
    return new OvertakenRequests(beforeRevert, afterRevert)::removeRevertedEdits;
  }

  /**
   * Returns true if the revert takes other changes into account: it needs the edits of later ones,
   * waits for an unfinished target, and can overtake another revert.
   */
  default boolean dependsOnOtherChanges() {
    return true;
  }

  /** Returns true if the audit record names the revert's JARs and the states that it deletes. */
  default boolean auditsEffects() {
    return true;
  }

  /**
   * Returns true if the revert is watched for defects, and locks the components that it restores.
   */
  default boolean isGuarded() {
    return true;
  }

  /** Returns true if {@code other} cannot run beside {@code revert}. */
  default boolean isOverlapping(Change revert, Change other, ChangeOrder order) {
    return order.haveOverlap(other, revert);
  }
}
