package io.bumpless.gateway.delivery.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.gateway.Gateway;
import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.gateway.delivery.log.ResultRetention;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.SubstationRequest.Binding;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.stream.StreamHub;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SubstationServerTest {
  private static final long SESSION_ID = 7;
  private static final Timing TIMING = new Timing(20, 200_000, 60_000);

  private final List<Message> replies = new ArrayList<>();
  private final List<String> submittedSubstations = new ArrayList<>();
  private final Transport transport = new RecordingTransport();
  private final Simulation simulation = new Simulation(1);
  private final CycleRecord sealedRecord = new CycleRecord();
  private Environment environment;
  private SessionTable sessions;
  private SubstationServer server;
  private int maxQueuedCount = Integer.MAX_VALUE;

  @BeforeEach
  void attachSubstations() {
    List<Environment> environments = new ArrayList<>();
    simulation
        .addNode(
            "gateway",
            created -> {
              environments.add(created);
              return new Gateway(created, GatewaySettings.DEFAULT);
            })
        .start();
    simulation.runFor(Duration.ofMillis(1));
    environment = environments.getFirst();
    sessions = new SessionTable(transport, environment);
    var log =
        new ResultLog(
            environments.getFirst(),
            new ResultRetention(Duration.ofHours(1), 1 << 20),
            Runnable::run);
    var outputs = new OutputServer(environment, new StreamHub(environment, null));
    server = new SubstationServer(transport, sessions, log, new RecordingGroups(), outputs);
    for (String substation : List.of("a", "b")) {
      server.handleRequest(
          substation,
          new SubstationRequest.Attach(SESSION_ID, 1, List.of(new Binding(0, 1, substation))));
    }
  }

  @Test
  void rejectsEveryRequestAboutAnotherSubstation() {
    List<Binding> bindings = List.of(new Binding(0, 1, "b"));
    List<SubstationRequest> requests =
        List.of(
            new SubstationRequest.Locate(List.of("a", "b")),
            new SubstationRequest.Attach(SESSION_ID, 2, bindings),
            new SubstationRequest.ReadCycles(SESSION_ID, 0, 1, bindings),
            new SubstationRequest.ReadAbsentLinks(1, 0, 1),
            new SubstationRequest.RetrieveHistory(1, 0, 1),
            new SubstationRequest.Subscribe(0, List.of("relay")),
            new SubstationRequest.Explain("b", 0));

    requests.forEach(request -> server.handleRequest("a", request));
    server.handleRequest("a", createInputs(0, 1));

    assertThat(getRejections())
        .hasSameSizeAs(requests)
        .allMatch(reason -> reason.contains("does not authorize"));
    assertThat(submittedSubstations).containsExactly("a");
  }

  @Test
  void rejectsTruncatedAndOversizedInputs() {
    byte[] batch = createInputs(0, 8).batch();
    for (int length = 1; length < batch.length; length++) {
      server.handleRequest(
          "a", new SubstationRequest.Inputs(SESSION_ID, Arrays.copyOf(batch, length)));
    }
    server.handleRequest("a", createInputs(0, SubstationRequest.MAX_INPUT_BYTES + 1));

    assertThat(getRejections())
        .hasSize(batch.length)
        .last()
        .asString()
        .contains("the limit is 65536");
    assertThat(submittedSubstations).isEmpty();
  }

  @Test
  void mutatedBatchesAreRejectedOrReachOnlyTheSendersSubstation() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] batch = createInputs(0, random.nextInt(64)).batch();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        batch[random.nextInt(batch.length)] = (byte) random.nextInt();
      }
      server.handleRequest("a", new SubstationRequest.Inputs(SESSION_ID, batch));
      server.startNextSecond();
    }

    assertThat(Set.copyOf(submittedSubstations)).containsOnly("a");
    assertThat(replies).hasAtLeastOneElementOfType(SubstationReply.Rejected.class);
  }

  @Test
  void reportsGenerationForUnboundHandle() {
    server.handleRequest("a", createInputs(1, 1));

    assertThat(replies).containsExactly(new SubstationReply.SessionStatus(SESSION_ID, 1, 0, 0));
    assertThat(submittedSubstations).isEmpty();
  }

  @Test
  void limitsOnlyTheFloodingClientAndOnlyForOneSecond() {
    for (int count = 0; count < 10_000; count++) {
      server.handleRequest("a", createInputs(0, 1));
    }
    server.handleRequest("b", createInputs(0, 1));
    server.startNextSecond();
    server.handleRequest("a", createInputs(0, 1));

    // The attach was a query, and a message with one input costs two units.
    int admittedCount = (RateLimiter.UNITS_PER_SUBSTATION - RateLimiter.QUERY_UNITS) / 2;
    assertThat(submittedSubstations).hasSize(admittedCount + 2).endsWith("b", "a");
    assertThat(getRejections()).hasSize(1);
  }

  @Test
  void admitsAnInputAndALateReportPerTickAtTheHighestRate() {
    var revision =
        new GatewayAssignment.GroupRevision(
            new Epoch(1, 1), new Timing(1000, 100_000, 0), List.of(), List.of());
    var plan =
        new GatewayAssignment.GroupPlan(1, "group", List.of("gateway"), 1, 0, List.of(revision));
    server.applyAssignment(
        new GatewayAssignment(
            1, List.of(plan), List.of(), List.of(), List.of(), List.of(), List.of()),
        1);

    for (int tick = 0; tick < 1000; tick++) {
      server.handleRequest("a", createInputs(0, 1));
      server.handleRequest("a", new SubstationRequest.ReportLate(SESSION_ID, new int[1]));
    }

    assertThat(submittedSubstations).hasSize(1000);
    assertThat(replies).noneMatch(SubstationReply.Rejected.class::isInstance);
  }

  @Test
  void admitsTheLargestInputsAt100HzBesideLateReportsAndQueries() {
    for (int tick = 0; tick < 100; tick++) {
      if (tick % 25 == 0) {
        server.handleRequest(
            "a",
            new SubstationRequest.ReadCycles(SESSION_ID, 0, 1, List.of(new Binding(0, 1, "a"))));
      }
      server.handleRequest("a", createInputs(0, SubstationRequest.MAX_INPUT_BYTES));
      server.handleRequest("a", new SubstationRequest.ReportLate(SESSION_ID, new int[1]));
    }

    assertThat(submittedSubstations).hasSize(100);
    assertThat(replies).noneMatch(SubstationReply.Rejected.class::isInstance);
  }

  /** The Python client sends this in one second with three gateways, after an outage. */
  @Test
  void admitsInputsBesideABacklogOfLateReports() {
    for (int tick = 0; tick < 24; tick++) {
      server.handleRequest("a", new SubstationRequest.ReportLate(SESSION_ID, new int[100]));
      server.handleRequest("a", createInputs(0, 1));
    }

    assertThat(submittedSubstations).hasSize(24);
    assertThat(replies).noneMatch(SubstationReply.Rejected.class::isInstance);
  }

  @Test
  void limitsTheBufferedReportsOfAnUnknownSession() {
    var report =
        new SubstationRequest.ReportLate(SESSION_ID, new int[RateLimiter.UNITS_PER_SUBSTATION]);
    server.handleRequest("c", report);
    server.handleRequest("c", report);

    assertThat(replies).last().isInstanceOf(SubstationReply.Rejected.class);
  }

  @Test
  void clientThatLostItsSessionAttachesDespiteItsLateReports() {
    server.handleRequest(
        "c",
        new SubstationRequest.ReportLate(SESSION_ID, new int[RateLimiter.UNITS_PER_SUBSTATION]));
    assertThat(replies).containsExactly(new SubstationReply.SessionStatus(SESSION_ID, 0, 0, 0));

    server.handleRequest(
        "c",
        new SubstationRequest.Attach(
            SESSION_ID, 1, List.of(new Binding(0, 1, "c"), new Binding(1, 2, "c"))));
    server.handleRequest("c", createInputs(0, 1));

    assertThat(submittedSubstations).containsExactly("c");
  }

  @Test
  void substationAtItsLimitOfBindingsBlocksNoOtherOfAConcentrator() {
    List<Binding> bindings = new ArrayList<>();
    for (int handle = 0; handle < SessionTable.MAX_SESSIONS_PER_SUBSTATION; handle++) {
      bindings.add(new Binding(handle, 1, "a"));
    }
    server.handleRequest("a", new SubstationRequest.Attach(SESSION_ID, 2, bindings));
    server.handleRequest(
        "concentrator",
        new SubstationRequest.Attach(
            SESSION_ID, 1, List.of(new Binding(0, 1, "a"), new Binding(1, 1, "b"))));
    assertThat(getRejections())
        .containsExactly("substation=a has reached its limit of 16 bindings");

    server.handleRequest("concentrator", createInputs(0, 1));
    server.handleRequest("concentrator", createInputs(1, 1));
    server.handleRequest("a", new SubstationRequest.Attach(SESSION_ID, 3, List.of()));
    server.startNextSecond();
    server.handleRequest("concentrator", createInputs(0, 1));

    assertThat(submittedSubstations).containsExactly("b", "a");
  }

  @Test
  void coalescesCommandsWhileFurtherOnesArePending() {
    long tick = TIMING.getTickAt(environment.clock().getUnixUs());

    assertThat(countBatchesAfterCommand(tick, true)).as("the first command").isEqualTo(1);
    assertThat(countBatchesAfterCommand(tick, true)).as("within the interval").isEqualTo(1);
    simulation.runFor(Duration.ofMillis(2));
    assertThat(countBatchesAfterCommand(tick, true)).as("after the interval").isEqualTo(2);
    assertThat(countBatchesAfterCommand(tick, false)).as("the last command").isEqualTo(3);
    assertThat(countBatchesAfterCommand(tick - 4, true)).as("after the deadline").isEqualTo(3);
    assertThat(countBatchesAfterCommand(tick - 3, true)).as("near the deadline").isEqualTo(4);
    assertThat(readEntries()).hasSize(6);
  }

  private int countBatchesAfterCommand(long tick, boolean areCommandsPending) {
    sealedRecord.setCommand(1, 0, new Value());
    sendResult("a", tick);
    sessions.flush(() -> areCommandsPending);
    return replies.size();
  }

  @Test
  void dropsResultsOnlyIfThoseOfAnEarlierTickFillTheQueue() {
    maxQueuedCount = 1;
    Session session = sessions.touchSession("a", SESSION_ID);
    CycleRecord record = new CycleRecord();
    record.setAnswer(CycleRecord.NO_INPUT, InputHasher.NO_HASH);
    for (long tick : new long[] {1, 1, 1, 2}) {
      session.addResult(0, tick, TIMING, record);
      sessions.flush(() -> false);
    }

    assertThat(replies).hasSize(3);
  }

  @Test
  void sendsALargeTickAsTheClientReadsAndDropsItOtherwise() {
    maxQueuedCount = 1;
    addLargeTick(1);
    int receivedCount = 0;
    for (int count = 0; count < 30; count++) {
      assertThat(replies).hasSizeLessThan(8);
      receivedCount += readReplies();
    }
    assertThat(receivedCount).isEqualTo(20);

    addLargeTick(2);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(readReplies() + readReplies()).isLessThan(8);
  }

  /** Adds 20 commands of 1 MiB, which take one batch each. */
  private void addLargeTick(long tick) {
    Value command = new Value();
    command.wrap(ValueKind.PRESENT, new byte[1 << 20], 0, 1 << 20);
    sealedRecord.setAnswer(CycleRecord.NO_INPUT, InputHasher.NO_HASH);
    sealedRecord.setCommand(1, 1, command);
    for (int handle = 0; handle < 20; handle++) {
      sessions.touchSession("a", SESSION_ID).addResult(handle, tick, TIMING, sealedRecord);
    }
  }

  private int readReplies() {
    int count = replies.size();
    replies.clear();
    simulation.runFor(Duration.ofMillis(2));
    return count;
  }

  @Test
  void sessionWithoutHashesGetsAnotherCrcOnlyIfItsPayloadCollides() {
    // Each payload is one byte and its CRC-32.
    byte[] sealed = HexFormat.of().parseHex("011bdf05a5");
    long digest = CycleRecord.computeInputDigest(new CRC32(), sealed, 0, sealed.length);
    sealedRecord.setAnswer(digest, new InputHasher().computeHash(sealed, 0, sealed.length));
    server.handleRequest("a", createInputs(0, sealed));
    server.handleRequest("b", createInputs(0, HexFormat.of().parseHex("02a18e0c3c")));

    assertThat(readAnswers("a"))
        .hasSize(2)
        .allMatch(
            record -> record.inputDigest() == digest && record.inputHash() == InputHasher.NO_HASH);
    assertThat(readAnswers("b"))
        .hasSize(2)
        .allMatch(
            record -> record.inputDigest() != digest && record.inputHash() == InputHasher.NO_HASH);
  }

  @Test
  void sessionWithoutHashesIsToldOfAnAcceptedInputThatThisGatewayHasMissed() {
    byte[] sealed = HexFormat.of().parseHex("011bdf05a5");
    long digest = CycleRecord.computeInputDigest(new CRC32(), sealed, 0, sealed.length);
    sealedRecord.setAnswer(digest, new InputHasher().computeHash(sealed, 0, sealed.length));

    assertThat(readAnswers("a")).hasSize(2).allMatch(record -> record.inputDigest() == digest);
  }

  @Test
  void resultThatCouldCollideWaitsForTheInputUntilTheInputWaitEnds() {
    byte[] sealed = HexFormat.of().parseHex("011bdf05a5");
    byte[] colliding = HexFormat.of().parseHex("02a18e0c3c");
    long digest = CycleRecord.computeInputDigest(new CRC32(), sealed, 0, sealed.length);
    sealedRecord.setAnswer(digest, new InputHasher().computeHash(sealed, 0, sealed.length));
    long tick = TIMING.getTickAt(environment.clock().getUnixUs()) + 1;
    server.handleRequest("b", createInputs(0, tick - 1, colliding));

    sendResult("b", tick);
    sendResult("b", tick + 1);
    assertThat(readEntries()).isEmpty();
    server.handleRequest("b", createInputs(0, tick, colliding));
    assertThat(readEntries())
        .singleElement()
        .matches(entry -> entry.record().inputDigest() != digest);

    long waitEndUs = TIMING.getStartUs(tick + 1) + TIMING.inputWaitUs();
    simulation.runFor(
        Duration.of(waitEndUs - environment.clock().getUnixUs(), ChronoUnit.MICROS).plusMillis(1));
    assertThat(readEntries()).singleElement().matches(entry -> entry.tick() == tick + 1);

    server.handleRequest("b", createInputs(0, tick + 2, new byte[5]));
    sendResult("b", tick + 3);
    sendResult("a", tick + 3);
    assertThat(readEntries()).as("results with another CRC, and for a listener").hasSize(2);
  }

  @Test
  void sessionKeepsItsBindingsUntilTheLastPartOfAnAttach() {
    List<Binding> bindings = List.of(new Binding(0, 1, "c"), new Binding(1, 1, "d"));
    server.handleRequest("concentrator", new SubstationRequest.Attach(SESSION_ID, 1, bindings));
    sealedRecord.setAnswer(CycleRecord.NO_INPUT, InputHasher.NO_HASH);

    for (int index : new int[] {0, 0, 2, 1}) {
      sendResult("d", 1);
      sendResult("e", 1);
      assertThat(readEntries()).extracting(ResultEntry::handle).containsExactly(1);
      Binding binding = index < 2 ? bindings.get(index) : new Binding(2, 1, "e");
      // Generation 2, in three parts.
      long generation = -(256 * 2 + 16 * index + 2);
      server.handleRequest(
          "concentrator", new SubstationRequest.Attach(SESSION_ID, generation, List.of(binding)));
    }

    List.of("c", "d", "e").forEach(substation -> sendResult(substation, 2));
    assertThat(readEntries()).extracting(ResultEntry::handle).containsExactly(0, 1, 2);
    server.handleRequest("concentrator", new SubstationRequest.Heartbeat(SESSION_ID));
    assertThat(replies).containsExactly(new SubstationReply.SessionStatus(SESSION_ID, 2, 0, 0));
  }

  private void sendResult(String substation, long tick) {
    var revision =
        new GatewayAssignment.GroupRevision(
            new Epoch(1, 1),
            TIMING,
            List.of(new GatewayAssignment.SubstationPlan(substation, 1, 2)),
            List.of());
    new Recipients(sessions, 1, revision).sendResult(0, tick, sealedRecord);
  }

  private List<ResultEntry> readEntries() {
    sessions.flush(() -> false);
    List<ResultEntry> entries = new ArrayList<>();
    for (Message reply : replies) {
      ByteBuffer batch = BatchBuffer.wrap(((SubstationReply.Results) reply).batch());
      while (batch.hasRemaining()) {
        entries.add(new ResultEntry());
        entries.getLast().readFrom(batch);
      }
    }
    replies.clear();
    return entries;
  }

  @Test
  @ExpectedToFail(
      value = "Bug 136: an answer without a hash cannot exclude an input that is sent later",
      withExceptions = AssertionError.class)
  void sessionWithoutHashesLearnsOfACollisionAfterItsAnswer() {
    byte[] sealed = HexFormat.of().parseHex("011bdf05a5");
    byte[] late = HexFormat.of().parseHex("02a18e0c3c");
    sealedRecord.setAnswer(
        CycleRecord.computeInputDigest(new CRC32(), sealed, 0, sealed.length),
        new InputHasher().computeHash(sealed, 0, sealed.length));
    CycleRecord firstAnswer = readAnswers("b").getFirst();
    server.handleRequest("b", createInputs(0, late));

    assertThat(firstAnswer.inputDigest())
        .isNotEqualTo(CycleRecord.computeInputDigest(new CRC32(), late, 0, late.length));
  }

  /** Returns the live and the queried answer that {@code client} gets for tick 1. */
  private List<CycleRecord> readAnswers(String client) {
    replies.clear();
    Session session = sessions.touchSession(client, SESSION_ID);
    session.addResult(0, 1, TIMING, sealedRecord);
    sessions.flush(() -> false);
    server.handleRequest(
        client,
        new SubstationRequest.ReadCycles(SESSION_ID, 1, 2, List.of(new Binding(0, 1, client))));
    List<CycleRecord> records = new ArrayList<>();
    for (Message reply : replies) {
      byte[] batch = ((SubstationReply.Results) reply).batch();
      if (batch.length > 0) {
        ResultEntry entry = new ResultEntry();
        entry.readFrom(BatchBuffer.wrap(batch));
        records.add(entry.record());
      }
    }
    return records;
  }

  private List<String> getRejections() {
    return replies.stream().map(reply -> ((SubstationReply.Rejected) reply).reason()).toList();
  }

  private static SubstationRequest.Inputs createInputs(int handle, int payloadBytes) {
    return createInputs(handle, new byte[payloadBytes]);
  }

  private static SubstationRequest.Inputs createInputs(int handle, byte[] payload) {
    return createInputs(handle, 1, payload);
  }

  private static SubstationRequest.Inputs createInputs(int handle, long tick, byte[] payload) {
    BatchBuffer batch = new BatchBuffer();
    InputEntry.writeEntry(batch, handle, tick, payload);
    return new SubstationRequest.Inputs(SESSION_ID, batch.takeBytes());
  }

  /** Authorizes each client for the substation of its own name, and the concentrator for all. */
  private final class RecordingTransport implements Transport {
    @Override
    public void send(String peer, TrafficClass trafficClass, Message message) {
      replies.add(message);
    }

    @Override
    public boolean isWritable(String peer, TrafficClass trafficClass) {
      return replies.size() < maxQueuedCount;
    }

    @Override
    public boolean mayActFor(String peer, String substation) {
      return peer.equals(substation) || peer.equals("concentrator");
    }
  }

  private final class RecordingGroups implements HostedGroups {
    @Override
    public void recordHeartbeat(int groupId, String substation) {}

    @Override
    public void submitInput(int groupId, String substation, long tick, Value payload) {
      submittedSubstations.add(substation);
    }

    @Override
    public void readRecords(
        int groupId, long firstTick, long endTick, Consumer<List<SealRecord>> onRead) {
      onRead.accept(List.of());
    }

    @Override
    public void countLateCycle(int groupId, String substation, boolean wasBuffered) {}

    @Override
    public void recordAlarm(int groupId, String substation, String client, String description) {}

    @Override
    public void writePendingCycles(
        int groupId, SubstationRequest.ReadCycles request, BatchBuffer batch) {
      ResultEntry.writeEntry(batch, 0, 1, 100_000, sealedRecord);
    }
  }
}
