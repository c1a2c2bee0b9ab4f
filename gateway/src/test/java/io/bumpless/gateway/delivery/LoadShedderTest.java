package io.bumpless.gateway.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Feeds a shedder from a gateway whose latency is a function of the accepted bytes per tick. */
class LoadShedderTest {
  private static final int RATE_HZ = 20;
  private static final long DEADLINE_US = 100_000;
  private static final int INPUT_BYTES = 65_536;

  private final LoadShedder shedder = new LoadShedder();
  private final Map<Integer, Integer> substationCountsByGroup = new TreeMap<>();
  private int lateCheckCount;

  @Test
  void refusesOnlyTheLargestGroupAndThenKeepsEveryAcceptedCycleOnTime() {
    substationCountsByGroup.putAll(Map.of(1, 60, 2, 3));

    runForSeconds(60, LoadShedderTest::getHealthyLatencyUs);

    assertThat(lateCheckCount).isEqualTo(2);
    assertThat(shedder.getRefusedSubstations(2)).isEmpty();
    assertThat(60 - shedder.getRefusedSubstations(1).size()).isBetween(10, 27);
  }

  @Test
  void exceedsACapacityThatGivesNoWarningOnlyOnceAMinute() {
    substationCountsByGroup.put(1, 60);

    runForSeconds(120, tickBytes -> tickBytes > 30 * INPUT_BYTES ? 2 * DEADLINE_US : 20_000);

    assertThat(lateCheckCount).isEqualTo(2 + 2 * Delivery.CHECKS_PER_SECOND);
    assertThat(60 - shedder.getRefusedSubstations(1).size()).isBetween(24, 30);
  }

  @Test
  void acceptsEverythingAgainOnceTheOfferedLoadFits() {
    substationCountsByGroup.put(1, 60);
    runForSeconds(10, LoadShedderTest::getHealthyLatencyUs);
    substationCountsByGroup.put(1, 12);

    runForSeconds(3, LoadShedderTest::getHealthyLatencyUs);

    assertThat(shedder.getRefusedSubstations(1)).isEmpty();
  }

  @Test
  void refusesNothingInAnOutageOfALoadThatItHasServed() {
    substationCountsByGroup.put(1, 28);
    runForSeconds(6, LoadShedderTest::getHealthyLatencyUs);

    runForSeconds(10, _ -> 10 * DEADLINE_US);

    assertThat(shedder.getRefusedSubstations(1)).isEmpty();
  }

  @Test
  void endsTheRefusalsIfBytesWereNotTheCause() {
    substationCountsByGroup.put(1, 60);
    runForSeconds(5, _ -> 10 * DEADLINE_US);
    assertThat(shedder.getRefusedSubstations(1)).isNotEmpty();

    runForSeconds(12, _ -> 80_000);

    assertThat(shedder.getRefusedSubstations(1)).isEmpty();
  }

  /** Ten milliseconds, and three for each input: 30 inputs fit the deadline. */
  private static long getHealthyLatencyUs(long tickBytes) {
    return 10_000 + 3_000 * tickBytes / INPUT_BYTES;
  }

  private void runForSeconds(int seconds, LongUnaryOperator getLatencyUs) {
    for (int check = 0; check < seconds * Delivery.CHECKS_PER_SECOND; check++) {
      long acceptedCount = 0;
      for (var group : substationCountsByGroup.entrySet()) {
        for (int index = 0; index < group.getValue(); index++) {
          shedder.recordInput(group.getKey(), "sub-" + index, INPUT_BYTES);
          acceptedCount +=
              shedder.getRefusedSubstations(group.getKey()).contains("sub-" + index) ? 0 : 1;
        }
      }
      long latencyUs = getLatencyUs.applyAsLong(acceptedCount * INPUT_BYTES);
      lateCheckCount += latencyUs > DEADLINE_US ? 1 : 0;
      for (int index = 0; index < acceptedCount; index++) {
        shedder.recordCommand(INPUT_BYTES, latencyUs, DEADLINE_US);
      }
      shedder.checkLoad(RATE_HZ);
    }
  }
}
