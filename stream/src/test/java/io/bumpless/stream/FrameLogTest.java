package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameLogTest {
  private record Expected(long tick, long endTick, byte[] payload) {}

  @Test
  void matchesAListUnderRandomAppendsAndDiscards() {
    Random random = new Random(1);
    FrameLog log = new FrameLog();
    List<Expected> expected = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      // Phases of growth and shrinkage make the log reuse, add and drop chunks.
      if (random.nextInt(2_000) == 0) {
        log.restartAt(random.nextLong(log.getEndTick() + 100));
        expected.clear();
      } else if (expected.isEmpty() || random.nextInt(10) < (step / 1_000 % 2 == 0 ? 7 : 3)) {
        expected.add(appendRandomFrame(log, random));
      } else {
        log.discardBefore(expected.removeFirst().endTick());
        log.trimCapacity();
      }
      assertThat(log.getFrameCount()).isEqualTo(expected.size());
      if (!expected.isEmpty()) {
        checkFrame(log, expected.get(random.nextInt(expected.size())), random);
      }
    }
  }

  @Test
  void allocatesLittleMoreThanItRetainsAndReusesThat() {
    Random random = new Random(1);
    FrameLog log = new FrameLog();
    while (log.getSizeBytes() < 4 << 20) {
      appendRandomFrame(log, random);
      assertThat(log.countCapacityBytes()).isLessThan(log.getSizeBytes() * 11L / 10 + (128 << 10));
    }
    long capacityBytes = log.countCapacityBytes();

    log.discardBefore(log.getEndTick());
    while (log.getSizeBytes() < 3 << 20) {
      appendRandomFrame(log, random);
    }
    assertThat(log.countCapacityBytes()).isLessThanOrEqualTo(capacityBytes);

    log.discardBefore(log.getEndTick());
    log.trimCapacity();
    assertThat(log.countCapacityBytes()).isZero();
  }

  private static Expected appendRandomFrame(FrameLog log, Random random) {
    long tick = log.getEndTick();
    Expected frame =
        new Expected(
            tick,
            tick + (random.nextInt(8) == 0 ? random.nextInt(2, 500) : 1),
            new byte[random.nextInt(2_000)]);
    random.nextBytes(frame.payload());
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, frame.payload(), 0, frame.payload().length);
    FrameBuilder builder = new FrameBuilder();
    builder.startFrame(tick, frame.endTick(), 1, 1);
    builder.addValue(value, 0, 0);
    log.appendFrame(builder.getFrame());
    return frame;
  }

  private static void checkFrame(FrameLog log, Expected expected, Random random) {
    Frame frame = new Frame();
    Value value = new Value();
    assertThat(log.readFrame(random.nextLong(expected.tick(), expected.endTick()), frame)).isTrue();
    frame.readValue(0, value);
    assertThat(frame.getEndTick()).isEqualTo(expected.endTick());
    assertThat(value.copyPayload()).isEqualTo(expected.payload());
  }
}
