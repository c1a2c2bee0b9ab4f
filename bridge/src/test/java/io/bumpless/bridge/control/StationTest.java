package io.bumpless.bridge.control;

import static io.bumpless.bridge.TestSupport.TIMING;
import static io.bumpless.bridge.TestSupport.encodeWords;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One bridge in virtual time. A command arrives 30 ms into its tick, and the hold-off is 2.1 s. */
class StationTest {
  private static final int HOLD_OFF_TICKS = 42;
  private static final int BREAKER = 0;
  private static final int POWER = 1;
  private static final String TRIP =
      "{name: trip, when: 2, address: 5, type: double_point, write: 0, feedback: breaker, expect: 0%s}";
  private static final String LIMIT =
      "{name: limit, index: 1, address: 6, type: scaled, scale: 0.5, min: 0, max: 500, feedback: power}";

  private final List<String> requests = new ArrayList<>();
  private Station station;
  private long tick = 1_000_000;
  private long nowUs;
  private boolean isAnswering = true;
  private boolean isAwaitingResponse;

  @Test
  void selectsAndExecutesOnceForEachChange() {
    startStation(TRIP.formatted(""));
    runTicks(3, SealedInput.OWN, 0);
    runTicks(2, SealedInput.OWN, 2);
    setValue(BREAKER, 0);
    setValue(BREAKER, 1);
    runTicks(400, SealedInput.OWN, 2);
    assertThat(requests).containsExactly("SELECT trip 0.0", "EXECUTE trip 0.0");
    assertThat(listProblems()).isEmpty();

    runTicks(1, SealedInput.OWN, 1);
    runTicks(1, SealedInput.OWN, 2);
    assertThat(requests).hasSize(4);
  }

  @Test
  void writesAlthoughTheFeedbackAlreadyMatches() {
    startStation(TRIP.formatted(", select: false"));
    setValue(BREAKER, 0);
    runTicks(1, SealedInput.OWN, 0);
    runTicks(1, SealedInput.NONE, 2);
    runTicks(1, SealedInput.OWN, 2);

    assertThat(requests).containsExactly("EXECUTE trip 0.0");
  }

