package io.bumpless.worker.replica;

import io.bumpless.model.Value;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The recorded outputs of one stream: the spilled ones, and then those in memory. */
final class Recording {
  final FrameLog frames = new FrameLog();
  long generation;

  /** In a recomputation, covers the last recorded output that it has not reproduced, or is 0. */
  int unreproducedHash;

  private final OutputSpill spill;

  /** By first tick. They end at the first tick of {@link #frames}. */
  private final NavigableMap<Long, OutputSpill.Entry> spilled = new TreeMap<>();

  /** By first tick, the outputs from before a restart that a resolution may reference. */
  private final NavigableMap<Long, OutputSpill.Entry> collected = new TreeMap<>();

  /** The last result of {@link #copyOutputs} since the restart. Each status repeats it. */
  private @Nullable RecordedOutputs report;

  Recording(OutputSpill spill, long generation) {
    this.spill = spill;
    this.generation = generation;
  }

  /**
   * Returns the outputs for a resolution, with references for all but the newest {@code
   * maxPayloadBytes}. Their payloads are kept until the cut passes them.
   */
  Optional<RecordedOutputs> copyOutputs(int streamId, String worker, long maxPayloadBytes) {
    if (frames.getFrameCount() == 0) {
      return Optional.empty();
    }
    if (report == null || report.getEndTick() != frames.getEndTick()) {
      List<Output> outputs = new ArrayList<>();
      spilled.values().forEach(entry -> outputs.add(entry.output()));
      for (long tick = frames.getFirstTick();
          tick < frames.getEndTick();
          tick = outputs.getLast().endTick()) {
        outputs.add(copyOutput(tick));
      }
      long firstTick = spilled.isEmpty() ? frames.getFirstTick() : spilled.firstKey();
      report =
          new RecordedOutputs(streamId, firstTick, outputs, List.of(worker))
              .limitPayloads(maxPayloadBytes);
    }
    return Optional.of(report);
  }

  /** Passes the payload that {@code reference} stands for, or an empty one. */
  void readPayload(long tick, Output reference, Consumer<byte[]> onPayload) {
    for (NavigableMap<Long, OutputSpill.Entry> entries : List.of(collected, spilled)) {
      Map.Entry<Long, OutputSpill.Entry> entry = entries.floorEntry(tick);
      if (entry != null && entry.getValue().output().hasSameValue(reference)) {
        spill.readPayload(entry.getValue(), onPayload);
        return;
      }
    }
    boolean isInMemory = tick >= frames.getFirstTick() && tick < frames.getEndTick();
    onPayload.accept(isInMemory ? copyOutput(tick).payload() : new byte[0]);
  }

  /** Compares the output of {@code tick} with that of {@code original}, if both have one. */
  void compareOutput(long tick, Recording original) {
    Output expected = original.findOutput(tick);
    Output actual = findOutput(tick);
    if (expected != null && actual != null && !expected.hasSameValue(actual)) {
      unreproducedHash =
          Objects.hash(
                  tick,
                  expected.kind().ordinal(),
                  Arrays.hashCode(expected.toReference().payload()))
              | 1;
    }
  }

  void spillOldestFrame() {
    spilled.put(frames.getFirstTick(), spill.addOutput(copyOutput(frames.getFirstTick())));
    frames.discardOldestFrame();
    if (spill.hasTooManyEntries()) {
      spill.releaseEntry(spilled.pollFirstEntry().getValue());
    }
  }

  /** Discards the outputs that end at or before {@code tick}. */
  void discardBefore(long tick) {
    frames.discardBefore(tick);
    releaseEntries(spilled, tick);
    releaseEntries(collected, tick);
  }

  void restartAt(long newGeneration, long tick) {
    if (report != null) {
      for (; frames.getFrameCount() > 0; frames.discardOldestFrame()) {
        spilled.put(frames.getFirstTick(), spill.keepInMemory(copyOutput(frames.getFirstTick())));
      }
      spilled.forEach(
          (firstTick, entry) ->
              Optional.ofNullable(collected.putIfAbsent(firstTick, entry))
                  .ifPresent(_ -> spill.releaseEntry(entry)));
      spilled.clear();
    }
    releaseEntries(spilled, Long.MAX_VALUE);
    report = null;
    unreproducedHash = 0;
    generation = newGeneration;
    frames.restartAt(tick);
  }

  /** Closes {@code predecessor}, and keeps its outputs that a resolution may reference. */
  void takeCollectedOutputs(Recording predecessor) {
    predecessor.restartAt(predecessor.generation, 0);
    collected.putAll(predecessor.collected);
    predecessor.collected.clear();
    predecessor.close();
  }

  /** Frees all outputs, and makes every writer outdated. */
  void close() {
    discardBefore(Long.MAX_VALUE);
    generation = Long.MAX_VALUE;
  }

  private void releaseEntries(NavigableMap<Long, OutputSpill.Entry> entries, long endTick) {
    while (!entries.isEmpty() && entries.firstEntry().getValue().output().endTick() <= endTick) {
      spill.releaseEntry(entries.pollFirstEntry().getValue());
    }
  }

  private @Nullable Output findOutput(long tick) {
    if (tick >= frames.getFirstTick()) {
      return tick < frames.getEndTick() ? copyOutput(tick) : null;
    }
    Map.Entry<Long, OutputSpill.Entry> entry = spilled.floorEntry(tick);
    return entry == null ? null : entry.getValue().output();
  }

  private Output copyOutput(long tick) {
    Frame frame = new Frame();
    Value value = new Value();
    frames.readFrame(tick, frame);
    frame.readValue(0, value);
    return new Output(frame.getEndTick(), value.kind(), value.copyPayload());
  }
}
