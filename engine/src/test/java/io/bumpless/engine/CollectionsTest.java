package io.bumpless.engine;

import static io.bumpless.engine.TestComponents.createInstance;
import static io.bumpless.engine.TestComponents.createState;
import static io.bumpless.engine.TestComponents.createValue;
import static io.bumpless.engine.TestComponents.runStep;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.LongMap;
import io.bumpless.sdk.RingBuffer;
import io.bumpless.sdk.Setup;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Compares the SDK's collections, on real tables, with those of the JDK. */
class CollectionsTest {
  private final Random random = new Random(1);

  @Test
  void longMapBehavesLikeHashMap() {
    Map<Long, Long> expected = new HashMap<>();
    runSteps(
        setup -> {
          LongMap map = new LongMap(setup, "map", 16, 300);
          return step -> {
            long key = (random.nextLong(300) - 150) << 20;
            if (random.nextInt(4) <= step.getTick() / 500 % 4) {
              assertThat(map.remove(key)).isEqualTo(expected.remove(key) != null);
            } else {
              long index = map.findOrInsert(key);
              map.getValues().setLong(index, 8, map.getValues().getLong(index, 8) + step.getTick());
              expected.merge(key, step.getTick(), Long::sum);
            }
            Map<Long, Long> actual = new HashMap<>();
            for (long index = 0; index < map.getSize(); index++) {
              actual.put(
                  map.getKey(index), map.getValues().getLong(map.findIndex(map.getKey(index)), 8));
            }
            assertThat(actual).isEqualTo(expected);
          };
        });
  }

  @Test
  void ringBufferKeepsTheNewestRecords() {
    Deque<Long> expected = new ArrayDeque<>();
    runSteps(
        setup -> {
          RingBuffer ring = new RingBuffer(setup, "ring", 8, 7);
          return step -> {
            if (random.nextInt(30) == 0) {
              ring.clear();
              expected.clear();
            }
            long index = ring.append();
            assertThat(ring.getRecords().getLong(index, 0)).isZero();
            ring.getRecords().setLong(index, 0, step.getTick());
            expected.addFirst(step.getTick());
            if (expected.size() > 7) {
              expected.removeLast();
            }
            assertThat(
                    LongStream.range(0, ring.getSize())
                        .map(age -> ring.getRecords().getLong(ring.getIndex(age), 0)))
                .containsExactlyElementsOf(expected);
          };
        });
  }

  @Test
  void smallerRingBufferStartsEmptyAndReportsTheDeletedTables() {
    Instance running = createRingInstance(7);
    Instance successor = createRingInstance(3);

    assertThat(successor.findDroppedTables(running.getProfile().stateFormat()))
        .containsOnlyKeys("ring", "ring.count.7");
    try (State state = createState(running)) {
      runStep(running, state, 0, createValue());
      try (Migration migration = successor.startMigration(state);
          State migrated = migration.runToCompletion()) {
        runStep(successor, migrated, 1, createValue());
      }
    }
    assertThat(successor.getLastFailure()).isNull();
  }

  /** Each step fails unless the buffer is empty, and then appends a record. */
  private static Instance createRingInstance(long capacity) {
    return createInstance(
        setup -> {
          RingBuffer ring = new RingBuffer(setup, "ring", 8, capacity);
          return _ -> {
            assertThat(ring.getSize()).isZero();
            ring.append();
          };
        });
  }

  private static void runSteps(Function<Setup, Component> factory) {
    Instance instance = createInstance(factory);
    try (State state = createState(instance)) {
      for (int tick = 0; tick < 4000; tick++) {
        runStep(instance, state, tick, createValue());
        assertThat(instance.getLastFailure()).isNull();
      }
    }
  }
}
