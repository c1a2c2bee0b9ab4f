package io.bumpless.manager.tracing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.protocol.trace.TraceSummary.Total;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.runtime.trace.TopologyIndex;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LatenessTrackerTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final TraceSummary QUIET = createSummary(100, 0);

  private final LatenessTracker tracker =
      new LatenessTracker(
          new TopologyIndex(
              new Topology(
                  Stream.of("leader", "a", "b", "c")
                      .map(name -> new Topology.Node(name, NodeRole.WORKER, "zone", 0))
                      .toList(),
                  List.of())),
          "leader");

  @Test
  void stealTimeCountsAlthoughTheProbeWakesUpOnTime() {
    var earlier = new UsageCounters(0, 0, 0, 0, 0, 2, 0, 0, 5_000, 0);
    var later = new UsageCounters(1_000_000, 0, 0, 0, 0, 2, 0, 0, 5_800, 0);

    reportSeconds(10, _ -> createSummary(100, later.computeStealPermille(earlier)));

    assertThat(tracker.getDelays())
        .containsEntry("a", new NodeDelay(2_400, 0, 0, 0))
        .containsEntry("b", new NodeDelay(100, 0, 0, 0));
    assertThat(tracker.getSlowNodes()).containsExactly("a");
  }

  @Test
  void onePauseRaisesTheErrorAsMuchAsTheMean() {
    reportSeconds(10, second -> second == 4 ? createSummary(10_100, 0) : QUIET);

    assertThat(tracker.getDelays()).containsEntry("a", new NodeDelay(1_100, 1_000, 0, 0));
  }

  @Test
  void nodeHasNoDelayBeforeItsFifthSummary() {
    reportSeconds(4, _ -> QUIET);

    assertThat(tracker.getDelays()).isEmpty();
  }

  private void reportSeconds(int secondCount, IntFunction<TraceSummary> summariesOfA) {
    for (int second = 0; second < secondCount; second++) {
      long nowNs = second * SECOND_NS;
      tracker.addReport("a", nowNs, 0, List.of(summariesOfA.apply(second)));
      tracker.addReport("b", nowNs, 0, List.of(QUIET));
      tracker.addReport("c", nowNs, 0, List.of(QUIET));
      tracker.evaluateNodes(nowNs, 100_000);
    }
  }

  private static TraceSummary createSummary(long wakeupUs, int stealPermille) {
    return new TraceSummary(
        List.of(), new Total(wakeupUs, 1), stealPermille, List.of(), Total.ZERO, List.of());
  }
}
