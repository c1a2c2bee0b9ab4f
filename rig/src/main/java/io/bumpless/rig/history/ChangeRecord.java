package io.bumpless.rig.history;

import io.bumpless.protocol.api.ChangeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A line of changes.jsonl, with Unix times on the rig's clock.
 *
 * @param acknowledgedUs when the rig learned of the commit; null if it never did
 * @param substations those whose epoch tag advances; like epoch and activationTick, null unless
 *     applied
 */
public record ChangeRecord(
    String id,
    ChangeState state,
    long submittedUs,
    @Nullable Long acknowledgedUs,
    long finishedUs,
    @Nullable Long epoch,
    @Nullable Long activationTick,
    @Nullable List<String> substations,
    @Nullable String reason) {
  /** Returns this change as ended at {@code unixUs} without being applied. */
  public ChangeRecord withEnd(ChangeState endState, long unixUs, String endReason) {
    return new ChangeRecord(
        id, endState, submittedUs, acknowledgedUs, unixUs, null, null, null, endReason);
  }
}
