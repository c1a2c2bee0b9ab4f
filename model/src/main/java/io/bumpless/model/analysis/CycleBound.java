package io.bumpless.model.analysis;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The bound on the time from the start of a tick to the command's arrival at one substation.
 *
 * @param path the replicas that determine the bound, from the sensor input to the command
 */
record CycleBound(String substation, long boundUs, long deadlineUs, List<Stage> path) {

  /** A replica, and the bound on the time from its release to its finish. */
  record Stage(String component, String worker, long delayUs) {}

  long getMarginUs() {
    return deadlineUs - boundUs;
  }

  String describeMiss() {
    Stage slowest = Collections.max(path, Comparator.comparingLong(Stage::delayUs));
    return ("the response time bound of substation %s is %s, over the deadline of %s, on the path"
            + " %s; worker %s accounts for %s")
        .formatted(
            substation,
            formatDuration(boundUs),
            formatDuration(deadlineUs),
            path.stream().map(Stage::component).collect(Collectors.joining(" -> ")),
            slowest.worker(),
            formatDuration(slowest.delayUs()));
  }

  static String formatDuration(long durationUs) {
    return String.format(Locale.ROOT, "%.1f ms", durationUs / 1000.0);
  }
}
