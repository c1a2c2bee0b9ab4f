package io.bumpless.rig.verify;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The result of verifying a history.
 *
 * @param violations the failed checks by kind, but for those of timeliness
 * @param overMissLimit the timeliness checks that failed
 * @param maxMissedPercent the scenario's limit for each window
 * @param cyclesPerCpuSecond measured cycles over the CPU time of all nodes; null if that is unknown
 */
public record Verdict(
    Outcome outcome,
    Map<String, Violation> violations,
    List<String> overMissLimit,
    double maxMissedPercent,
    Window measuredRun,
    Window insideChanges,
    Window outsideChanges,
    List<ChangeWindow> changes,
    @Nullable Long cyclesPerCpuSecond) {

  /** The overall result. */
  public enum Outcome {
    PASS,
    /** Every safety check holds, but a timeliness check failed. */
    TOO_SLOW,
    VIOLATION,
    /** No safety check failed, but the run was not the one that its scenario asks for. */
    INCOMPLETE,
    /** The cluster did not accept the initial network, so no cycle ran. */
    NETWORK_REFUSED;

    /** Returns true if cycles ran, and every safety check holds. */
    public boolean isVerifiedSafe() {
      return this == PASS || this == TOO_SLOW;
    }
  }

  /** How often a kind of violation occurred, and the details of its first occurrence. */
  public record Violation(long count, String first) {}

  /**
   * The sent cycles of a set of ticks, without exempt feeds. A latency is null if it falls on a
   * cycle with no command, or if there is no cycle.
   *
   * @param sentAfterInputWait inputs that the load generator sent so late that they may be refused
   * @param droppedLinks those of {@code delayedLinks} that were absent although they had an output
   */
  public record Window(
      long cycles,
      long missed,
      long maxConsecutiveMissed,
      long sentAfterInputWait,
      long delayedLinks,
      long droppedLinks,
      @Nullable Double p50Ms,
      @Nullable Double p999Ms,
      @Nullable Double maxMs) {
    public long getMaxMissed(double ratio) {
      return (long) (ratio * cycles);
    }

    public long getMaxDroppedLinks(double ratio) {
      return (long) Math.ceil(ratio * delayedLinks);
    }
  }

  /** A change, and the cycles from one deadline before its submission to one after its end. */
  public record ChangeWindow(
      String id, ChangeState state, long durationMs, @Nullable String reason, Window window) {
    static ChangeWindow fromRecord(ChangeRecord change, Window window) {
      long durationMs = TimeUnit.MICROSECONDS.toMillis(change.finishedUs() - change.submittedUs());
      return new ChangeWindow(change.id(), change.state(), durationMs, change.reason(), window);
    }
  }
}
