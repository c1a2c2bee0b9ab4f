package io.bumpless.worker.replica;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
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
import java.util.function.IntSupplier;

/**
 * The recorded outputs of one stream: the spilled ones, those in its own frames, and then those in
 * the {@link OutputBuffer}, which every read first moves to the frames. In place of its checksum,
 * the frame of a worker's own step has that of the step's inputs. The spilled outputs have a gap
 * wherever the replica has copied a newer state.
 */
final class Recording {
  static final long NO_TICK = -1;

  private record Spilled(OutputSpill.Entry entry, int checksum) {}

  /** How a replayed step relates to the recorded one. */
  enum Comparison {
    REPRODUCED,

    /** A resolution has changed an input or repaired the step, so no later output is comparable. */
    SUPERSEDED,

    /** The inputs are equal, and the output is not. */
    CONTRADICTED
  }

  /** What the recordings of a worker share. {@code maxFrameBytes} is the memory of each. */
  record Services(
      OutputSpill spill, OutputBuffer buffer, FrameBuilder builder, IntSupplier maxFrameBytes) {}

  long generation;

  /** The first tick since the last restart or gap, which may have been discarded since. */
  long startTick;

  /** The next tick of a replay from the cut that has reproduced every output so far. */
  long verifiedEndTick = NO_TICK;

  /** In a recomputation, covers the first recorded output that it has contradicted, or is 0. */
  int unreproducedHash;

  /** The tick of that output, or 0. */
  long unreproducedTick;

  /** In a recomputation, by first tick, the ends of the ranges that the recorded outputs lack. */
  final NavigableMap<Long, Long> uncomparedEndTicks = new TreeMap<>();

  /** True if the replica was found wrong, so that a correct replay may contradict it. */
  boolean isSuspect;

  /** True if a resolution may reference the outputs, so that they must outlast a restart. */
  boolean isCollected;

  private long endTick;

  /** The argument of the last {@link #discardBefore}, which applies to the buffered outputs too. */
  private long discardTick;

  /** The outputs in the buffer after the first position and up to the second are this one's. */
  private long movedPosition = OutputBuffer.NO_POSITION;

  private long newestPosition = OutputBuffer.NO_POSITION;
  private final Services services;
  private final OutputSpill spill;
  private final FrameLog frames = new FrameLog();

  /** By first tick. They end by the first tick of {@link #frames}. */
  private final NavigableMap<Long, Spilled> spilled = new TreeMap<>();

  /** By first tick, the outputs from before a restart that a resolution may reference. */
  private final NavigableMap<Long, Spilled> collected = new TreeMap<>();

  /** The last result of {@link #copyOutputs} since the restart. Each status repeats it. */
  private List<RecordedOutputs> report = List.of();

  Recording(Services services, long generation) {
    this.services = services;
    this.spill = services.spill();
    this.generation = generation;
  }

  long getEndTick() {
    return endTick;
  }

  long getFirstTick() {
    moveBufferedOutputs();
    return spilled.isEmpty() ? frames.getFirstTick() : spilled.firstKey();
  }

  boolean isEmpty() {
    return hasBufferedOutputs() ? endTick <= discardTick : getFirstTick() == endTick;
  }

  boolean hasOutput(long tick) {
    if (tick >= endTick) {
      return false;
    }
    moveBufferedOutputs();
    if (tick >= frames.getFirstTick()) {
      return true;
    }
    Map.Entry<Long, Spilled> floor = spilled.floorEntry(tick);
    return floor != null && tick < floor.getValue().entry().output().endTick();
  }

  /**
   * Returns the runs of consecutive outputs for a resolution, with references for all but the
   * newest {@code maxPayloadBytes}. Their payloads are kept until the cut passes them.
   */
  List<RecordedOutputs> copyOutputs(int streamId, String worker, long maxPayloadBytes) {
    if (isEmpty()) {
      return List.of();
    }
    moveBufferedOutputs();
    isCollected = true;
    if (report.isEmpty() || report.getLast().getEndTick() != frames.getEndTick()) {
      NavigableMap<Long, List<Output>> runs = new TreeMap<>();
      spilled.forEach((tick, each) -> addToRuns(runs, tick, each.entry().output()));
      for (long tick = frames.getFirstTick(); tick < frames.getEndTick(); ) {
        Output output = copyOutput(tick);
        addToRuns(runs, tick, output);
        tick = output.endTick();
      }
      report =
          runs.entrySet().stream()
              .map(
                  run ->
                      new RecordedOutputs(streamId, run.getKey(), run.getValue(), List.of(worker))
                          .limitPayloads(run.getKey().equals(runs.lastKey()) ? maxPayloadBytes : 0))
              .toList();
    }
    return report;
  }

