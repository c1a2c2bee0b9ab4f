package io.bumpless.simulator;

import static io.bumpless.simulator.NetworkGenerator.TIMING;
import static java.util.Objects.requireNonNull;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.client.substation.SubstationRole;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Plays the substations through the production client, and records what they send and receive. */
final class SubstationFeed implements SubstationListener {
  private static final double DROP_PROBABILITY = 0.03;

  record CycleId(String substation, long tick) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedNode node;
  private final Map<CycleId, byte[]> sentPayloads = new LinkedHashMap<>();
  private final Map<CycleId, CycleResult> results = new LinkedHashMap<>();
  private @Nullable SubstationRole role;
  private List<String> substations = List.of();
  private long lastTick;

  SubstationFeed(Simulation simulation, List<String> gateways) {
    this.simulation = simulation;
    random = simulation.splitRandom();
    node =
        simulation.addNode(
            "client",
            environment -> {
              role = new SubstationRole(environment, new SubstationOptions(gateways, TIMING), this);
              return role;
            });
    node.start();
    scheduleTick(TIMING.getTickAt(simulation.getUnixUs()) + 1);
  }

  /** Feeds exactly {@code substations} from now on, each once the client has located it. */
  void setSubstations(List<String> substations) {
    this.substations = substations;
  }

  Map<CycleId, byte[]> getSentPayloads() {
    return sentPayloads;
  }

  Map<CycleId, CycleResult> getResults() {
    return results;
  }

  /** Returns the last tick for which an input was sent. */
  long getLastTick() {
    return lastTick;
  }

  boolean isDrained() {
    return requireNonNull(role).getOutstandingCount() == 0;
  }

  void readAbsentLinks(long firstTick, Consumer<List<SubstationReply.AbsentLink>> onCompletion) {
    node.execute(() -> requireNonNull(role).readAbsentLinks(firstTick, lastTick + 1, onCompletion));
  }

  @Override
  public void handleResult(CycleResult result) {
    CycleId id = new CycleId(result.substation(), result.tick());
    if (results.put(id, result) != null && sentPayloads.containsKey(id)) {
      throw new IllegalStateException("P2: " + id + " has two final results");
    }
  }

  private void scheduleTick(long tick) {
    long delayUs = TIMING.getStartUs(tick) - simulation.getUnixUs();
    simulation.schedule(
        1000 * delayUs,
        () -> {
          node.execute(() -> sendInputs(tick));
          scheduleTick(tick + 1);
        });
  }

  private void sendInputs(long tick) {
    SubstationRole client = requireNonNull(role);
    for (String substation : substations) {
      if (client.isLocated(substation) && random.nextDouble() >= DROP_PROBABILITY) {
        byte[] payload = new byte[random.nextInt(1, 40)];
        random.nextBytes(payload);
        sentPayloads.put(new CycleId(substation, tick), payload);
        client.sendInput(new SensorInput(substation, tick, payload));
        lastTick = tick;
      }
    }
  }
}
