package io.bumpless.gateway.sealing;

import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.SimulatedNetwork.Conditions;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One faulty gateway, at any moment of a change, refuses no input and costs little virtual time.
 */
class SingleFaultTest {
  private static final int SEED_COUNT = 6;

  /** The fsyncs and hops of three rounds, and the wait for a missing estimate. */
  private static final long MAX_SEALING_US = 8_000;

  enum Fault {
    KILL,
    WIPE,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    SLOW_LINK,
    SLOW_DISK,
    FAST_CLOCK,
    SLOW_CLOCK
  }

  @ParameterizedTest
  @EnumSource
  void completeTicksAreSealedAtOnce(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed, fault, InputFeed.ALL_PRESENT_MASK, MAX_SEALING_US);
    }
  }

  @ParameterizedTest
  @EnumSource
  void silentSubstationAddsOnlyTheInputWait(Fault fault) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(
          seed,
          fault,
          InputFeed.ALL_PRESENT_MASK - 1,
          ScriptedManager.TIMING.inputWaitUs() + MAX_SEALING_US);
    }
  }

  @Test
  void linkThatWorksInOneDirectionDelaysNoTick() {
    SealingCluster cluster = new SealingCluster(0, 3, 3);
    int sentMask = InputFeed.ALL_PRESENT_MASK - 1;
    cluster.feed.setSentMask(sentMask);
    long firstTick = cluster.getTick() + 2;
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, _) -> !sender.equals("gateway-1") || !receiver.equals("gateway-2"));

    cluster.runForMs(500);

    cluster.assertReleasedSince(
        firstTick, sentMask, ScriptedManager.TIMING.inputWaitUs() + MAX_SEALING_US);
  }

  static void runSeed(long seed, Fault fault, int sentMask, long maxLatencyUs) {
    SealingCluster cluster = new SealingCluster(seed, seed % 3 == 0 ? 9 : 3, 3);
    SplittableRandom random = cluster.simulation.splitRandom();
    cluster.feed.setSentMask(sentMask);
    long firstTick = cluster.getTick() + 1;
    for (int round = 0; round < 4; round++) {
      cluster.manager.commitEpoch();
      // The fault starts within 3 ms of the moment at which a tick becomes proposable.
      long startUs =
          ScriptedManager.TIMING.getStartUs(cluster.getTick() + random.nextInt(1, 7))
              + (sentMask == InputFeed.ALL_PRESENT_MASK ? 0 : ScriptedManager.TIMING.inputWaitUs())
              + random.nextInt(-1000, 3000);
      cluster.simulation.runFor(
          Duration.ofNanos(1000 * (startUs - cluster.simulation.getUnixUs())));
      SimulatedNode gateway = cluster.gateways.get(random.nextInt(cluster.gateways.size()));
      Runnable undo = injectFault(fault, gateway, cluster.simulation.getNetwork(), random);
      cluster.runForMs(random.nextInt(1500));
      undo.run();
      cluster.runForMs(300);
      cluster.waitUntilRecovered();
      cluster.waitUntilApplied();
    }
    cluster.assertReleasedSince(firstTick, sentMask, maxLatencyUs);
  }

  /** Returns the action that ends the fault. */
  private static Runnable injectFault(
      Fault fault, SimulatedNode gateway, SimulatedNetwork network, RandomGenerator random) {
    return switch (fault) {
      case KILL, WIPE -> {
        gateway.crash();
        if (fault == Fault.WIPE) {
          gateway.setStorage(new MemoryStorage());
        }
        yield gateway::start;
      }
      case PAUSE -> {
        gateway.setPaused(true);
        yield () -> gateway.setPaused(false);
      }
      case PARTITION, ONE_WAY_PARTITION ->
          network.partitionNodes(List.of(gateway.getName()), fault == Fault.ONE_WAY_PARTITION);
      case SLOW_LINK -> {
        long delayNs = random.nextLong(100_000_000) >> random.nextInt(4);
        network.setNodeConditions(gateway.getName(), new Conditions(delayNs, delayNs, 0, 0));
        yield () -> network.setNodeConditions(gateway.getName(), null);
      }
      case SLOW_DISK -> {
        gateway.setMaxTaskNs(200_000_000 >> random.nextInt(4));
        yield () -> gateway.setMaxTaskNs(1_000_000);
      }
      case FAST_CLOCK, SLOW_CLOCK -> {
        gateway.setClockOffsetUs(
            (fault == Fault.FAST_CLOCK ? 2_000_000 : -2_000_000) >> random.nextInt(8));
        yield () -> gateway.setClockOffsetUs(0);
      }
    };
  }
}
