package io.bumpless.model.analysis;

import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Within a tick, workers are FIFO. The task sets are the FIFO cases of
 * brandenburg/response-time-analysis-rs, in milliseconds.
 */
class BusyWindowTest {
  @Test
  void simultaneousFifoJobsAllHaveTheirTotalCostAsBound() {
    BusyWindow window = new BusyWindow(79 + 11 + 1, costUs -> costUs);

    assertThat(LongStream.of(79, 11, 1).map(cost -> window.addRelease(0, cost, 0)))
        .containsExactly(91L, 91L, 91L);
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
    List<Mode.Task> tasks =
        LongStream.of(24_000, 12_000, 16_000)
            .mapToObj(
                costUs ->
                    new Mode.Task(
                        createComponent("c" + costUs, costUs, 1, "sub"), List.of("w0"), 0, ""))
            .toList();
    Mode mode =
        new Mode(
            new Timing(20, 10_000_000, 0),
            List.of(new SubstationSpec("sub", "c12000", null)),
            tasks);

    ResponseTimes times =
        ResponseTimes.compute(
            Workload.create(new CostModel(createTopology(1, 0)), List.of(mode), Set.of(), false));

    assertThat(times.isBounded()).isFalse();
    assertThat(times.describeMiss()).contains("w0 needs 52.0 ms in each period of 50.0 ms");
  }
}
