package io.bumpless.simulator;

import static io.bumpless.simulator.NetworkGenerator.TIMING;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.client.substation.SubstationRole;
import io.bumpless.model.Timing;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Plays the substations through the production client, and records what they send and receive. */
final class SubstationFeed implements SubstationListener {
  record CycleId(String substation, long tick) {}

  private record Client(SimulatedNode node, SubstationRole role) {}

  private final Simulation simulation;
  private final Timing timing;
  private final RandomGenerator random;
  private final List<String> gateways;
  private final List<Client> clients = new ArrayList<>();
  private final Map<String, Client> clientsBySubstation = new HashMap<>();
  private final Map<CycleId, byte[]> sentPayloads = new LinkedHashMap<>();
  private final Map<CycleId, CycleResult> results = new LinkedHashMap<>();

  /** The client reads absent links only from groups that it knows, also if it never fed them. */
  private final Set<String> unregisteredSubstations = new LinkedHashSet<>();

  private List<String> substations = List.of();
  private double dropProbability = 0.03;
  private long lastTick;

  SubstationFeed(Simulation simulation, List<String> gateways) {
    this(simulation, gateways, TIMING);
  }

  SubstationFeed(Simulation simulation, List<String> gateways, Timing timing) {
    this.simulation = simulation;
    this.timing = timing;
    random = simulation.splitRandom();
    this.gateways = gateways;
    addClient("client", List.of());
    scheduleTick(timing.getTickAt(simulation.getUnixUs()) + 1);
  }

  /** Starts a client on the node {@code name}, which takes over {@code ownSubstations}. */
  void addClient(String name, List<String> ownSubstations) {
    CompletableFuture<SubstationRole> role = new CompletableFuture<>();
    SimulatedNode node =
        simulation.addNode(
            name,
            environment -> {
              role.complete(
                  new SubstationRole(environment, new SubstationOptions(gateways, timing), this));
              return role.join();
            });
    node.start();
    clients.add(new Client(node, role.getNow(null)));
    ownSubstations.forEach(substation -> clientsBySubstation.put(substation, clients.getLast()));
  }

  /** Feeds exactly {@code substations} from now on, each once the client has located it. */
  void setSubstations(List<String> substations) {
    this.substations = substations;
    unregisteredSubstations.addAll(substations);
  }

  /** Sets the share of inputs that are not sent. */
  void setDropProbability(double dropProbability) {
    this.dropProbability = dropProbability;
  }

  Timing getTiming() {
    return timing;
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

  /** Judges {@code result} by the deadline of {@link NetworkGenerator#TIMING}. */
  static boolean isMissed(CycleResult result) {
    return isMissed(result, TIMING);
  }

  /** A command is rightly absent when the inputs that it depends on were not sent. */
  static boolean isMissed(CycleResult result, Timing timing) {
    return result.input() != InputAnswer.UNSENT
        && (result.input() != InputAnswer.ACCEPTED
            || (result.command() != null && result.command().receivedUs() > timing.deadlineUs()));
  }

  /** Stops sending, and runs the simulation until every sent cycle has its result. */
  void drainCycles() {
    substations = List.of();
    if (!simulation.runUntil(
        () -> clients.stream().allMatch(client -> client.role().getOutstandingCount() == 0),
        SimulationRun.PROGRESS_TIMEOUT)) {
      throw new AssertionError(
          "no progress: no result for "
              + sentPayloads.keySet().stream()
                  .filter(id -> !results.containsKey(id))
                  .limit(3)
                  .toList());
    }
  }

  /** Runs the simulation until the result logs have returned the absent links. */
  Set<SubstationReply.AbsentLink> readAbsentLinks(long firstTick) {
    CompletableFuture<List<SubstationReply.AbsentLink>> links = new CompletableFuture<>();
    Client first = clients.getFirst();
    first
        .node()
        .execute(() -> first.role().readAbsentLinks(firstTick, lastTick + 1, links::complete));
    if (!simulation.runUntil(links::isDone, SimulationRun.PROGRESS_TIMEOUT)) {
      throw new AssertionError("no progress: the result logs do not return the absent links");
    }
    return new HashSet<>(links.join());
  }

  @Override
  public void handleResult(CycleResult result) {
    CycleId id = new CycleId(result.substation(), result.tick());
    if (results.put(id, result) != null && sentPayloads.containsKey(id)) {
      throw new IllegalStateException("P2: " + id + " has two final results");
    }
  }

  private void scheduleTick(long tick) {
    long delayUs = timing.getStartUs(tick) - simulation.getUnixUs();
    simulation.schedule(
        1000 * delayUs,
        () -> {
          clients.forEach(client -> client.node().execute(() -> sendInputs(client, tick)));
          scheduleTick(tick + 1);
        });
  }

  private void sendInputs(Client client, long tick) {
    SubstationRole role = client.role();
    for (String substation : substations) {
      if (isFedBy(client, substation)
          && role.isLocated(substation)
          && random.nextDouble() >= dropProbability) {
        byte[] payload = new byte[random.nextInt(1, 40)];
        random.nextBytes(payload);
        sentPayloads.put(new CycleId(substation, tick), payload);
        role.sendInput(new SensorInput(substation, tick, payload));
        lastTick = tick;
      }
    }
    unregisteredSubstations.stream().filter(name -> isFedBy(client, name)).forEach(role::isLocated);
    unregisteredSubstations.removeIf(name -> isFedBy(client, name));
  }

  private boolean isFedBy(Client client, String substation) {
    return clientsBySubstation.getOrDefault(substation, clients.getFirst()).equals(client);
  }
}
