package io.bumpless.manager.migration;

import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Transition;
import java.util.stream.Stream;

/**
 * A revert of log format 2 could activate before an earlier epoch of the same group. That epoch
 * then never activates, so its change is planned again, even if it is committed.
 */
public final class SupersededTransitions {
  private SupersededTransitions() {}

  /** Returns true if a group of {@code transition} runs a later epoch. */
  public static boolean isSuperseded(Transition transition, DesiredState desired) {
    return transition.groups().stream()
        .flatMap(group -> Stream.ofNullable(desired.deployment().groups().get(group.groupId())))
        .anyMatch(group -> group.revisions().getLast().epoch().number() > transition.epoch());
  }

  /** The layout of {@code desired} is inconsistent while this is true. */
  public static boolean isAnySuperseded(DesiredState desired) {
    return desired.transitions().stream().anyMatch(transition -> isSuperseded(transition, desired));
  }
}
