package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ValueKind;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StreamBufferTest {

  @Test
  void reusesAnEmptySlabThatWasNotCollected() {
    SlotPool pool = new SlotPool();
    SlotPool.Column released = pool.allocateColumn(128);
    pool.releaseColumn(released);

    assertThat(pool.allocateColumn(64).slab()).isNotSameAs(released.slab());
    assertThat(pool.allocateColumn(128)).isEqualTo(released);
    assertThat(pool.allocateColumn(128)).isNotEqualTo(released);
  }

  @Test
  void agreesWithMapAfterRandomAppendsAndDiscards() {
    Random random = new Random(1);
    StreamBuffer buffer = new StreamBuffer(new SlotPool(), 2);
    NavigableMap<Long, byte[]> expected = new TreeMap<>();
    Entry entry = new Entry();
    buffer.reset(1_000);
    for (int step = 0; step < 2_000; step++) {
      long tick = buffer.getEndTick() - random.nextInt(20);
      switch (random.nextInt(step < 500 ? 1 : 4)) {
        case 1 -> {
          buffer.discardBefore(tick);
          buffer.trimCapacity();
          expected.headMap(tick).clear();
        }
        case 2 -> {
          buffer.discardFrom(tick + 16);
          expected.tailMap(tick + 16).clear();
        }
        default -> {
          byte[] payload = new byte[random.nextInt(1 << random.nextInt(12))];
          random.nextBytes(payload);
          entry.setHeader(buffer.getEndTick(), 1, 2, payload.length);
          entry.value().wrap(ValueKind.PRESENT, payload, 0, payload.length);
          buffer.append(entry);
          expected.put(entry.tick(), payload);
        }
      }
      assertThat(buffer.getEndTick() - buffer.getFirstTick()).isEqualTo(expected.size());
      assertThat(buffer.read(buffer.getEndTick(), entry)).isFalse();
      assertThat(expected.entrySet())
          .allMatch(
              each ->
                  buffer.read(each.getKey(), entry)
                      && entry.provenance() == each.getValue().length
                      && Arrays.equals(entry.value().copyPayload(), each.getValue()));
    }
  }

  @Test
  void buffersOfOneSlabKeepTheirOwnEntriesWhileOthersGrowAndClose() {
    SlotPool pool = new SlotPool();
    StreamBuffer[] buffers = new StreamBuffer[70];
    Arrays.setAll(buffers, _ -> new StreamBuffer(pool, 4));
    Random random = new Random(2);
    Entry entry = new Entry();
    for (int step = 0; step < 5_000; step++) {
      int index = random.nextInt(buffers.length);
      if (random.nextInt(12) == 0) {
        buffers[index].close();
        buffers[index] = new StreamBuffer(pool, 4);
      }
      entry.setHeader(buffers[index].getEndTick(), 1, 2, index);
      entry.value().wrap(ValueKind.PRESENT, new byte[] {(byte) index, (byte) entry.tick()}, 0, 2);
      buffers[index].append(entry);

      for (int tick = 0; buffers[index].read(tick, entry); tick++) {
        assertThat(entry.provenance()).isEqualTo(index);
        assertThat(entry.value().copyPayload()).containsExactly(index, tick);
      }
    }
  }
}
