package io.bumpless.bridge.control;

import static io.bumpless.bridge.TestSupport.TIMING;
import static io.bumpless.bridge.TestSupport.encodeWords;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two bridges and one breaker in virtual time, with random delays and faults around a trip. */
class RedundancyTest {
  private static final int SEED_COUNT = 3000;
  private static final int PERIOD_MS = 50;
  private static final int START_MS = 1_000_000;
  private static final int TRIP_MS = START_MS + 2000;

  /** What goes wrong with a bridge, from a random time around the trip. */
  enum Fault {
    NONE,
    KILL,
    PAUSE,
    CUT_FROM_GATEWAYS,
    /** Its inputs are sealed, but it learns nothing. */
    RESULTS_LOST,
    CUT_FROM_STATION;

    boolean isPermanent() {
      return this == KILL || this == RESULTS_LOST;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void breakerIsTrippedExactlyOnceWhateverHappensToOneBridge(boolean needsSelect) {
    StationSpec spec = createSpec(needsSelect);
    int[] writeCountsByBridge = new int[2];
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Fault fault = Fault.values()[seed % Fault.values().length];
      World world = new World(spec, seed, fault, Fault.NONE);

      assertThat(world.runScenario()).as("seed=%d fault=%s", seed, fault).hasSize(1);
      writeCountsByBridge[world.writers.getFirst()]++;
    }
    assertThat(Arrays.stream(writeCountsByBridge).min().orElseThrow())
        .isGreaterThan(SEED_COUNT / 10);
  }

  @Test
  void breakerIsTrippedAtMostOnceWhateverHappensToBothBridges() {
    StationSpec spec = createSpec(true);
    int faultCount = Fault.values().length;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Fault first = Fault.values()[seed % faultCount];
      Fault second = Fault.values()[seed / faultCount % faultCount];

      assertThat(new World(spec, seed, first, second).runScenario())
          .as("seed=%d faults=%s, %s", seed, first, second)
          .hasSizeBetween(first.isPermanent() && second.isPermanent() ? 0 : 1, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 12, 18})
  void breakerIsTrippedWhileTheGatewaysRefuseHalfOfTheInputs(int gapTicks) {
    checkTripWithRefusals(gapTicks);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 370: a standby takes a gap of over a second for a failure, and competes",
      withExceptions = AssertionError.class)
  void breakerIsTrippedWhileTheGatewaysRefuseInputsForOverASecondAtATime() {
    checkTripWithRefusals(30);
  }

  private static void checkTripWithRefusals(int gapTicks) {
    StationSpec spec = createSpec(true);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      World world = new World(spec, seed, Fault.NONE, Fault.NONE);
      world.isRefused = tick -> tick / gapTicks % 2 == 0;

      assertThat(world.runScenario()).as("seed=%d", seed).hasSize(1);
    }
  }

  private static StationSpec createSpec(boolean needsSelect) {
    return TestSupport.readStation(
        """
        protocol: iec104
        host: north.example
        address: 1
        measurements: [{name: breaker, address: 1, type: double_point}]
        commands:
          - {name: trip, when: 2, address: 5, type: double_point, write: 0, feedback: breaker, expect: 0, select: %s}
        """
            .formatted(needsSelect));
  }

  private static final class World {
    final List<Integer> writers = new ArrayList<>();
    LongPredicate isRefused = _ -> false;
    private final SplittableRandom random;
    private final NavigableMap<Long, List<Runnable>> eventsByMs = new TreeMap<>();
    private final List<Replica> replicas = new ArrayList<>();
    private long nowMs;
    private double breaker = 1;

    World(StationSpec spec, long seed, Fault... faults) {
      random = new SplittableRandom(seed);
      for (Fault fault : faults) {
        replicas.add(new Replica(spec, replicas.size(), fault));
      }
    }

    /** Returns the index of the bridge of each write that has reached the breaker. */
    List<Integer> runScenario() {
      nowMs = START_MS;
      for (long startMs = START_MS; startMs < TRIP_MS + 12_000; startMs += PERIOD_MS) {
        long tick = startMs / PERIOD_MS;
        schedule(startMs - nowMs, () -> runTick(tick));
      }
      while (!eventsByMs.isEmpty()) {
        var events = eventsByMs.pollFirstEntry();
        nowMs = events.getKey();
        events.getValue().forEach(Runnable::run);
      }
      return writers;
    }

    private void schedule(long delayMs, Runnable event) {
      eventsByMs.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>()).add(event);
    }

