package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InputCollectorTest {
  private static final long FIRST_TICK = 1000;
  private static final int STREAM_ID = 7;

  private final InputBudget budget = new InputBudget();
  private final StalledLinks stalledLinks = new StalledLinks();

  @Test
  void earlyInputsOfOneGroupFillTheBudgetWithoutStoppingAnother() {
    InputCollector early = createCollector();
    InputCollector onTime = createCollector();
    Value payload = new Value();
    payload.wrap(ValueKind.PRESENT, new byte[2 << 20], 0, 2 << 20);
    LongStream.range(FIRST_TICK, FIRST_TICK + 50)
        .forEach(tick -> early.storeInput(tick, STREAM_ID, payload));
    assertThat(early.getNewestTick())
        .isEqualTo(FIRST_TICK + InputBudget.MAX_BYTES / payload.length() - 1);

    onTime.storeInput(FIRST_TICK + 1, STREAM_ID, payload);
    onTime.storeInput(FIRST_TICK + 10, STREAM_ID, payload);
    assertThat(onTime.getNewestTick()).isEqualTo(FIRST_TICK + 1);

    early.discardAll();
    onTime.storeInput(FIRST_TICK + 10, STREAM_ID, payload);
    assertThat(onTime.getNewestTick()).isEqualTo(FIRST_TICK + 10);
  }

  @Test
  void linkIsStalledUntilItsProducerIsNearlyCurrent() {
    stalledLinks.recordValue(STREAM_ID, FIRST_TICK - 20);
    assertThat(
            LongStream.range(FIRST_TICK, FIRST_TICK + 32)
                .filter(tick -> !stalledLinks.isStalled(STREAM_ID, tick, 0)))
        .hasSize(2);
    assertThat(stalledLinks.isStalled(STREAM_ID, FIRST_TICK, FIRST_TICK - 1)).isFalse();

    stalledLinks.recordValue(STREAM_ID, FIRST_TICK - 1);
    assertThat(stalledLinks.isStalled(STREAM_ID, FIRST_TICK, 0)).isFalse();
  }

  @Test
  void keepsInputsUpToTwoSecondsAheadAtAHighRate() {
    InputCollector collector = createCollector();
    collector.advance(FIRST_TICK, FIRST_TICK, new Timing(100, 100_000, 0));
    collector.storeInput(FIRST_TICK + 200, STREAM_ID, new Value());
    collector.storeInput(FIRST_TICK + 201, STREAM_ID, new Value());

    assertThat(collector.getNewestTick()).isEqualTo(FIRST_TICK + 200);
  }

  private InputCollector createCollector() {
    var collector = new InputCollector(budget);
    collector.advance(FIRST_TICK, FIRST_TICK, ScriptedManager.TIMING);
    return collector;
  }
}
