package io.bumpless.runtime.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TracerTest implements Clock {
  private final Tracer tracer = new Tracer(this, 16);
  private long nowNs;

  @Test
  void overwritesTheOldestEvents() {
    for (int tick = 0; tick < 20; tick++) {
      tracer.recordEvent(EventKind.SEALED, 7, tick);
    }

    assertThat(readEvents()).hasSize(16).startsWith("SEALED 7 4  5").endsWith("SEALED 7 19  20");
  }

  @Test
  void recordsOnlyTheNewestTicksOfALongRange() {
    tracer.recordRange(EventKind.FRAME_SENT, 1, 0, 1_000_000, "a");

    assertThat(readEvents()).hasSize(8).startsWith("FRAME_SENT 1 999992 a 1");
  }

  @Test
  void replacesOnlyAnUnpublishedEventOfTheSameTick() {
    tracer.recordLatest(EventKind.INPUT_RECEIVED, 1, 5, "a");
    tracer.recordLatest(EventKind.INPUT_RECEIVED, 1, 5, "b");
    tracer.publishEvents();
    tracer.recordLatest(EventKind.INPUT_RECEIVED, 1, 5, "c");
    tracer.recordLatest(EventKind.INPUT_RECEIVED, 1, 6, "d");

    assertThat(readEvents())
        .containsExactly(
            "INPUT_RECEIVED 1 5 b 2", "INPUT_RECEIVED 1 5 c 3", "INPUT_RECEIVED 1 6 d 4");
  }

  @Test
  void frequentEventsShareATimeOnlyWithinABatch() {
    tracer.startBatch();
    tracer.recordEvent(EventKind.FRAGMENT_STARTED, -1, 5);
    tracer.recordEvent(EventKind.FRAGMENT_FINISHED, -1, 5);
    tracer.recordEvent(EventKind.FRAME_SENT, 2, 5, "a");
    tracer.finishBatch();
    tracer.recordEvent(EventKind.FRAME_SENT, 3, 5, "a");
    tracer.recordEvent(EventKind.FRAME_SENT, 4, 5, "a");

    assertThat(readEvents())
        .containsExactly(
            "FRAGMENT_STARTED -1 5  1",
            "FRAGMENT_FINISHED -1 5  2",
            "FRAME_SENT 2 5 a 2",
            "FRAME_SENT 3 5 a 3",
            "FRAME_SENT 4 5 a 4");
  }

  @Test
  void refusesACapacityThatIsNoPowerOfTwo() {
    assertThatThrownBy(() -> new Tracer(this, 12)).hasMessageContaining("capacity=12");
  }

  private List<String> readEvents() {
    List<String> events = new ArrayList<>();
    tracer.readEvents(
        tracer.getFirstIndex(),
        tracer.publishEvents(),
        (kind, id, tick, peer, timeNs) ->
            events.add("%s %d %d %s %d".formatted(kind, id, tick, peer, timeNs)));
    return events;
  }

  @Override
  public long getMonotonicNs() {
    return ++nowNs;
  }

  @Override
  public long getUnixUs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getThreadCpuNs() {
    throw new UnsupportedOperationException();
  }
}
