package io.bumpless.client.substation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs the client against a gateway that never answers by itself. */
class SubstationRoleTest implements SubstationListener {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final long TICK = TIMING.getTickAt(Simulation.START_UNIX_US);

  private final Simulation simulation = new Simulation(1);
  private final List<Message> requests = new ArrayList<>();
  private final List<CycleStatus> statuses = new ArrayList<>();
  private final Map<Long, Integer> resultCountsByTimeNs = new TreeMap<>();
  private final List<SealedInput> seals = new ArrayList<>();
  private SubstationRole client;
  private long sessionId;
  private long lastStatusUnixUs;

  @BeforeEach
  void startNodes() {
    var options = new SubstationOptions(List.of("gateway"), TIMING);
    simulation.addNode("gateway", _ -> new RecordingGateway()).start();
    simulation
        .addNode("client", environment -> client = new SubstationRole(environment, options, this))
        .start();
  }

  @Test
  void reportsTheResultsOfALargeTickOverManyTurns() {
    executeOnClient(
        () -> {
          for (int index = 0; index < 2000; index++) {
            client.sendInput(new SensorInput("sub-" + index, TICK, new byte[1]));
          }
        });

    assertThat(resultCountsByTimeNs.values().stream().mapToInt(count -> count).sum())
        .isEqualTo(2000);
    assertThat(resultCountsByTimeNs.values()).allMatch(count -> count < 100);
  }

  @Test
  void transmitsAnInputThatWaitedUntilItsDeadline() {
    sendQueuedInput(TIMING.deadlineUs());

    assertThat(requests).hasAtLeastOneElementOfType(SubstationRequest.Inputs.class);
  }

  @Test
  void reportsAndResolvesButDoesNotTransmitAnInputThatWaitedLonger() {
    sendQueuedInput(TIMING.deadlineUs() + 1);

    assertThat(requests).doesNotHaveAnyElementsOfTypes(SubstationRequest.Inputs.class);
    assertThat(requests).hasAtLeastOneElementOfType(SubstationRequest.ReadCycles.class);
    assertThat(statuses).containsExactly(CycleStatus.LATE);
  }

  @Test
  void reportsALateCycleAsSoonAsAStarvedEventLoopRunsAgain() {
    assertThat(measureReportDelayUs(Duration.ofMillis(900))).isBetween(900_000L, 910_000L);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 287: only the event loop checks deadlines",
      withExceptions = AssertionError.class)
  void reportsALateCycleWithinASecondOfItsDeadlineWhileTheEventLoopIsStarved() {
    assertThat(measureReportDelayUs(Duration.ofSeconds(3)))
        .isLessThanOrEqualTo(TIMING.deadlineUs() + 1_000_000);
  }

  @Test
  void reportsWhoseInputWasSealedAndAnEmptyTickHoweverLate() {
    sendQueuedInput(0);
    long ownDigest = CycleRecord.computeInputDigest(new CRC32(), new byte[1], 0, 1);

    receiveAnswer(TICK, ownDigest);
    receiveAnswer(TICK + 1000, ownDigest);
    receiveAnswer(TICK + 1000, ownDigest);
    receiveAnswer(TICK + 1, CycleRecord.NO_INPUT);

    assertThat(seals).containsExactly(SealedInput.OWN, SealedInput.OTHER, SealedInput.NONE);
  }

  @Test
  void readsTheResultLogOnlyOnceALateGatewayHasSkippedACommand() {
    sendQueuedInput(0);
    receiveCommand(TICK);
    simulation.runFor(Duration.ofSeconds(1));
    requests.clear();
    long firstTick = TIMING.getTickAt(simulation.getUnixUs()) - 20;
    for (long tick = firstTick; tick < firstTick + 20; tick++) {
      SensorInput input = new SensorInput("a", tick, new byte[1]);
      simulation.getNode("client").execute(() -> client.sendInput(input));
    }

    LongStream.range(firstTick, firstTick + 10).forEach(this::receiveCommand);
    assertThat(listRequests(SubstationRequest.ReadCycles.class)).isEmpty();

    receiveCommand(firstTick + 11);
    assertThat(listRequests(SubstationRequest.ReadCycles.class))
        .extracting(SubstationRequest.ReadCycles::firstTick)
        .containsOnly(firstTick + 10);
  }

  @Test
  void repeatsAnAlarmEverySecondUntilItIsCleared() {
    sendQueuedInput(0);
    executeOnClient(() -> client.setAlarm("a", "stuck"));
    executeOnClient(() -> client.setAlarm("a", ""));

    assertThat(listRequests(SubstationRequest.ReportAlarms.class))
        .hasSizeBetween(2, 3)
        .allMatch(
            report -> report.alarms().equals(List.of(new SubstationRequest.Alarm(0, "stuck"))));
  }

  @Override
  public void handleSeal(String substation, long tick, SealedInput input, long deadlineUs) {
    seals.add(input);
  }

  @Override
  public void handleStatus(String substation, long tick, CycleStatus status) {
    statuses.add(status);
    lastStatusUnixUs = simulation.getUnixUs();
  }

  @Override
  public void handleResult(CycleResult result) {
    resultCountsByTimeNs.merge(simulation.getNowNs(), 1, Integer::sum);
  }

  /** Returns the time from the start of a tick until its unanswered input is reported as late. */
  private long measureReportDelayUs(Duration stallDuration) {
    simulation.schedule(
        1_000_000, () -> simulation.getNode("client").stallProcess(stallDuration.toNanos()));
    sendQueuedInput(0);
    simulation.runFor(stallDuration);
    assertThat(statuses).containsExactly(CycleStatus.LATE);
    return lastStatusUnixUs - TIMING.getStartUs(TICK);
  }

  private void sendQueuedInput(long queuedUs) {
    var location = new GroupLocation(1, List.of("gateway"), List.of("a"));
    executeOnClient(
        () -> {
          client.addSubstation("a");
          client.handleMessage(
              "gateway", new SubstationReply.Locations(1, List.of(location), List.of()));
          client.sendInput(new SensorInput("a", TICK, new byte[1]), queuedUs);
        });
  }

  private void receiveAnswer(long tick, long inputDigest) {
    CycleRecord record = new CycleRecord();
    record.setAnswer(inputDigest, InputHasher.NO_HASH);
    receiveRecord(tick, record);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void receiveCommand(long tick) {
    CycleRecord record = new CycleRecord();
    record.setAnswer(
        CycleRecord.computeInputDigest(new CRC32(), new byte[1], 0, 1), InputHasher.NO_HASH);
    record.setCommand(1, 0, new Value());
    receiveRecord(tick, record);
    simulation.runFor(Duration.ofMillis(300));
  }

  private void receiveRecord(long tick, CycleRecord record) {
    BatchBuffer batch = new BatchBuffer();
    ResultEntry.writeEntry(batch, 0, tick, TIMING.deadlineUs(), record);
    var results = new SubstationReply.Results(sessionId, batch.takeBytes());
    simulation.getNode("client").execute(() -> client.handleMessage("gateway", results));
  }

  private <T> List<T> listRequests(Class<T> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void executeOnClient(Runnable action) {
    simulation.getNode("client").execute(action);
    simulation.runFor(Duration.ofSeconds(2));
  }

  private final class RecordingGateway implements Role {
    @Override
    public void start() {}

    @Override
    public void handleMessage(String sender, Message message) {
      requests.add(message);
      if (message instanceof SubstationRequest.Attach attach) {
        sessionId = attach.sessionId();
      }
    }

    @Override
    public boolean finishTurn() {
      return false;
    }
  }
}
