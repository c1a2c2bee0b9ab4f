package io.bumpless.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.stream.Entry;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamListener;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaOutputTest {
  private static final int RATE_HZ = 20;
  private static final long FIRST_TICK = 1000;

  private ReplicaOutput output;
  private long endTick = FIRST_TICK;

  @BeforeEach
  void publishThirtySeconds() {
    Simulation simulation = new Simulation(1);
    simulation
        .addNode(
            "worker",
            environment -> {
              output =
                  new ReplicaOutput(
                      new StreamHub(environment, StreamListener.NONE), 1, new PinnedOutputBudget());
              return new Role() {
                @Override
                public void start() {}

                @Override
                public void handleMessage(String sender, Message message) {}

                @Override
                public boolean finishTurn() {
                  return false;
                }
              };
            })
        .start();
    simulation.runFor(Duration.ofMillis(1));
    output.continueAt(FIRST_TICK);
    runSweeps(150);
  }

  @Test
  void retainsTwelveSeconds() {
    assertThat(getRetainedTickCount()).isEqualTo(12 * RATE_HZ);
  }

  @Test
  void catchesUpAfterAPauseWithoutGrowingTheRing() {
    publishTicks(4 * RATE_HZ);

    assertThat(getRetainedTickCount()).isEqualTo(256);
  }

  @Test
  void retainsALongCatchUpForSomeSweeps() {
    publishTicks(60 * RATE_HZ);
    runSweeps(25);
    assertThat(getRetainedTickCount()).isGreaterThanOrEqualTo(65 * RATE_HZ);

    runSweeps(10);
    assertThat(getRetainedTickCount()).isEqualTo(12 * RATE_HZ);
  }

  @Test
  void retainsOutputsFromTheMomentThatTheyArePinned() {
    long firstTick = output.getFirstTick();

    output.pinUntilCut(endTick);
    publishTicks(4 * RATE_HZ);
    runSweeps(150);

    assertThat(output.getFirstTick()).isEqualTo(firstTick);
  }

  private long getRetainedTickCount() {
    return endTick - output.getFirstTick();
  }

  private void runSweeps(int sweepCount) {
    for (int index = 0; index < sweepCount; index++) {
      publishTicks(RATE_HZ / 5);
      output.sweep(FIRST_TICK, RATE_HZ);
    }
  }

  private void publishTicks(int tickCount) {
    Entry entry = new Entry();
    entry.value().wrap(ValueKind.PRESENT, new byte[1], 0, 1);
    for (int index = 0; index < tickCount; index++) {
      entry.setHeader(endTick++, 1, FIRST_TICK, 0);
      output.publish(entry, 1);
    }
  }
}
