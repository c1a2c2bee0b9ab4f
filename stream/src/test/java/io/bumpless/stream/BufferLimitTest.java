package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BufferLimitTest {
  private static final int STREAM_ID = 1;
  private static final int PAYLOAD_BYTES = 1 << 20;

  @Test
  void limitsTheFramesThatArriveBetweenTwoTimeoutChecks() {
    Simulation simulation = new Simulation(1);
    List<Subscription> subscriptions = new ArrayList<>();
    simulation
        .addNode(
            "worker",
            environment -> new StalledConsumer(new StreamHub(environment, null), subscriptions))
        .start();

    simulation.runFor(Duration.ofMillis(150));

    assertThat(subscriptions.getFirst().getBufferedBytes()).isBetween(8 << 20, 140 << 20);
  }

  /** Subscribes to its own backlog, and consumes nothing. */
  private record StalledConsumer(StreamHub hub, List<Subscription> subscriptions)
      implements HubRole {
    @Override
    public void start() {
      hub.start();
      hub.setRoutes(
          new RouteIndex(
              List.of(StreamRoute.createUnvoted(List.of("worker"), List.of(STREAM_ID)))));
      hub.publish(new int[] {STREAM_ID}, new Backlog());
      subscriptions.add(hub.subscribe(STREAM_ID, new Subscription.Start(1, 0, false), () -> {}));
    }
  }

  /** 200 frames that share one payload. */
  private static final class Backlog implements FrameSource {
    private final Frame frame;

    Backlog() {
      Value value = new Value();
      value.wrap(ValueKind.PRESENT, new byte[PAYLOAD_BYTES], 0, PAYLOAD_BYTES);
      FrameBuilder builder = new FrameBuilder();
      builder.startFrame(1, 2, 1, 1);
      builder.addValue(value, 0, 0);
      frame = builder.getFrame();
    }

    @Override
    public long getFirstTick() {
      return 1;
    }

    @Override
    public long getEndTick() {
      return 201;
    }

    @Override
    public boolean readFrame(long tick, Frame target) {
      target.setHeader(tick, tick + 1, 1);
      target.wrapBody(frame.bytes, frame.offset, frame.sizeBytes, 1);
      return tick >= getFirstTick() && tick < getEndTick();
    }
  }
}
