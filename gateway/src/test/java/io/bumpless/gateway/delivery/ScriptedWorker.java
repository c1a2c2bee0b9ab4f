package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamListener;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Publishes command streams whose payloads name their stream and tick. */
final class ScriptedWorker implements Role, StreamListener {
  static final int FAILING_STREAM_ID = 3;

  /** Only the worker {@link #STALLED_WORKER} publishes it. */
  static final int STALLED_STREAM_ID = 4;

  static final String STALLED_WORKER = "stalled-worker";
  private static final int STREAM_COUNT = 5;

  private final Environment environment;
  private final ScriptedSealer sealer;
  private final StreamHub hub;
  private final List<FrameLog> logs = new ArrayList<>();
  private final List<Publication> publications = new ArrayList<>();
  int replayCount;

  /** Added to each command of stream 0. */
  int paddingBytes;

  /** Starts at the newest sealed tick, and computes earlier ones only on demand. */
  ScriptedWorker(Environment environment, ScriptedSealer sealer) {
    this.environment = environment;
    this.sealer = sealer;
    this.hub = new StreamHub(environment, this);
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      logs.add(new FrameLog());
      logs.getLast().restartAt(sealer.endTick);
      publications.add(hub.publish(new int[] {streamId}, logs.getLast()));
    }
  }

  static List<StreamRoute> createRoutes(String worker) {
    return List.of(
        StreamRoute.createUnvoted(
            List.of(worker), IntStream.range(0, STALLED_STREAM_ID).boxed().toList()),
        StreamRoute.createUnvoted(List.of(STALLED_WORKER), List.of(STALLED_STREAM_ID)));
  }

  static byte[] createCommand(int streamId, long tick) {
    return (streamId + "@" + tick).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void start() {
    hub.start();
    environment.scheduler().scheduleRepeating(5_000_000, this::publishFrames);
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
  public void handleReplay(int[] streamIds, long tick) {
    replayCount++;
    Arrays.stream(streamIds).forEach(streamId -> logs.get(streamId).restartAt(tick));
  }

  @Override
  public void handleOutvoted(String subscriber, StreamMessage.Outvoted verdict) {
    throw new AssertionError("the only publisher was outvoted: " + verdict);
  }

  void discardOutputs() {
    logs.forEach(log -> log.restartAt(log.getEndTick()));
  }

  private void publishFrames() {
    FrameBuilder builder = new FrameBuilder();
    Value command = new Value();
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      for (long tick = logs.get(streamId).getEndTick(); tick < sealer.endTick; tick++) {
        byte[] payload = createCommand(streamId, tick);
        payload = Arrays.copyOf(payload, payload.length + (streamId == 0 ? paddingBytes : 0));
        command.wrap(ValueKind.PRESENT, payload, 0, payload.length);
        if (streamId == FAILING_STREAM_ID) {
          command.setMarker(ValueKind.FAILED);
        }
        builder.startFrame(
            tick, tick + 1, requireNonNull(sealer.findRevision(tick)).epoch().number(), 1);
        builder.addValue(command, 0, streamId);
        logs.get(streamId).appendFrame(builder.getFrame());
        publications.get(streamId).sendFrames();
      }
    }
  }
}
