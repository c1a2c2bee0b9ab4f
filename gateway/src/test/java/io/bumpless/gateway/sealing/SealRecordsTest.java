package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.SealRecord;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealRecordsTest {
  private static final int STREAM_COUNT = 12;

  /** With the larger payloads, many merges exceed the size of a record. */
  @ParameterizedTest
  @ValueSource(ints = {4, TickInputs.MAX_BYTES / 4})
  void mergeEqualsCollectingTheInputsOfBothRecordsInOrder(int maxPayloadBytes) {
    Random random = new Random(1);
    for (int count = 0; count < 20; count++) {
      SealRecord first = createRecord(random, maxPayloadBytes);
      SealRecord second = createRecord(random, maxPayloadBytes);
      TickInputs expected = new TickInputs();
      Value value = new Value();
      for (SealRecord sealed : List.of(first, second)) {
        for (int streamId : sealed.streamIds()) {
          sealed.readInput(streamId, value);
          expected.addInput(streamId, value);
        }
      }
      assertThat(SealRecords.areEqual(SealRecords.merge(first, second), expected.createRecord(1)))
          .isTrue();
    }
  }

  private static SealRecord createRecord(Random random, int maxPayloadBytes) {
    TickInputs inputs = new TickInputs();
    Value value = new Value();
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      if (random.nextBoolean()) {
        byte[] payload = new byte[random.nextInt(maxPayloadBytes)];
        random.nextBytes(payload);
        value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
        inputs.addInput(streamId, value);
      }
    }
    return inputs.createRecord(1);
  }
}