  @Test
  void reportsAMissingFeedbackUntilItArrives() {
    startStation(TRIP.formatted(", select: false"));
    runTicks(1, SealedInput.OWN, 0);
    runTicks(400, SealedInput.OWN, 2);

    assertThat(requests).hasSize(1);
    assertThat(listProblems())
        .containsExactly(
            "command trip: it was written, but after 1000 ms its feedback is 1.0 instead of 0.0");
    setValue(BREAKER, 0);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void executesAfterASlowSelectOnlyWithACommandThatIsOnTime() {
    startSelecting();
    nowUs = TIMING.getStartUs(tick) + TIMING.deadlineUs() + 1;
    answerRequest(null);
    assertThat(requests).containsExactly("SELECT trip 0.0");

    tick += 2;
    station.handleSeal(tick - 1, SealedInput.OWN, TIMING.deadlineUs());
    station.handleSeal(tick, SealedInput.OWN, TIMING.deadlineUs());
    runTicks(1, SealedInput.OWN, 2);
    assertThat(requests).containsExactly("SELECT trip 0.0", "EXECUTE trip 0.0");
  }

  @Test
  void deselectsIfNoCommandFollows() {
    startSelecting();
    nowUs += 200_000;
    answerRequest(null);
    nowUs += 1_000_001;
    sendRequests();

    assertThat(requests).containsExactly("SELECT trip 0.0", "DESELECT trip 0.0");
  }

  @Test
  void deselectsACommandThatIsWithdrawn() {
    startSelecting();
    runTicks(1, SealedInput.OWN, 0);
    isAnswering = true;
    answerRequest(null);
    runTicks(2, SealedInput.OWN, 0);

    assertThat(requests).containsExactly("SELECT trip 0.0", "DESELECT trip 0.0");
    assertThat(listProblems()).singleElement().asString().contains("the command changed again");
  }

  @Test
  void repeatsARefusedSelectButNotARefusedWrite() {
    startSelecting();
    answerRequest("busy");
    runTicks(10, SealedInput.OWN, 2);
    answerRequest(null);
    answerRequest("interlocked");
    runTicks(400, SealedInput.OWN, 2);

    assertThat(requests).containsExactly("SELECT trip 0.0", "SELECT trip 0.0", "EXECUTE trip 0.0");
    assertThat(listProblems()).containsExactly("command trip: the station refused it: interlocked");
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2"})
  void repeatsAnUnansweredWriteOnlyIfItHadNoEffect(double breaker, int expectedCount) {
    startStation(TRIP.formatted(", select: false"));
    runTicks(1, SealedInput.OWN, 0);
    isAnswering = false;
    runTicks(1, SealedInput.OWN, 2);
    station.setOffline("reset", nowUs);
    isAwaitingResponse = false;
    isAnswering = true;
    setValue(BREAKER, 1);
    station.setOnline();
    runTicks(19, SealedInput.OWN, 2);
    assertThat(requests).hasSize(1);

    setValue(BREAKER, breaker);
    runTicks(400, SealedInput.OWN, 2);
    assertThat(requests).hasSize(expectedCount);
  }

  @Test
  void stopsWritingToAStationThatNeverAnswers() {
    startStation(TRIP.formatted(", select: false, catch_up: true"));
    runTicks(1, SealedInput.OWN, 0);
    isAnswering = false;
    for (int count = 0; count < 5; count++) {
      runTicks(30, SealedInput.OWN, 2);
      station.setOffline("timeout", nowUs);
      isAwaitingResponse = false;
      station.setOnline();
    }

    assertThat(requests).hasSize(2);
    assertThat(listProblems()).singleElement().asString().contains("nor its repetition");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1"})
  void waitsForTheFeedbackOfAWriteThatAnotherBridgeMayHaveMade(double breaker, int expectedCount) {
    startStation(TRIP.formatted(", select: false"));
    runTicks(1, SealedInput.OTHER, 0);
    runTicks(1, SealedInput.OTHER, 2);
    runTicks(HOLD_OFF_TICKS, SealedInput.OWN, 2);
    assertThat(requests).isEmpty();

    setValue(BREAKER, breaker);
    runTicks(1, SealedInput.OWN, 2);
    assertThat(requests).hasSize(expectedCount);
  }

  @Test
  void sendsInputsThroughAShortStallButNotAfterItsOwnPause() {
    startStation(TRIP.formatted(""));
    runTicks(5, SealedInput.NONE, 0);
    assertThat(station.takeInput(tick + 20, TIMING.getStartUs(tick + 20))).isEmpty();

    assertThat(station.takeInput(tick, nowUs).orElseThrow().payload())
        .isEqualTo(encodeWords(1.0, 100.0, 1.0));
    assertThat(
            LongStream.rangeClosed(tick + 1, tick + 100)
                .filter(next -> station.takeInput(next, TIMING.getStartUs(next)).isPresent())
                .count())
        .as("a period, the deadline and 3 s")
        .isEqualTo(1 + 2 + 60);
  }

  @Test
  void takesOverAtOnceAChangeThatTheOtherBridgeNeverHad() {
    startStation(TRIP.formatted(", select: false"));
    runTicks(10, SealedInput.OTHER, 0);
    assertThat(station.isActive(nowUs)).isFalse();
    runTicks(4, SealedInput.NONE, 2);
    assertThat(station.isActive(nowUs)).isTrue();
    assertThat(requests).isEmpty();

    runTicks(1, SealedInput.OWN, 2);
    assertThat(requests).containsExactly("EXECUTE trip 0.0");
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1, 0, after a start",
    "false, 0, 0, ''",
    "true, 1, 1, it was written",
    "true, 0, 0, ''"
  })
  void firstCommandIsAChangeOnlyWithCatchUp(
      boolean catchesUp, double breaker, int expectedCount, String expectedProblem) {
    startStation(TRIP.formatted(", select: false, catch_up: " + catchesUp));
    setValue(BREAKER, breaker);
    runTicks(100, SealedInput.OWN, 2);

    assertThat(requests).hasSize(expectedCount);
    assertThat(listProblems()).hasSize(expectedProblem.isEmpty() ? 0 : 1);
    assertThat(listProblems().toString()).contains(expectedProblem);
  }

  @ParameterizedTest
  @CsvSource({"false, 5, 1", "false, 13, 0", "true, 600, 1"})
  void operatesAfterALongOutageOnlyWithCatchUp(
      boolean catchesUp, int outageSeconds, int expectedCount) {
    startStation(TRIP.formatted(", select: false, catch_up: " + catchesUp));
    runTicks(1, SealedInput.OWN, 0);
    station.setOffline("no route", nowUs);
    runTicks(outageSeconds * TIMING.rateHz(), SealedInput.NONE, 2);
    assertThat(listProblems().toString()).contains("no bridge could write it in time", "no route");

    setValue(BREAKER, 1);
    station.setOnline();
    runTicks(1, SealedInput.OWN, 2);
    assertThat(requests).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 2, 0", "true, 0, 1, 0", "false, 1, 1, 1"})
  void commandThatMayHaveBeenRaisedAgainDuringAnOutageCountsAsAFirstOne(
      boolean catchesUp, double breaker, int expectedCount, int expectedProblemCount) {
    startStation(TRIP.formatted(", select: false, catch_up: " + catchesUp));
    runTicks(1, SealedInput.OWN, 0);
    runTicks(1, SealedInput.OWN, 2);
    setValue(BREAKER, 0);
    tick += 200;
    setValue(BREAKER, breaker);
    runTicks(HOLD_OFF_TICKS + 2, SealedInput.OWN, 2);

    assertThat(requests).hasSize(expectedCount);
    assertThat(listProblems()).hasSize(expectedProblemCount);
  }

  @Test
  void writesASetPointWhenItsRawValueChanges() {
    startStation(LIMIT + ", " + TRIP.formatted(""));
    runTicks(1, SealedInput.OWN, 0, 100.0);
    runTicks(1, SealedInput.OWN, 0, 100.2);
    runTicks(1, SealedInput.OWN, 0, 101.0);
    runTicks(1, SealedInput.OWN, 2, 102.0);
    setValue(BREAKER, 0);
    setValue(POWER, 102);
    runTicks(100, SealedInput.OWN, 2, 102.0);

    assertThat(requests)
        .filteredOn(request -> request.startsWith("EXECUTE"))
        .containsExactly("EXECUTE limit 202.0", "EXECUTE trip 0.0", "EXECUTE limit 204.0");
    assertThat(listProblems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "501, outside min=0.0 and max=500.0",
    "NaN, its value is NaN",
    "Infinity, outside",
    "1e-323, check index and encoding"
  })
  void ignoresAndReportsABadValue(double value, String expectedProblem) {
    startStation(LIMIT);
    runTicks(1, SealedInput.OWN, 0, 100.0);
    runTicks(1, SealedInput.OWN, 0, value);
    assertThat(listProblems())
        .singleElement()
        .asString()
        .contains("command limit", expectedProblem);

    runTicks(1, SealedInput.OWN, 0);
    assertThat(listProblems()).singleElement().asString().contains("8 bytes, and so no index 1");
    runTicks(1, SealedInput.OWN, 0, 100.0);
    assertThat(requests).isEmpty();
  }

  private void startSelecting() {
    startStation(TRIP.formatted(""));
    runTicks(1, SealedInput.OWN, 0);
    isAnswering = false;
    runTicks(1, SealedInput.OWN, 2);
  }

  private void startStation(String commands) {
    StationSpec spec =
        TestSupport.readStation(
            """
            protocol: iec104
            host: north.example
            address: 1
            measurements: [{name: breaker, address: 1, type: double_point}, {name: power, address: 2, type: float}]
            commands: [%s]
            """
                .formatted(commands));
    station = new Station(spec, TIMING, 1, new SplittableRandom(1));
    setValue(BREAKER, 1);
    setValue(POWER, 100);
    station.setOnline();
  }

  private void setValue(int index, double value) {
    station.setValue(index, value);
    station.checkFeedback();
  }

  private void runTicks(int count, SealedInput input, Number... words) {
    for (int index = 0; index < count; index++) {
      nowUs = TIMING.getStartUs(++tick) + 30_000;
      station.checkTimeouts(nowUs);
      station.handleSeal(tick, input, TIMING.deadlineUs());
      station.handleCommand(tick, encodeWords(words), nowUs);
      sendRequests();
    }
  }

  private void sendRequests() {
    DeviceRequest request = isAwaitingResponse ? null : station.takeRequest(nowUs).orElse(null);
    if (request != null) {
      requests.add(request.phase() + " " + request.command().name() + " " + request.rawValue());
      isAwaitingResponse = true;
      if (isAnswering) {
        answerRequest(null);
      }
    }
  }

  private void answerRequest(String refusal) {
    isAwaitingResponse = false;
    station.handleResponse(refusal, nowUs);
    sendRequests();
  }

  private List<String> listProblems() {
    return station.listProblems(nowUs);
  }
}
