package io.bumpless.benchmarks.comparison;

import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.scenario.Scenario;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The open-loop load of a rig scenario: the same payloads, due at the start of each tick. */
public record Load(Scenario scenario, long firstTick) {
  /** Receives the payloads of one tick, by substation. */
  public interface Receiver {
    void receiveTick(long tick, Map<String, byte[]> payloads);
  }

  public Network getInitialNetwork() {
    return scenario.initial().getNetwork();
  }

  /** Sends each tick from {@code fromTick} when it is due, until {@code stopSignal} is released. */
  public void sendTicks(long fromTick, CountDownLatch stopSignal, Receiver receiver)
      throws InterruptedException {
    for (long tick = fromTick; ; tick++) {
      Map<String, byte[]> payloads = createPayloads(tick);
      long delayUs = scenario.getTiming().getStartUs(tick) - WallClock.getUnixUs();
      if (stopSignal.await(delayUs, TimeUnit.MICROSECONDS)) {
        return;
      }
      receiver.receiveTick(tick, payloads);
    }
  }

  Map<String, byte[]> createPayloads(long tick) {
    int rateHz = scenario.getTiming().rateHz();
    Map<String, byte[]> payloads = new HashMap<>();
    for (SubstationSpec substation : getInitialNetwork().substations()) {
      String name = substation.name();
      payloads.put(
          name,
          scenario
              .getFeed(name)
              .createSample(scenario.seed(), name, tick - firstTick, rateHz)
              .payload());
    }
    return payloads;
  }
}
