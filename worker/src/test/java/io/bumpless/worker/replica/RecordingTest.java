package io.bumpless.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.stream.FrameBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** Compares recordings that share an {@link OutputBuffer} with one map of outputs each. */
class RecordingTest {
  private static final int MAX_FRAME_BYTES = 20_000;

  @Property(tries = 40, seed = "252", shrinking = ShrinkingMode.OFF)
  void keepsEveryOutputSinceTheCutWhereverItIsHeld(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int chunkCount) {
    Random random = new Random(seed);
    Recording.Services services =
        new Recording.Services(
            new OutputSpill(IdleNode.startWorker(new Simulation(seed))),
            new OutputBuffer(chunkCount),
            new FrameBuilder(),
            () -> MAX_FRAME_BYTES);
    List<Model> models = Stream.generate(() -> new Model(services)).limit(4).toList();
    int operationInterval = 1 << random.nextInt(3, 11);
    for (int step = 0; step < 8_000; step++) {
      Model model = models.get(random.nextInt(models.size()));
      if (random.nextInt(operationInterval) == 0) {
        model.runOperation(random);
      }
      model.appendOutput(random, random.nextInt(4 * operationInterval) == 0);
    }
    models.forEach(Model::assertOutputs);
  }

  private static final class Model {
    private record Expected(Output output, int checksum) {}

    private final Recording recording;
    private final NavigableMap<Long, Expected> expectedByTick = new TreeMap<>();
    private long endTick;
    private long discardTick;

    Model(Recording.Services services) {
      recording = new Recording(services, 0);
    }

    void appendOutput(Random random, boolean isLarge) {
      recording.discardBefore(discardTick);
      while (!expectedByTick.isEmpty()
          && expectedByTick.firstEntry().getValue().output().endTick() <= discardTick) {
        expectedByTick.pollFirstEntry();
      }
      assertThat(recording.isEmpty()).isEqualTo(expectedByTick.isEmpty());
      boolean isRange = random.nextInt(20) == 0;
      byte[] payload =
          new byte
              [isRange ? 0 : random.nextInt(150) + (isLarge ? OutputBuffer.MAX_PAYLOAD_BYTES : 0)];
      random.nextBytes(payload);
      OutputJournal.Entry entry = new OutputJournal.Entry();
      entry.tick = endTick;
      entry.endTick = endTick + (isRange ? random.nextInt(1, 5) : 1);
      entry.checksum = random.nextInt();
      entry.value.wrap(isRange ? ValueKind.ABSENT : ValueKind.PRESENT, payload, 0, payload.length);
      recording.appendOutput(entry);
      expectedByTick.put(
          endTick,
          new Expected(new Output(entry.endTick, entry.value.kind(), payload), entry.checksum));
      endTick = entry.endTick;
    }

    void runOperation(Random random) {
      switch (random.nextInt(7)) {
        case 0 -> assertOutputs();
        case 1 -> {
          endTick = Math.max(0, endTick + random.nextInt(-50, 50));
          recording.restartAt(0, endTick);
          expectedByTick.clear();
        }
        case 2 -> {
          endTick += random.nextInt(1, 50);
          recording.continueAt(endTick);
        }
        case 3 -> {
          Long tick = expectedByTick.floorKey(endTick - random.nextInt(1, 50));
          if (tick != null) {
            recording.discardFrom(tick);
            expectedByTick.tailMap(tick, true).clear();
            endTick = tick;
          }
        }
        default -> discardTick = Math.max(0, endTick + random.nextInt(-600, 20));
      }
    }

    void assertOutputs() {
      List<Long> ticks = new ArrayList<>();
      for (RecordedOutputs run : recording.copyOutputs(0, "worker", Long.MAX_VALUE)) {
        long tick = run.firstTick();
        for (Output output : run.outputs()) {
          ticks.add(tick);
          tick = output.endTick();
        }
      }
      assertThat(ticks).isEqualTo(List.copyOf(expectedByTick.keySet()));
      expectedByTick.forEach(
          (tick, expected) ->
              assertThat(recording.compareOutput(tick, expected.output(), expected.checksum()))
                  .isEqualTo(Recording.Comparison.REPRODUCED));
    }
  }
}
