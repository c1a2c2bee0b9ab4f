package io.bumpless.model.analysis;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Steps of one tick share a deadline, so the workers' order is both FIFO and non-preemptive EDF.
 * The task sets are those cases of brandenburg/response-time-analysis-rs, in milliseconds. Its
 * other cases need a deadline or priority per task, or preemption, which workers do not have.
 */
class BusyWindowTest {
  @Test
  void jobsWithEqualDeadlinesAllHaveTheirTotalCostAsBound() {
    ResponseTimes times = analyzeTasks(8, 79, 11, 1);

    assertThat(times.isBounded()).isTrue();
    assertThat(times.cycles())
        .map(cycle -> cycle.path().getFirst().delayUs())
        .containsExactly(91_000L, 91_000L, 91_000L);
  }

  @Test
  void workThatMustHaveFinishedDoesNotDelayALaterRelease() {
    BusyWindow window = new BusyWindow(10 + 5 + 2, costUs -> costUs);

    assertThat(window.addRelease(0, 10, 0)).isEqualTo(17);
    assertThat(window.addRelease(4, 5, 0)).isEqualTo(17);
    assertThat(window.addRelease(30, 2, 3)).isEqualTo(35);
  }

  @Test
  void overloadedFifoTasksHaveNoBound() {
    // (2, 4), (2, 8) and (4, 12) need 52 in every 48, and still overload a period of 50.
    ResponseTimes times = analyzeTasks(20, 24, 12, 16);

    assertThat(times.isBounded()).isFalse();
    assertThat(times.describeMiss()).contains("w0 needs 52.0 ms in each period of 50.0 ms");
  }

  /** Each cost includes the step overhead of 1 us. */
  private static ResponseTimes analyzeTasks(int rateHz, long... costsMs) {
    List<SubstationSpec> substations = new ArrayList<>();
    List<Mode.Task> tasks = new ArrayList<>();
    for (long costMs : costsMs) {
      substations.add(new SubstationSpec("s" + costMs, "c" + costMs, null));
      tasks.add(
          new Mode.Task(
              createComponent("c" + costMs, 1000 * costMs - 1, 1, "s" + costMs),
              List.of("w0"),
              0,
              ""));
    }
    Mode mode = new Mode(new Timing(rateHz, 10_000_000, 0), substations, tasks);
    return ResponseTimes.compute(
        Workload.create(new CostModel(createTopology(1, 0)), List.of(mode), Set.of(), false));
  }
}
