package io.bumpless.client.substation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class CycleTest {
  private static final long DEADLINE_US = 100_000;
  private static final long DIGEST = 42;
  private static final long HASH = 43;

  private final List<String> events = new ArrayList<>();
  private final Substation substation =
      new Substation("a", 0, new ActuatorGuard("a", new RecordingListener(), 2));
  private final Substation.Route route =
      new Substation.Route(
          substation, new SubstationRequest.Binding(0, 1, "a"), new Substation.Group(1, List.of()));

  @Test
  void executesOnlyTheFirstCopyAndCountsDifferentOnes() {
    Cycle cycle = sendInput(1);

    receiveCommand(cycle, DIGEST, 7, 10_000);
    receiveCommand(cycle, DIGEST, 7, 11_000);
    receiveCommand(cycle, DIGEST, 8, 12_000);

    assertThat(events).containsExactly("execute 1", "status 1 ON_TIME", "withhold 1 DUPLICATE");
    assertThat(cycle.finish().conflictCount()).isEqualTo(1);
  }

  @Test
  void withholdsLateAndOutOfOrderCommands() {
    receiveCommand(sendInput(3), DIGEST, 7, DEADLINE_US);
    receiveCommand(sendInput(2), DIGEST, 7, DEADLINE_US);
    receiveCommand(sendInput(4), DIGEST, 7, DEADLINE_US + 1);

    assertThat(events)
        .containsExactly(
            "execute 3",
            "status 3 ON_TIME",
            "withhold 2 OUT_OF_ORDER",
            "status 2 ON_TIME",
            "withhold 4 LATE",
            "status 4 LATE");
  }

  @Test
  void withholdsTheCommandOfAFutureTickUnlessItsInputWasAccepted() {
    receiveCommand(new Cycle(substation, 9), CycleRecord.NO_INPUT, 7, -DEADLINE_US - 1);
    receiveCommand(new Cycle(substation, 1), CycleRecord.NO_INPUT, 7, -DEADLINE_US);
    receiveCommand(sendInput(2), DIGEST, 7, -DEADLINE_US - 1);

    assertThat(events)
        .containsExactly("withhold 9 EARLY", "execute 1", "execute 2", "status 2 ON_TIME");
  }

  @Test
  void refusesInputIfAnotherPayloadWasSealed() {
    Cycle cycle = sendInput(1);

    receiveCommand(cycle, DIGEST + 1, 7, 10_000);

    assertThat(events).containsExactly("execute 1", "status 1 REFUSED");
    assertThat(cycle.finish().input()).isEqualTo(InputAnswer.REFUSED);
  }

  @Test
  void refusesAtDeadlineOnlyIfInputWasNeverTransmitted() {
    Cycle unlocated = new Cycle(substation, 1);
    unlocated.setInput(new byte[1], DIGEST, HASH, 0);
    unlocated.transmitInput();
    Cycle transmitted = sendInput(2);

    unlocated.updateStatus(DEADLINE_US + 1, DEADLINE_US);
    transmitted.updateStatus(DEADLINE_US + 1, DEADLINE_US);

    assertThat(unlocated.finish().input()).isEqualTo(InputAnswer.REFUSED);
    assertThat(transmitted.finish().input()).isEqualTo(InputAnswer.UNKNOWN);
  }

  @Test
  void entersFailSafeOnlyAfterMissesOfConsecutiveTicks() {
    receiveCommand(sendInput(2), DIGEST, 7, 10_000);
    sendInput(1).updateStatus(DEADLINE_US + 1, DEADLINE_US);
    sendInput(3).updateStatus(DEADLINE_US + 1, DEADLINE_US);
    assertThat(events).doesNotContain("fail-safe");

    sendInput(4).updateStatus(DEADLINE_US + 1, DEADLINE_US);
    sendInput(5).updateStatus(DEADLINE_US + 1, DEADLINE_US);

    assertThat(events).endsWith("status 4 LATE", "fail-safe", "status 5 LATE");
  }

  @Test
  void clientThatOnlyReceivesCountsAGapThatEndsBeforeItsDeadline() {
    for (long tick : List.of(1L, 3L, 6L)) {
      receiveCommand(new Cycle(substation, tick), DIGEST, 7, 10_000);
    }

    assertThat(events).containsExactly("execute 1", "execute 3", "fail-safe", "execute 6");
  }

  @Test
  void countsMissesThatAreReportedAfterALaterOnTimeCycle() {
    List<Cycle> missed = List.of(sendInput(1), sendInput(2));
    receiveCommand(sendInput(3), DIGEST, 7, 10_000);
    missed.forEach(cycle -> cycle.updateStatus(DEADLINE_US + 1, DEADLINE_US));

    assertThat(events).containsOnlyOnce("fail-safe");
  }

  @Test
  void refusalsAroundAnOpenCycleAreNotConsecutive() {
    List<Cycle> cycles = List.of(sendInput(1), sendInput(2), sendInput(3));
    receiveCommand(cycles.get(0), CycleRecord.NO_INPUT, 7, 10_000);
    receiveCommand(cycles.get(2), CycleRecord.NO_INPUT, 7, 10_000);
    receiveCommand(cycles.get(1), DIGEST, 7, 70_000);

    assertThat(events).contains("status 3 REFUSED").doesNotContain("fail-safe");
  }

  @Test
  void withholdsTheCommandOfACycleThatWasReportedLate() {
    Cycle cycle = sendInput(1);
    cycle.updateStatus(50_001, 50_000);
    receiveCommand(cycle, DIGEST, 7, 60_000);

    assertThat(events).containsExactly("status 1 LATE", "withhold 1 LATE");
  }

  @Test
  void refusesInputIfAnotherChecksummedPayloadWasSealed() {
    assertThat(answerChecksummedInput(1, 1)).isEqualTo(InputAnswer.ACCEPTED);
    assertThat(answerChecksummedInput(1, 2)).isEqualTo(InputAnswer.REFUSED);
  }

  @Test
  void rejectsASecondInputWithTheSameCrc() {
    assertThat(sendInput(1).setInput(new byte[1], DIGEST, HASH + 1, 0)).isFalse();
  }

  private InputAnswer answerChecksummedInput(int sentReading, int sealedReading) {
    CycleRecord sent = describeChecksummedPayload(sentReading);
    CycleRecord sealed = describeChecksummedPayload(sealedReading);
    assertThat(sent.inputDigest()).isEqualTo(sealed.inputDigest());
    Cycle cycle = new Cycle(substation, 1);
    cycle.setInput(new byte[1], sent.inputDigest(), sent.inputHash(), 0);
    cycle.handleRecord(route, sealed, 10_000, DEADLINE_US);
    return cycle.finish().input();
  }

  private static CycleRecord describeChecksummedPayload(int reading) {
    CRC32 crc = new CRC32();
    crc.update(reading);
    byte[] payload =
        ByteBuffer.allocate(5)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put((byte) reading)
            .putInt((int) crc.getValue())
            .array();
    CycleRecord record = new CycleRecord();
    record.setAnswer(
        CycleRecord.computeInputDigest(crc, payload, 0, payload.length),
        new InputHasher().computeHash(payload, 0, payload.length));
    return record;
  }

  private Cycle sendInput(long tick) {
    substation.route = route;
    Cycle cycle = new Cycle(substation, tick);
    cycle.setInput(new byte[1], DIGEST, HASH, 0);
    cycle.transmitInput();
    return cycle;
  }

  private void receiveCommand(Cycle cycle, long sealedDigest, int payload, long elapsedUs) {
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, new byte[] {(byte) payload}, 0, 1);
    CycleRecord record = new CycleRecord();
    record.setAnswer(sealedDigest, InputHasher.NO_HASH);
    record.setCommand(1, 0, value);
    cycle.handleRecord(route, record, elapsedUs, DEADLINE_US);
  }

  private final class RecordingListener implements SubstationListener {
    @Override
    public void executeCommand(Command command) {
      events.add("execute " + command.tick());
    }

    @Override
    public void handleWithheldCommand(Command command, WithholdReason reason) {
      events.add("withhold " + command.tick() + " " + reason);
    }

    @Override
    public void handleStatus(String substation, long tick, CycleStatus status) {
      events.add("status " + tick + " " + status);
    }

    @Override
    public void enterFailSafe(String substation) {
      events.add("fail-safe");
    }
  }
}
