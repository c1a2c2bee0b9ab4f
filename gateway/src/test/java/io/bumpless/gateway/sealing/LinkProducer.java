package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameSource;
import io.bumpless.stream.Publication;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A worker whose only output is the delayed link of every group. It can also read sealed streams.
 */
final class LinkProducer implements Role, FrameSource {
  static final String NAME = "producer";
  static final DelayedLink LINK = new DelayedLink(NAME, 1_000, 1_001, List.of());
  static final StreamRoute ROUTE =
      StreamRoute.createUnvoted(List.of(NAME), List.of(LINK.producerStreamId()));

  private final Environment environment;
  private final Timing timing;
  private final StreamHub hub;
  private final Publication publication;
  private final FrameBuilder builder = new FrameBuilder();
  private long endTick;

  /** Each output is sent at a random time in this range after the start of its consumer's tick. */
  private long minDelayUs;

  private long maxDelayUs;

  LinkProducer(Environment environment, Timing timing) {
    this.environment = environment;
    this.timing = timing;
    hub = new StreamHub(environment, null);
    hub.setRoutes(new RouteIndex(List.of(ROUTE)));
    publication = hub.publish(new int[] {LINK.producerStreamId()}, this);
  }

  void setDelaysUs(long minDelayUs, long maxDelayUs) {
    this.minDelayUs = minDelayUs;
    this.maxDelayUs = maxDelayUs;
  }

  /** Returns a map that gets, by tick, how long after its start a stream's frame has arrived. */
  NavigableMap<Long, Long> recordLatenciesUs(List<String> gateways, int streamId) {
    NavigableMap<Long, Long> latenciesUs = new TreeMap<>();
    Subscription subscription =
        hub.subscribe(
            StreamRoute.createUnvoted(gateways, List.of(streamId)),
            Subscription.Start.NEWEST,
            () -> {});
    subscription.setListener(
        () -> {
          long tick = subscription.getEndTick() - 1;
          latenciesUs.putIfAbsent(tick, environment.clock().getUnixUs() - timing.getStartUs(tick));
          subscription.release(tick);
        });
    return latenciesUs;
  }

  @Override
  public void start() {
    hub.start();
    scheduleOutput(timing.getTickAt(environment.clock().getUnixUs()));
  }

  @Override
  public void handleMessage(String sender, Message message) {
    hub.handleMessage(sender, (StreamMessage) message);
  }

  @Override
  public boolean finishTurn() {
    return hub.flush();
  }

  @Override
  public long getFirstTick() {
    return 0;
  }

  @Override
  public long getEndTick() {
    return endTick;
  }

  @Override
  public boolean readFrame(long tick, Frame target) {
    Value output = new Value();
    output.wrap(ValueKind.PRESENT, new byte[] {(byte) tick}, 0, 1);
    builder.startFrame(tick, tick + 1, 1, 1);
    builder.addValue(output, 0, 0);
    builder.exposeAs(target);
    return tick < endTick;
  }

  private void scheduleOutput(long tick) {
    long dueUs =
        timing.getStartUs(tick + 1) + environment.random().nextLong(minDelayUs, maxDelayUs + 1);
    environment
        .scheduler()
        .schedule(
            1000 * Math.max(0, dueUs - environment.clock().getUnixUs()),
            () -> {
              endTick = tick + 1;
              publication.sendFrames();
              scheduleOutput(tick + 1);
            });
  }
}
