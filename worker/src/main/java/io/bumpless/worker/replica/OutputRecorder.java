package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, back to the cut, the outputs that a replay may be unable to compute again. A resolution
 * that fails their component logs them, so that its consumers lose no delivered tick. The newest
 * are in memory. Older ones are in the {@link OutputSpill}, and are logged as references.
 */
public final class OutputRecorder {
  private static final int MAX_TOTAL_BYTES = 32 << 20;
  private static final int MAX_STREAM_BYTES = 4 << 20;

  private final StreamHub hub;
  private final Environment environment;
  private final OutputSpill spill;
  private final Map<Integer, Recording> recordingsByStream = new HashMap<>();

  /** The outputs of a recomputation. The recorded ones stay the evidence until it has agreed. */
  private final Map<Integer, Recording> recomputationsByStream = new HashMap<>();

  private final Map<String, Boolean> isWorkerByNode = new HashMap<>();
  private final FrameBuilder builder = new FrameBuilder();
  private final Frame view = new Frame();

  OutputRecorder(StreamHub hub, Environment environment) {
    this.hub = hub;
    this.environment = environment;
    spill = new OutputSpill(environment);
  }

  /** Deletes what an earlier process has left on disk. Blocks on storage. */
  public void deleteSpilledOutputs() throws IOException {
    spill.deleteFiles();
  }

  /** Returns true if {@code streamId} is a component without a replica on {@code worker}. */
  public boolean isRemoteComponent(int streamId, String worker) {
    List<String> publishers = hub.getRoute(streamId).publishers();
    return !publishers.isEmpty()
        && !publishers.contains(worker)
        && isWorkerByNode.computeIfAbsent(
            publishers.getFirst(),
            node -> environment.transport().getNodeNames(NodeRole.WORKER).contains(node));
  }

  /**
   * Returns a writer for the stream's present generation. If that generation has outlasted its
   * recomputation, the states derive from the recomputed outputs, which replace the recorded ones.
   */
  public Writer openWriter(int streamId, boolean isRecomputing) {
    long generation = hub.getRoute(streamId).generation();
    Recording recording =
        recordingsByStream.computeIfAbsent(streamId, _ -> new Recording(spill, generation));
    if (isRecomputing) {
      return new Writer(
          recomputationsByStream.computeIfAbsent(streamId, _ -> new Recording(spill, generation)),
          generation,
          recording);
    }
    Recording recomputed = recomputationsByStream.remove(streamId);
    if (recomputed != null
        && recomputed.generation == generation
        && recomputed.frames.getFrameCount() > 0) {
      recomputed.takeCollectedOutputs(recording);
      recordingsByStream.put(streamId, recomputed);
      recording = recomputed;
    } else if (recomputed != null) {
      recomputed.close();
    }
    return new Writer(recording, generation, null);
  }

  /** Frees the recordings of the streams that the assignment no longer names. */
  public void discardUnassignedStreams() {
    for (int streamId : new TreeSet<>(recordingsByStream.keySet())) {
      if (hub.getRoute(streamId).publishers().isEmpty()) {
        requireNonNull(recordingsByStream.remove(streamId)).close();
        Optional.ofNullable(recomputationsByStream.remove(streamId)).ifPresent(Recording::close);
      }
    }
  }

  public Optional<RecordedOutputs> copyOutputs(int streamId, long maxPayloadBytes) {
    return Optional.ofNullable(recordingsByStream.get(streamId))
        .flatMap(
            recording -> recording.copyOutputs(streamId, environment.nodeName(), maxPayloadBytes));
  }

  /** Returns a hash of the last recorded output that a recomputation has not reproduced, or 0. */
  public int getUnreproducedHash(int streamId) {
    Recording recomputed = recomputationsByStream.get(streamId);
    return recomputed == null ? 0 : recomputed.unreproducedHash;
  }

  public void handleFetch(String worker, WorkerPeerMessage.FetchOutput request) {
    Consumer<byte[]> onPayload =
        payload ->
            environment
                .transport()
                .send(
                    worker,
                    Transport.TrafficClass.BULK,
                    new WorkerPeerMessage.FetchedOutput(
                        request.streamId(), request.tick(), payload));
    Recording recording = recordingsByStream.get(request.streamId());
    if (recording == null) {
      onPayload.accept(new byte[0]);
    } else {
      recording.readPayload(request.tick(), request.reference(), onPayload);
    }
  }

  /** Records one stream. Within a generation, the first output of each tick counts. */
  public final class Writer {
    private final Recording recording;
    private final FrameLog frames;
    private final long generation;

    /** What a recomputation is compared with; null outside one. */
    private final @Nullable Recording original;

    private Writer(Recording recording, long generation, @Nullable Recording original) {
      this.original = original;
      this.recording = recording;
      this.frames = recording.frames;
      this.generation = generation;
    }

    /** Records this worker's own step. A replay after a restart is no evidence of the first run. */
    public void recordStep(Frame frame, int slot, boolean isLive, long cutTick) {
      if ((isLive || original != null || frame.getTick() <= frames.getEndTick())
          && seekTo(frame.getTick())
          && frame.getEndTick() > frames.getEndTick()) {
        appendSlot(frame, slot, cutTick);
        if (original != null) {
          recording.compareOutput(frame.getTick(), original);
        }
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
        recording.restartAt(generation, tick);
      }
      return true;
    }

    private void appendSlot(Frame frame, int slot, long cutTick) {
      recording.discardBefore(cutTick + 1);
      int recordingCount = recordingsByStream.size() + recomputationsByStream.size();
      int maxBytes = Math.min(MAX_STREAM_BYTES, MAX_TOTAL_BYTES / (recordingCount + 1));
      while (frames.getSizeBytes() > maxBytes) {
        recording.spillOldestFrame();
      }
      builder.startFrame(frame.getTick(), frame.getEndTick(), frame.getEpoch(), 1);
      builder.copySlot(frame, slot);
      frames.appendFrame(builder.getFrame());
    }
  }
}
