package io.bumpless.runtime.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TraceBlockBuilderTest {
  @Test
  void successiveBlocksDecodeToTheirEvents() {
    SplittableRandom random = new SplittableRandom(1);
    TraceBlockBuilder builder = new TraceBlockBuilder();
    for (int eventCount : List.of(5_000, 0, 1, 300)) {
      List<TraceEvent> events = new ArrayList<>();
      for (int index = 0; index < eventCount; index++) {
        EventKind kind = EventKind.values()[random.nextInt(EventKind.values().length)];
        long tick = random.nextInt(4) == 0 ? random.nextLong() : 7;
        String peer = random.nextBoolean() ? Tracer.NO_PEER : "peer-" + random.nextInt(1000);
        TraceEvent event =
            new TraceEvent("node", kind, random.nextInt(), tick, peer, random.nextLong());
        events.add(event);
        builder.visitEvent(kind, event.id(), tick, peer, event.unixUs());
      }

      assertThat(NodeTrace.decodeBlock("node", builder.takeBlock(Timing.NONE, 0)).events())
          .isEqualTo(events);
    }
  }
}
