package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, back to the cut, the outputs that a replay may be unable to compute again. A resolution
 * that fails their component logs them, so that its consumers lose no delivered tick. The newest
 * are in memory. Older ones are in the {@link OutputSpill}, and are logged as references. The
 * {@link OutputJournal} restores both after a restart.
 *
 * <p>A recording outlasts a replay from the cut for as long as that has the same inputs. A replay
 * that then computes another output must stop, because gateways may have delivered the first.
 */
public final class OutputRecorder {
  private static final int MAX_TOTAL_BYTES = 32 << 20;
  private static final int MAX_STREAM_BYTES = 4 << 20;

  private final StreamHub hub;
  private final Environment environment;
  private final OutputSpill spill;
  private final Recording.Services services;
  private final OutputJournal journal;
  private final OutputJournal.Entry entry = new OutputJournal.Entry();
  private final Map<Integer, Recording> recordingsByStream = new HashMap<>();

  /** The outputs of a recomputation. The recorded ones stay the evidence until it has agreed. */
  private final Map<Integer, Recording> recomputationsByStream = new HashMap<>();

  /** The writers of the fragments that read each stream. */
  private final Map<Integer, List<Writer>> inputWritersByStream = new HashMap<>();

  private final Map<String, Boolean> isWorkerByNode = new HashMap<>();
  private final Frame view = new Frame();

  OutputRecorder(StreamHub hub, Environment environment) {
    this.hub = hub;
    this.environment = environment;
    spill = new OutputSpill(environment);
    services =
        new Recording.Services(
            spill,
            new OutputBuffer(OutputBuffer.MAX_CHUNK_COUNT),
            new FrameBuilder(),
            this::getMaxFrameBytes);
    journal = new OutputJournal(environment);
  }

  /** Restores the recordings of earlier processes. Blocks on storage. */
  public void loadRecordings() throws IOException {
    spill.deleteFiles();
    spill.writesInline = true;
    journal.loadEntries(this::loadEntry);
    spill.writesInline = false;
    // An interrupted recomputation starts again.
    new TreeMap<>(recomputationsByStream).values().forEach(Recording::close);
    recomputationsByStream.clear();
    recordingsByStream.values().forEach(recording -> recording.isCollected = true);
  }

  /** Starts to write the outputs since the last call to the journal. */
  public void flush() {
    journal.flush();
  }

  /** Frees the journal's files that no replay from {@code tick} on needs. */
  public void discardJournalBefore(long tick) {
    journal.discardBefore(tick);
  }

  /** Lets a replay contradict the recording of a replica that was found wrong. */
  public void markSuspect(int streamId) {
    Optional.ofNullable(recordingsByStream.get(streamId))
        .ifPresent(recording -> recording.isSuspect = true);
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
    return openWriter(streamId, hub.getRoute(streamId).generation(), isRecomputing);
  }

  /** Returns a writer for a fragment at {@code nextTick}, which must close it. */
  public Writer openInputWriter(int streamId, boolean isRecomputing, long nextTick) {
    Writer writer = openWriter(streamId, isRecomputing);
    writer.nextTick = nextTick;
    inputWritersByStream.computeIfAbsent(streamId, _ -> new ArrayList<>()).add(writer);
    return writer;
  }

