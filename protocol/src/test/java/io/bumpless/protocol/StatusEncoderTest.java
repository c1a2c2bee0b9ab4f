package io.bumpless.protocol;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusEncoderTest {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final String WORKER = "worker-0";

  private final StatusEncoder encoder = new StatusEncoder();
  private final StatusDecoder decoder = new StatusDecoder();

  @Test
  void deltaOmitsUnchangedFieldsAndKeepsTheirObjects() {
    WorkerReport.Status first = requireNonNull(receive(answerPoll(createStatus(1, 100))));

    WorkerReport delta = answerPoll(createStatus(2, 100));
    WorkerReport.Status second = requireNonNull(receive(delta));

    assertThat(CODEC.encode(delta)).hasSizeLessThan(50);
    assertThat(second).usingRecursiveComparison().isEqualTo(createStatus(2, 100));
    assertThat(second.checkpoints()).isSameAs(first.checkpoints());
    assertThat(second.steps()).isSameAs(first.steps());
    assertThat(second.replicas().laggingStreamIds()).isSameAs(first.replicas().laggingStreamIds());
  }

  @Test
  void deltaCarriesAChangedField() {
    receive(answerPoll(createStatus(1, 100)));

    assertThat(receive(encoder.encodeStatus(createStatus(2, 200))))
        .usingRecursiveComparison()
        .isEqualTo(createStatus(2, 200));
  }

  @Test
  void pollAfterALostStatusGetsACompleteOne() {
    receive(answerPoll(createStatus(1, 100)));
    encoder.encodeStatus(createStatus(2, 200));

    assertThat(receive(encoder.encodeStatus(createStatus(3, 200)))).isNull();
    assertThat(receive(answerPoll(createStatus(4, 200))))
        .usingRecursiveComparison()
        .isEqualTo(createStatus(4, 200));
  }

  @Test
  void malformedDeltaIsNotAcknowledged() {
    receive(answerPoll(createStatus(1, 100)));

    assertThat(receive(new WorkerReport.StatusDelta(1, new TreeMap<>(Map.of(0, new byte[0])))))
        .isNull();
    assertThat(decoder.getStatusId(WORKER)).isEqualTo(1);
  }

  private WorkerReport answerPoll(WorkerReport.Status status) {
    encoder.acknowledgeStatus(decoder.getStatusId(WORKER));
    return encoder.encodeStatus(status);
  }

  private WorkerReport.@Nullable Status receive(WorkerReport report) {
    return decoder.decodeStatus(WORKER, CODEC.decode(CODEC.encode(report)));
  }

  private static WorkerReport.Status createStatus(long id, long checkpointTick) {
    int[] streamIds = IntStream.range(0, 1000).toArray();
    return new WorkerReport.Status(
        id,
        10 * id,
        7,
        60,
        1000 * id,
        3,
        new ReplicaReport(
            List.of(new ReplicaReport.Progress(1, 300 + id, Long.MAX_VALUE)),
            new int[] {5},
            new int[0],
            new int[0],
            new int[0],
            List.of(),
            List.of(),
            StreamReport.EMPTY,
            new TreeMap<>(),
            true),
        List.of(),
        List.of(),
        List.of(),
        List.of(new WorkerReport.Checkpoint(checkpointTick, streamIds, streamIds)),
        List.of(),
        0,
        StepStatistics.EMPTY,
        1,
        List.of());
  }
}
