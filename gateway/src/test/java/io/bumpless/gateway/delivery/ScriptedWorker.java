package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.stream.Entry;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamBuffer;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamListener;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Publishes command streams whose payloads name their stream and tick. */
final class ScriptedWorker implements Role, StreamListener {
  static final int FAILING_STREAM_ID = 3;
  private static final int STREAM_COUNT = 4;

  private final Environment environment;
  private final ScriptedSealer sealer;
  private final StreamHub hub;
  private final List<StreamBuffer> buffers = new ArrayList<>();
  private final List<Publication> publications = new ArrayList<>();
  int replayCount;

  /** Starts at the newest sealed tick, and computes earlier ones only on demand. */
  ScriptedWorker(Environment environment, ScriptedSealer sealer) {
    this.environment = environment;
    this.sealer = sealer;
    this.hub = new StreamHub(environment, this);
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      buffers.add(hub.createBuffer(16));
      buffers.getLast().reset(sealer.endTick);
      publications.add(hub.publish(streamId, buffers.getLast()));
    }
  }

  static StreamRoute createRoute(String worker) {
    return new StreamRoute(List.of(worker), false, IntStream.range(0, STREAM_COUNT).toArray());
  }

  static byte[] createCommand(int streamId, long tick) {
    return (streamId + "@" + tick).getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void start() {
    hub.start();
    environment.scheduler().scheduleRepeating(5_000_000, this::publishEntries);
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
  public long getFirstReplayableTick(int streamId, long firstTick) {
    return 0;
  }

  @Override
  public void handleReplay(int streamId, long tick) {
    replayCount++;
    buffers.get(streamId).reset(tick);
  }

  void discardOutputs() {
    buffers.forEach(buffer -> buffer.reset(buffer.getEndTick()));
  }

  private void publishEntries() {
    Entry entry = new Entry();
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      for (long tick = buffers.get(streamId).getEndTick(); tick < sealer.endTick; tick++) {
        Epoch epoch = requireNonNull(sealer.findRevision(tick)).epoch();
        byte[] payload = createCommand(streamId, tick);
        entry.setHeader(tick, epoch.number(), epoch.activationTick(), streamId);
        entry.value().wrap(ValueKind.PRESENT, payload, 0, payload.length);
        if (streamId == FAILING_STREAM_ID) {
          entry.value().setMarker(ValueKind.FAILED);
        }
        buffers.get(streamId).append(entry);
        publications.get(streamId).publish(entry);
      }
    }
  }
}
