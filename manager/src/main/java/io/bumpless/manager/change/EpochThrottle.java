package io.bumpless.manager.change;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.GatewayAssignment;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Slows changes down while their region has too many epochs since its cut, each of which its nodes
 * must keep for a replay. It never stops them, because a change may be what lets a cut complete.
 */
final class EpochThrottle {
  static final int MAX_UNCUT_EPOCH_COUNT = 1024;
  static final long START_INTERVAL_NS = 5_000_000_000L;

  private String lastChangeId = "";
  private long lastStartNs = Long.MIN_VALUE;

  /**
   * Returns why {@code change}, which is queued since {@code queuedNs}, must wait at {@code nowNs}.
   */
  Optional<String> describeDelay(
      Change change, Transition planned, Deployment deployment, long queuedNs, long nowNs) {
    if (change.isRevert()
        || change.getId().equals(lastChangeId)
        || nowNs - Math.max(queuedNs, lastStartNs) >= START_INTERVAL_NS) {
      return Optional.empty();
    }
    return findOverloadedGroup(planned, deployment)
        .map(
            group ->
                "group %s has had %d changes since its last checkpoint, so until the next, one change starts every %d s"
                    .formatted(
                        group.name(),
                        group.revisions().size() - 1,
                        START_INTERVAL_NS / 1_000_000_000));
  }

  void recordStart(Transition planned, Deployment deployment, long nowNs) {
    if (findOverloadedGroup(planned, deployment).isPresent()) {
      lastChangeId = planned.changeId();
      lastStartNs = nowNs;
    }
  }

  private static Optional<GatewayAssignment.GroupPlan> findOverloadedGroup(
      Transition planned, Deployment deployment) {
    return planned.groups().stream()
        .flatMap(group -> Stream.ofNullable(deployment.groups().get(group.groupId())))
        .filter(group -> group.revisions().size() > MAX_UNCUT_EPOCH_COUNT)
        .findFirst();
  }
}