    /** Seals any one of the inputs that arrive in time. One result in fifty is late. */
    private void runTick(long tick) {
      List<Replica> senders =
          replicas.stream()
              .filter(replica -> replica.startTick() && random.nextInt(50) > 0)
              .toList();
      Replica owner =
          senders.isEmpty() || isRefused.test(tick)
              ? null
              : senders.get(random.nextInt(senders.size()));
      for (Replica replica : replicas) {
        SealedInput input =
            owner == null
                ? SealedInput.NONE
                : owner.equals(replica) ? SealedInput.OWN : SealedInput.OTHER;
        schedule(
            random.nextInt(10, random.nextInt(50) > 0 ? 60 : 300),
            () -> replica.receiveResult(tick, input));
      }
    }

    private final class Replica {
      private final Station station;
      private final int index;
      private final Fault fault;
      private final long faultStartMs = TRIP_MS + random.nextLong(-400, 300);
      private final long faultEndMs = faultStartMs + random.nextInt(20, 4000);
      private long lastCommandTick;
      private long ownDeadlineMs;
      private boolean isAwaitingResponse;
      private int connectionCount;

      Replica(StationSpec spec, int index, Fault fault) {
        this.station = new Station(spec, TIMING, index, random.split());
        this.index = index;
        this.fault = fault;
      }

      /** Returns true if the bridge sends an input. */
      boolean startTick() {
        if (hasFault(Fault.KILL) || hasFault(Fault.PAUSE)) {
          return false;
        }
        if (!hasFault(Fault.CUT_FROM_STATION)) {
          station.setValue(0, breaker);
          station.setOnline();
        } else if (station.isOnline() && nowMs > faultStartMs + 1000) {
          closeConnection();
        }
        station.checkTimeouts(1000 * nowMs);
        sendRequest();
        return station.takeInput(nowMs / PERIOD_MS, 1000 * nowMs).isPresent()
            && !hasFault(Fault.CUT_FROM_GATEWAYS);
      }

      /** Like the client, it withholds a command that is late or out of order. */
      void receiveResult(long tick, SealedInput input) {
        if (hasFault(Fault.CUT_FROM_GATEWAYS) || hasFault(Fault.RESULTS_LOST)) {
          return;
        }
        long deadlineMs = tick * PERIOD_MS + TIMING.deadlineUs() / 1000;
        boolean isOnTime = nowMs <= deadlineMs;
        // A pause can begin after the client has checked the deadline.
        runWhenAwake(
            () -> {
              station.handleSeal(tick, input, TIMING.deadlineUs());
              if (isOnTime && tick > lastCommandTick) {
                lastCommandTick = tick;
                ownDeadlineMs = input == SealedInput.OWN ? deadlineMs : ownDeadlineMs;
                station.handleCommand(
                    tick, encodeWords(tick * PERIOD_MS < TRIP_MS ? 0 : 2), 1000 * nowMs);
                sendRequest();
              }
            });
      }

      private void sendRequest() {
        DeviceRequest request =
            isAwaitingResponse ? null : station.takeRequest(1000 * nowMs).orElse(null);
        if (request == null) {
          return;
        }
        boolean isWrite = request.phase() == DeviceRequest.Phase.EXECUTE;
        assertThat(isWrite && nowMs > ownDeadlineMs).as("a write is late").isFalse();
        isAwaitingResponse = true;
        int connection = connectionCount;
        schedule(random.nextInt(1, 80), () -> deliverRequest(isWrite, connection));
      }

      /** A request that a killed bridge has sent may or may not have left its machine. */
      private void deliverRequest(boolean isWrite, int connection) {
        boolean isLost =
            hasFault(Fault.CUT_FROM_STATION) || (hasFault(Fault.KILL) && random.nextBoolean());
        if (isWrite && !isLost) {
          writers.add(index);
          schedule(random.nextInt(30, 800), () -> breaker = 0);
        }
        schedule(random.nextInt(1, 80), () -> deliverResponse(isLost, connection));
      }

      private void deliverResponse(boolean isRequestLost, int connection) {
        boolean isLost = isRequestLost || hasFault(Fault.CUT_FROM_STATION);
        Runnable completion = isLost ? this::closeConnection : this::handleResponse;
        schedule(
            isLost ? 900 : 0,
            () ->
                runWhenAwake(
                    () -> {
                      if (connection == connectionCount) {
                        completion.run();
                      }
                    }));
      }

      private void handleResponse() {
        isAwaitingResponse = false;
        station.handleResponse(null, 1000 * nowMs);
        sendRequest();
      }

      private void closeConnection() {
        connectionCount++;
        isAwaitingResponse = false;
        station.setOffline("timeout", 1000 * nowMs);
      }

      private void runWhenAwake(Runnable task) {
        if (hasFault(Fault.PAUSE)) {
          schedule(faultEndMs - nowMs, task);
        } else if (!hasFault(Fault.KILL)) {
          task.run();
        }
      }

      private boolean hasFault(Fault kind) {
        return fault == kind && nowMs >= faultStartMs && (kind.isPermanent() || nowMs < faultEndMs);
      }
    }
  }
}
