package io.bumpless.worker;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.ArtifactMessage;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.assignment.WorkerAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.stream.ActivationFrames;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.Publication;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plays the manager and the gateway for workers: it assigns, publishes inputs and records outputs.
 */
final class ScriptedEdge implements Role {
  static final String NAME = "edge";
  static final int INPUT = 1;
  static final int UPSTREAM = 2;
  static final int DOWNSTREAM = 3;
  static final int GROUP = 4;
  static final long FIRST_TICK = 1_001;
  static final int SNAPSHOT_INTERVAL_TICKS = 40;

  record Output(long epoch, long provenance, String payloadHex) {}

  final Map<String, byte[]> jarsBySha256 = new HashMap<>();
  final Map<String, WorkerReport.Status> statuses = new TreeMap<>();

  private final Map<Integer, List<Output>> outputsByStreamId = new TreeMap<>();
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();
  private final Environment environment;
  private final StreamHub hub;
  private final FrameLog inputs = new FrameLog();
  private final FrameLog epochs = new FrameLog();
  private final List<Publication> publications;
  private long version;

  ScriptedEdge(Environment environment) {
    this.environment = environment;
    hub = new StreamHub(environment, null);
    inputs.restartAt(FIRST_TICK);
    epochs.restartAt(FIRST_TICK);
    publications =
        List.of(hub.publish(new int[] {INPUT}, inputs), hub.publish(new int[] {GROUP}, epochs));
  }

  static byte[] createInput(long tick) {
    return ByteBuffer.allocate(Long.BYTES).putLong(tick).array();
  }

  /** Returns the outputs so far of a component, one for each tick from the first. */
  List<Output> getOutputs(int streamId) {
    return outputsByStreamId.computeIfAbsent(streamId, _ -> new ArrayList<>());
  }

  void sendAssignment(String worker, WorkerAssignment assignment) {
    hub.setRoutes(new RouteIndex(assignment.routes()));
    subscriptions.forEach(
        (streamId, subscription) ->
            subscription.setRoute(hub.getRoute(streamId), StreamRoute.NO_PIPELINE));
    sendMessage(
        worker,
        AssignmentMessage.Update.createComplete(
            ++version, WorkerAssembler.splitAssignment(assignment)));
  }

  void sendMessage(String worker, Message message) {
    environment.transport().send(worker, message);
  }

  void discardInputsBefore(long tick) {
    inputs.discardBefore(tick);
  }

  void publishInput(long tick, Epoch epoch) {
    Value input = new Value();
    input.wrap(ValueKind.PRESENT, createInput(tick), 0, Long.BYTES);
    FrameBuilder builder = new FrameBuilder();
    builder.startFrame(tick, tick + 1, epoch.number(), 1);
    builder.addValue(input, 0, 0);
    inputs.appendFrame(builder.getFrame());
    Frame epochFrame = new Frame();
    ActivationFrames.writeEpochs(tick, List.of(epoch), epochFrame);
    epochs.appendFrame(epochFrame);
    publications.forEach(Publication::sendFrames);
  }

  @Override
  public void start() {
    hub.start();
    for (int streamId : List.of(UPSTREAM, DOWNSTREAM)) {
      subscriptions.put(
          streamId,
          hub.subscribe(
              streamId,
              new Subscription.Start(FIRST_TICK, 0, false),
              () -> recordOutputs(streamId)));
    }
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case StreamMessage streamMessage -> hub.handleMessage(sender, streamMessage);
      case WorkerReport.Status status -> statuses.put(sender, status);
      case ArtifactMessage.Locate(String sha256) ->
          sendMessage(
              sender,
              new ArtifactMessage.Location(
                  sha256, requireNonNull(jarsBySha256.get(sha256)).length));
      case ArtifactMessage.ReadBlocks(String sha256, _, _) ->
          sendMessage(
              sender,
              new ArtifactMessage.Chunk(sha256, 0, requireNonNull(jarsBySha256.get(sha256))));
      default -> {}
    }
  }

  @Override
  public boolean finishTurn() {
    return hub.flush();
  }

  private void recordOutputs(int streamId) {
    List<Output> outputs = getOutputs(streamId);
    Frame frame = new Frame();
    Value value = new Value();
    while (requireNonNull(subscriptions.get(streamId))
        .readFrame(FIRST_TICK + outputs.size(), frame)) {
      frame.readValue(0, value);
      outputs.add(
          new Output(
              frame.getEpoch(),
              frame.getProvenance(0),
              HexFormat.of().formatHex(value.copyPayload())));
    }
  }
}
