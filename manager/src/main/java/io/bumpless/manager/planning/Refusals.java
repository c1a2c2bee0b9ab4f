package io.bumpless.manager.planning;

import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Formats the reasons for which a change is refused. */
public final class Refusals {
  private static final Logger LOGGER = LoggerFactory.getLogger(Refusals.class);
  private static final int MAX_LINE_COUNT = 20;
  private static final int MAX_LINE_LENGTH = 4000;

  private Refusals() {}

  /** Logs a defect that ends one change instead of the manager, and returns the change's reason. */
  public static String reportInternalError(RuntimeException cause) {
    LOGGER.error("Planning or preparing a change failed", cause);
    return "internal error, with a stack trace in the manager's log: " + cause;
  }

  /** Bounds {@code lines}, which can quote parameter values, for the replicated state. */
  public static List<String> truncateLines(List<String> lines) {
    Stream<String> retained =
        lines.stream()
            .limit(MAX_LINE_COUNT)
            .map(
                line ->
                    line.length() > MAX_LINE_LENGTH
                        ? line.substring(0, MAX_LINE_LENGTH) + "..."
                        : line);
    return lines.size() > MAX_LINE_COUNT
        ? Stream.concat(retained, Stream.of("and " + (lines.size() - MAX_LINE_COUNT) + " more"))
            .toList()
        : retained.toList();
  }
}