  private static void addToRuns(NavigableMap<Long, List<Output>> runs, long tick, Output output) {
    if (runs.isEmpty() || runs.lastEntry().getValue().getLast().endTick() != tick) {
      runs.put(tick, new ArrayList<>());
    }
    runs.lastEntry().getValue().add(output);
  }

  /** Passes the payload that {@code reference} stands for, or an empty one. */
  void readPayload(long tick, Output reference, Consumer<byte[]> onPayload) {
    moveBufferedOutputs();
    for (NavigableMap<Long, Spilled> entries : List.of(collected, spilled)) {
      Map.Entry<Long, Spilled> floor = entries.floorEntry(tick);
      if (floor != null && floor.getValue().entry().output().hasSameValue(reference)) {
        spill.readPayload(floor.getValue().entry(), onPayload);
        return;
      }
    }
    boolean isInMemory = tick >= frames.getFirstTick() && tick < frames.getEndTick();
    onPayload.accept(isInMemory ? copyOutput(tick).payload() : new byte[0]);
  }

  /** Compares {@code output}, which starts at a recorded {@code tick}, with the recorded ones. */
  Comparison compareOutput(long tick, Output output, int inputChecksum) {
    for (long next = tick; next < output.endTick() && hasOutput(next); ) {
      Output recorded = findOutput(next);
      if (findChecksum(next) != inputChecksum) {
        return Comparison.SUPERSEDED;
      }
      if (!recorded.hasSameValue(output)) {
        return recorded.kind() == ValueKind.FAILED
            ? Comparison.SUPERSEDED
            : Comparison.CONTRADICTED;
      }
      next = recorded.endTick();
    }
    return Comparison.REPRODUCED;
  }

  void addUncomparedTicks(long firstTick, long rangeEndTick) {
    Map.Entry<Long, Long> last = uncomparedEndTicks.lastEntry();
    boolean isAdjacent = last != null && last.getValue() == firstTick;
    uncomparedEndTicks.put(isAdjacent ? uncomparedEndTicks.lastKey() : firstTick, rangeEndTick);
  }

  /** Returns a nonzero hash that is equal on two workers if their frames of {@code tick} were. */
  int hashOutput(long tick) {
    Output output = findOutput(tick).toReference();
    return Objects.hash(
            tick, findChecksum(tick), output.kind().ordinal(), Arrays.hashCode(output.payload()))
        | 1;
  }

  /** Appends {@code output}, which must start at the end tick. */
  void appendOutput(OutputJournal.Entry output) {
    if (output.value.length() <= OutputBuffer.MAX_PAYLOAD_BYTES && output.endTick > discardTick) {
      services.buffer().reserveOutput(output.value.length());
      newestPosition =
          services
              .buffer()
              .appendOutput(
                  this, hasBufferedOutputs() ? newestPosition : OutputBuffer.NO_POSITION, output);
    } else {
      moveBufferedOutputs();
      storeOutput(output.tick, output.endTick, output.value, output.checksum);
    }
    endTick = output.endTick;
  }

  boolean needsBufferedOutput(long position, long outputEndTick) {
    return position > movedPosition && outputEndTick > discardTick;
  }

  /** Appends to the frames. Only discarded outputs may lie between them and {@code tick}. */
  void storeOutput(long tick, long outputEndTick, Value value, int checksum) {
    if (tick > frames.getEndTick()) {
      frames.restartAt(tick);
    }
    int maxBytes = services.maxFrameBytes().getAsInt();
    while (frames.getSizeBytes() > maxBytes) {
      spillOldestFrame();
    }
    FrameBuilder builder = services.builder();
    builder.startFrame(tick, outputEndTick, 0, 1);
    builder.addValue(value, checksum, 0);
    frames.appendFrame(builder.getFrame());
  }

  private boolean hasBufferedOutputs() {
    return newestPosition > movedPosition;
  }

  private void moveBufferedOutputs() {
    if (hasBufferedOutputs()) {
      services.buffer().moveOutputs(newestPosition);
      movedPosition = newestPosition;
      if (frames.getEndTick() < endTick) {
        frames.restartAt(endTick);
      }
    }
  }

  private void spillOldestFrame() {
    long tick = frames.getFirstTick();
    spilled.put(tick, new Spilled(spill.addOutput(copyOutput(tick)), findChecksum(tick)));
    frames.discardOldestFrame();
    if (spill.hasTooManyEntries()) {
      spill.releaseEntry(spilled.pollFirstEntry().getValue().entry());
    }
  }

