package io.bumpless.manager.change;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Slows changes down while their region has too many epochs since its cut, each of which its nodes
 * must keep for a replay. It never stops them, because a change may be what lets a cut complete.
 */
final class EpochThrottle {
  static final int MAX_UNCUT_EPOCH_COUNT = 256;
  static final long MAX_DELAY_NS = 5_000_000_000L;

  private EpochThrottle() {}

  /** Returns why {@code change}, which has waited for {@code waitedNs}, should wait longer. */
  static Optional<String> describeDelay(
      Change change, Transition planned, Deployment deployment, long waitedNs) {
    if (change.isRevert() || waitedNs >= MAX_DELAY_NS) {
      return Optional.empty();
    }
    return planned.groups().stream()
        .flatMap(group -> Stream.ofNullable(deployment.groups().get(group.groupId())))
        .filter(group -> group.revisions().size() > MAX_UNCUT_EPOCH_COUNT)
        .findFirst()
        .map(
            group ->
                "group %s has had %d changes since its last checkpoint, so each further one waits up to %d s for the next"
                    .formatted(
                        group.name(), group.revisions().size() - 1, MAX_DELAY_NS / 1_000_000_000));
  }
}
