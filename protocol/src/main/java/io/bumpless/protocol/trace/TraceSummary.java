package io.bumpless.protocol.trace;

import io.bumpless.protocol.api.PhaseLatency;
import java.util.List;

/**
 * What the leader needs of about one second of a node's trace.
 *
 * @param phases those with a sample
 * @param wakeupDelay the delays of the event loop's probes, each limited to a maximum
 * @param stealPermille the share of the time in which the hypervisor withheld the machine's cores
 * @param tasks a bounded sample of the work that the node's peers do too, and that waits for no
 *     other node
 * @param taskMeans the mean duration of each of all its tasks
 * @param lateTicks the ticks of which a gateway sent a command after the deadline
 */
public record TraceSummary(
    List<PhaseLatency> phases,
    Total wakeupDelay,
    int stealPermille,
    List<Task> tasks,
    Total taskMeans,
    List<LateTick> lateTicks) {
  public static final TraceSummary EMPTY =
      new TraceSummary(List.of(), Total.ZERO, 0, List.of(), Total.ZERO, List.of());

  /** The sum of {@code count} durations. */
  public record Total(long sumUs, long count) {
    public static final Total ZERO = new Total(0, 0);

    public Total add(Total other) {
      return new Total(sumUs + other.sumUs, count + other.count);
    }

    public long getMeanUs() {
      return sumUs / Math.max(1, count);
    }
  }

  /**
   * The times of the steps of the fragment {@code id}, or of syncing votes of the group {@code id}.
   */
  public record Task(int id, Total duration) {}

  /**
   * {@code substation} is the last of {@code commandCount} whose commands were late, after {@code
   * latencyUs}.
   */
  public record LateTick(
      int groupId, long tick, int commandCount, String substation, long latencyUs) {}
}