  private Writer openWriter(int streamId, long generation, boolean isRecomputing) {
    Recording recording =
        recordingsByStream.computeIfAbsent(streamId, _ -> new Recording(services, generation));
    if (isRecomputing) {
      return new Writer(
          streamId,
          recomputationsByStream.computeIfAbsent(
              streamId, _ -> new Recording(services, generation)),
          generation,
          recording);
    }
    Recording recomputed = recomputationsByStream.remove(streamId);
    if (recomputed != null && recomputed.generation == generation && !recomputed.isEmpty()) {
      recomputed.takeCollectedOutputs(recording);
      recordingsByStream.put(streamId, recomputed);
      recording = recomputed;
    } else if (recomputed != null) {
      recomputed.close();
    }
    return new Writer(streamId, recording, generation, null);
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

  /** Returns the stream's runs of consecutive outputs, oldest first. */
  public List<RecordedOutputs> copyOutputs(int streamId, long maxPayloadBytes) {
    Recording recording = recordingsByStream.get(streamId);
    return recording == null
        ? List.of()
        : recording.copyOutputs(streamId, environment.nodeName(), maxPayloadBytes);
  }

  public ReplicaReport.Reproduction getReproduction(int streamId) {
    Recording recorded = recordingsByStream.get(streamId);
    Recording recomputed = recomputationsByStream.get(streamId);
    return recorded == null || recorded.isEmpty() || recomputed == null
        ? ReplicaReport.Reproduction.NONE
        : new ReplicaReport.Reproduction(
            recorded.getEndTick(),
            new TreeMap<>(recomputed.uncomparedEndTicks),
            recomputed.unreproducedTick,
            recomputed.unreproducedHash);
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

  private void loadEntry(OutputJournal.Entry loaded) {
    Recording recording =
        openWriter(loaded.streamId, loaded.generation, loaded.isRecomputed).recording;
    if (loaded.isFirst
        || (loaded.tick < recording.getEndTick() && loaded.tick < recording.getFirstTick())
        || (loaded.tick > recording.getEndTick() && loaded.generation != recording.generation)) {
      recording.isCollected = !loaded.isRecomputed && loaded.generation != recording.generation;
      recording.restartAt(loaded.generation, loaded.tick);
    } else if (loaded.tick > recording.getEndTick()) {
      recording.continueAt(loaded.tick);
    } else if (loaded.tick < recording.getEndTick()) {
      recording.discardFrom(loaded.tick);
    }
    recording.generation = loaded.generation;
    recording.appendOutput(loaded);
  }

  private int getMaxFrameBytes() {
    int recordingCount = recordingsByStream.size() + recomputationsByStream.size();
    return Math.min(MAX_STREAM_BYTES, MAX_TOTAL_BYTES / (recordingCount + 1));
  }

  /** Records one stream. Within a generation, the first output of each tick counts. */
  public final class Writer {
    private final int streamId;
    private final Recording recording;
    private final long generation;

    /** What a recomputation is compared with; null outside one. */
    private final @Nullable Recording original;

    /** For inputs, the next tick of the fragment that reads them. */
    private long nextTick;

    private Writer(
        int streamId, Recording recording, long generation, @Nullable Recording original) {
      this.streamId = streamId;
      this.original = original;
      this.recording = recording;
      this.generation = generation;
    }

    /**
     * Returns false if the step of {@code replica} contradicts the recording, so that its output
     * must not be published. Call it for all steps of a frame before any is recorded.
     */
    public boolean verifyStep(Frame frame, int slot, int inputChecksum, Replica replica) {
      Recording.Comparison comparison =
          original == null && generation >= recording.generation
              ? compareStep(recording, frame, slot, inputChecksum, replica)
              : null;
      if (comparison != null) {
        if (generation > recording.generation) {
          // The resolution may have changed inputs that the replay cannot compare.
          recording.discardFromGap(frame.getTick());
        }
        recording.generation = generation;
        recording.isCollected = false;
      }
      if (comparison == Recording.Comparison.SUPERSEDED) {
        recording.discardFrom(frame.getTick());
      }
      return comparison != Recording.Comparison.CONTRADICTED;
    }

    /** Records this worker's own step. A replay after a gap is no evidence of the first run. */
    public void recordStep(
        Frame frame, int slot, int inputChecksum, boolean isLive, Replica replica) {
      if ((isLive || original != null || frame.getTick() <= recording.getEndTick())
          && seekTo(frame.getTick())
          && frame.getEndTick() > recording.getEndTick()) {
        appendSlot(frame, slot, inputChecksum, replica.getPlan().cutTick());
        if (original != null
            && compareStep(original, frame, slot, inputChecksum, replica)
                == Recording.Comparison.CONTRADICTED) {
          recording.unreproducedHash = original.hashOutput(frame.getTick());
          recording.unreproducedTick = frame.getTick();
        }
      }
    }

    /**
     * Records what {@code subscription} has accepted from {@code firstTick} on. Of several
     * fragments that read the stream, the recording follows the one that is furthest behind.
     */
    public void recordInputs(Subscription subscription, int slot, long firstTick, long cutTick) {
      nextTick = firstTick;
      if (subscription.getEndTick() <= firstTick
          || (firstTick > recording.getEndTick() && hasLaggingWriter())) {
        return;
      }
      if (generation == recording.generation
          && firstTick > cutTick
          && firstTick < recording.startTick) {
        recording.continueAt(firstTick);
      }
      if (seekTo(firstTick)) {
        while (subscription.readFrame(recording.getEndTick(), view)) {
          appendSlot(view, slot, (int) view.getHistoryHash(slot), cutTick);
        }
      }
    }

    /** Ends a writer of inputs. */
    public void close() {
      inputWritersByStream.computeIfPresent(
          streamId, (_, writers) -> writers.remove(this) && writers.isEmpty() ? null : writers);
    }

    private boolean hasLaggingWriter() {
      return inputWritersByStream.getOrDefault(streamId, List.of()).stream()
          .anyMatch(
              writer ->
                  writer.generation == generation && writer.nextTick <= recording.getEndTick());
    }

    /**
     * Returns null unless {@code recorded} has this step, and the replay has reproduced all that it
     * has since the cut. A gap does not end the comparison, because the outputs after it follow
     * from a state that a quorum had computed from the same cut. Nor does a state that the replay
     * copies, unless a resolution has intervened.
     */
    private Recording.@Nullable Comparison compareStep(
        Recording recorded, Frame frame, int slot, int inputChecksum, Replica replica) {
      long tick = frame.getTick();
      if (tick >= recorded.getEndTick()
          || (tick != recorded.verifiedEndTick
              && tick != replica.getReplayTick()
              && (original != null || generation != recorded.generation))
          || recorded.isSuspect
          || replica.getPlan().hasResolvedTicks()) {
        recorded.verifiedEndTick = Recording.NO_TICK;
        return null;
      }
      if (!recorded.hasOutput(tick)) {
        recorded.verifiedEndTick = frame.getEndTick();
        if (original != null) {
          recording.addUncomparedTicks(tick, frame.getEndTick());
        }
        return null;
      }
      frame.readValue(slot, entry.value);
      Recording.Comparison comparison =
          recorded.compareOutput(
              tick,
              new RecordedOutputs.Output(
                  frame.getEndTick(), entry.value.kind(), entry.value.copyPayload()),
              inputChecksum);
      recorded.verifiedEndTick =
          comparison == Recording.Comparison.REPRODUCED ? frame.getEndTick() : Recording.NO_TICK;
      return comparison;
    }

    /** Skips a gap, or starts anew after a resolution. Returns false if this writer is outdated. */
    private boolean seekTo(long tick) {
      if (generation < recording.generation) {
        return false;
      }
      if (generation > recording.generation) {
        recording.restartAt(generation, tick);
      } else if (tick > recording.getEndTick()) {
        recording.continueAt(tick);
      }
      return true;
    }

    private void appendSlot(Frame frame, int slot, int checksum, long cutTick) {
      recording.discardBefore(cutTick + 1);
      frame.readValue(slot, entry.value);
      entry.streamId = streamId;
      entry.generation = generation;
      entry.tick = recording.getEndTick();
      entry.endTick = frame.getEndTick();
      entry.checksum = checksum;
      entry.isRecomputed = original != null;
      entry.isFirst = recording.isEmpty();
      journal.appendEntry(entry);
      recording.appendOutput(entry);
    }
  }
}
