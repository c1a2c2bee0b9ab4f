package io.bumpless.model.placement;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The tasks that read the inputs of one group or lead to its commands, in one {@link ListSchedule}.
 * Each processor that runs some of them costs every gateway of the group packets in each tick.
 */
final class Area {
  final Set<Processor> processors = new LinkedHashSet<>();

  /** The steps that are not scheduled yet. */
  long remainingUs;

  /** Returns the remaining steps of each of its processors, if {@code addedCount} more join. */
  long getShareUs(int addedCount) {
    return remainingUs / Math.max(1, processors.size() + addedCount);
  }
}
