package io.bumpless.benchmarks.comparison;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Network;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.history.CycleRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The commands that a system delivered, by tick and substation. Any thread may use it. */
public final class CycleLog {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);

  /** A delivered command. {@code latencyUs} counts from the start of its tick. */
  record Delivery(long latencyUs, long crc) {}

  private record TickLog(AtomicReferenceArray<Delivery> deliveries, CountDownLatch completion) {}

  private final Network network;
  private final Map<String, Integer> substationIndexes = new HashMap<>();
  private final NavigableMap<Long, TickLog> ticks = new ConcurrentSkipListMap<>();

  CycleLog(Network network) {
    this.network = network;
    network
        .substations()
        .forEach(spec -> substationIndexes.put(spec.name(), substationIndexes.size()));
  }

  /** Records that {@code command} arrives now. */
  public void recordCommand(String substation, long tick, byte[] command) {
    long latencyUs = WallClock.getUnixUs() - network.timing().getStartUs(tick);
    recordDelivery(substation, tick, new Delivery(latencyUs, CycleRow.computeCrc(command)));
  }

  void recordDelivery(String substation, long tick, Delivery delivery) {
    TickLog log = getTickLog(tick);
    if (!log.deliveries.compareAndSet(getIndex(substation), null, delivery)) {
      throw new IllegalStateException(
          "substation=%s received a second command for tick=%d".formatted(substation, tick));
    }
    log.completion.countDown();
  }

  @Nullable Delivery findDelivery(String substation, long tick) {
    return getTickLog(tick).deliveries.get(getIndex(substation));
  }

  /** Blocks until every substation has its command of {@code tick}. */
  void awaitTick(long tick) throws InterruptedException {
    CountDownLatch completion = getTickLog(tick).completion;
    if (!completion.await(COMMAND_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          "tick=%d lacks %d commands after %s"
              .formatted(tick, completion.getCount(), COMMAND_TIMEOUT));
    }
  }

  Network getNetwork() {
    return network;
  }

  private int getIndex(String substation) {
    return requireNonNull(substationIndexes.get(substation), substation);
  }

  private TickLog getTickLog(long tick) {
    int count = substationIndexes.size();
    return ticks.computeIfAbsent(
        tick, _ -> new TickLog(new AtomicReferenceArray<>(count), new CountDownLatch(count)));
  }
}