  /** Discards the outputs from {@code tick} on, which must precede the end. */
  void discardFrom(long tick) {
    moveBufferedOutputs();
    while (!spilled.isEmpty() && spilled.lastKey() >= tick) {
      spill.releaseEntry(spilled.pollLastEntry().getValue().entry());
    }
    Map.Entry<Long, Spilled> last = spilled.lastEntry();
    if (last != null && tick < last.getValue().entry().output().endTick()) {
      spilled.put(
          last.getKey(),
          new Spilled(last.getValue().entry().withEndTick(tick), last.getValue().checksum()));
    }
    frames.discardFrom(tick);
    endTick = tick;
    startTick = Math.min(startTick, tick);
    report = List.of();
  }

  /** Discards the outputs beyond the first gap after {@code tick}. */
  void discardFromGap(long tick) {
    moveBufferedOutputs();
    while (tick < frames.getFirstTick() && hasOutput(tick)) {
      tick = findOutput(tick).endTick();
    }
    if (tick < frames.getFirstTick()) {
      keepCollectedOutputs(tick);
      discardFrom(tick);
    }
  }

  /** Discards the outputs that end at or before {@code tick}. */
  void discardBefore(long tick) {
    if (tick < discardTick) {
      // The buffered outputs that were discarded must stay so.
      moveBufferedOutputs();
    }
    if (tick != discardTick || !hasBufferedOutputs()) {
      discardTick = tick;
      frames.discardBefore(tick);
      releaseEntries(spilled, tick);
      releaseEntries(collected, tick);
    }
  }

  /** Continues at {@code tick}, and keeps the earlier outputs unless they may be wrong. */
  void continueAt(long tick) {
    if (isSuspect || tick <= getFirstTick()) {
      restartAt(generation, tick);
      return;
    }
    keepCollectedOutputs(tick);
    if (tick < frames.getEndTick()) {
      discardFrom(tick);
    }
    while (frames.getFrameCount() > 0) {
      spillOldestFrame();
    }
    verifiedEndTick = NO_TICK;
    startTick = tick;
    endTick = tick;
    frames.restartAt(tick);
  }

  /** Moves the outputs from {@code firstTick} on that a resolution may reference. */
  private void keepCollectedOutputs(long firstTick) {
    if (!isCollected) {
      return;
    }
    moveBufferedOutputs();
    NavigableMap<Long, Spilled> tail = spilled.tailMap(firstTick, true);
    for (long tick = Math.max(firstTick, frames.getFirstTick()); tick < frames.getEndTick(); ) {
      Output output = copyOutput(tick);
      tail.put(tick, new Spilled(spill.keepInMemory(output), 0));
      tick = output.endTick();
    }
    tail.forEach(
        (tick, entry) ->
            Optional.ofNullable(collected.putIfAbsent(tick, entry))
                .ifPresent(_ -> spill.releaseEntry(entry.entry())));
    tail.clear();
  }

  void restartAt(long newGeneration, long tick) {
    keepCollectedOutputs(0);
    movedPosition = newestPosition;
    releaseEntries(spilled, Long.MAX_VALUE);
    report = List.of();
    isCollected = false;
    isSuspect = false;
    verifiedEndTick = NO_TICK;
    unreproducedHash = 0;
    unreproducedTick = 0;
    uncomparedEndTicks.clear();
    generation = newGeneration;
    startTick = tick;
    endTick = tick;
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
    // The buffer refers to this recording until it reuses its chunks.
    frames.trimCapacity();
    report = List.of();
    generation = Long.MAX_VALUE;
  }

  private void releaseEntries(NavigableMap<Long, Spilled> entries, long endTick) {
    while (!entries.isEmpty()
        && entries.firstEntry().getValue().entry().output().endTick() <= endTick) {
      spill.releaseEntry(entries.pollFirstEntry().getValue().entry());
    }
  }

  private Output findOutput(long tick) {
    moveBufferedOutputs();
    return tick >= frames.getFirstTick()
        ? copyOutput(tick)
        : spilled.floorEntry(tick).getValue().entry().output();
  }

  private int findChecksum(long tick) {
    Frame frame = new Frame();
    return frames.readFrame(tick, frame)
        ? (int) frame.getHistoryHash(0)
        : spilled.floorEntry(tick).getValue().checksum();
  }

  private Output copyOutput(long tick) {
    Frame frame = new Frame();
    Value value = new Value();
    frames.readFrame(tick, frame);
    frame.readValue(0, value);
    return new Output(frame.getEndTick(), value.kind(), value.copyPayload());
  }
}
