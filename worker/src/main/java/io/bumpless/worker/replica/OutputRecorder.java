package io.bumpless.worker.replica;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Value;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps, back to the cut, the outputs that a replay may be unable to compute again. A resolution
 * that fails their component logs them, so that its consumers lose no delivered tick.
 */
public final class OutputRecorder {
  private static final int MAX_TOTAL_BYTES = 32 << 20;
  private static final int MAX_STREAM_BYTES = 4 << 20;

  private final StreamHub hub;
  private final Transport transport;
  private final Map<Integer, Recording> recordingsByStream = new HashMap<>();
  private final Map<String, Boolean> isWorkerByNode = new HashMap<>();
  private final FrameBuilder builder = new FrameBuilder();
  private final Frame view = new Frame();

  OutputRecorder(StreamHub hub, Transport transport) {
    this.hub = hub;
    this.transport = transport;
  }

  /** Returns true if {@code streamId} is a component without a replica on {@code worker}. */
  public boolean isRemoteComponent(int streamId, String worker) {
    List<String> publishers = hub.getRoute(streamId).publishers();
    return !publishers.isEmpty()
        && !publishers.contains(worker)
        && isWorkerByNode.computeIfAbsent(
            publishers.getFirst(), node -> transport.getNodeNames(NodeRole.WORKER).contains(node));
  }

  /** Returns a writer for the stream's present generation. */
  public Writer openWriter(int streamId) {
    long generation = hub.getRoute(streamId).generation();
    return new Writer(
        recordingsByStream.computeIfAbsent(streamId, _ -> new Recording(generation)), generation);
  }

  /** Frees the recordings of the streams that the assignment no longer names. */
  public void discardUnassignedStreams() {
    recordingsByStream.keySet().removeIf(streamId -> hub.getRoute(streamId).publishers().isEmpty());
  }

  public Optional<RecordedOutputs> copyOutputs(int streamId) {
    Recording recording = recordingsByStream.get(streamId);
    if (recording == null || recording.frames.getFrameCount() == 0) {
      return Optional.empty();
    }
    FrameLog frames = recording.frames;
    List<RecordedOutputs.Output> outputs = new ArrayList<>();
    Value value = new Value();
    for (long tick = frames.getFirstTick();
        frames.readFrame(tick, view);
        tick = view.getEndTick()) {
      view.readValue(0, value);
      outputs.add(new RecordedOutputs.Output(view.getEndTick(), value.kind(), value.copyPayload()));
    }
    return Optional.of(new RecordedOutputs(streamId, frames.getFirstTick(), outputs));
  }

  private static final class Recording {
    final FrameLog frames = new FrameLog();
    long generation;

    Recording(long generation) {
      this.generation = generation;
    }
  }

  /** Records one stream. Within a generation, the first output of each tick counts. */
  public final class Writer {
    private final Recording recording;
    private final FrameLog frames;
    private final long generation;

    private Writer(Recording recording, long generation) {
      this.recording = recording;
      this.frames = recording.frames;
      this.generation = generation;
    }

    /** Records this worker's own step. A replay after a restart is no evidence of the first run. */
    public void recordStep(Frame frame, int slot, boolean isLive, long cutTick) {
      if ((isLive || frame.getTick() <= frames.getEndTick())
          && seekTo(frame.getTick())
          && frame.getEndTick() > frames.getEndTick()) {
        appendSlot(frame, slot, cutTick);
      }
    }

    /** Records what {@code subscription} has accepted from {@code firstTick} on. */
    public void recordInputs(Subscription subscription, int slot, long firstTick, long cutTick) {
      if (subscription.getEndTick() > firstTick && seekTo(firstTick)) {
        while (subscription.readFrame(frames.getEndTick(), view)) {
          appendSlot(view, slot, cutTick);
        }
      }
    }

    /** Starts anew after a gap or a resolution. Returns false if this writer is outdated. */
    private boolean seekTo(long tick) {
      if (generation < recording.generation) {
        return false;
      }
      if (generation > recording.generation || tick > frames.getEndTick()) {
        recording.generation = generation;
        frames.restartAt(tick);
      }
      return true;
    }

    private void appendSlot(Frame frame, int slot, long cutTick) {
      frames.discardBefore(cutTick + 1);
      int maxBytes = Math.min(MAX_STREAM_BYTES, MAX_TOTAL_BYTES / (recordingsByStream.size() + 1));
      while (frames.getSizeBytes() > maxBytes) {
        frames.discardOldestFrame();
      }
      builder.startFrame(frame.getTick(), frame.getEndTick(), frame.getEpoch(), 1);
      builder.copySlot(frame, slot);
      frames.appendFrame(builder.getFrame());
    }
  }
}
