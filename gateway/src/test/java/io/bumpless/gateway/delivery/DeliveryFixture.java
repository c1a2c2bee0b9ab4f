package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.Command;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.client.substation.SubstationRole;
import io.bumpless.gateway.delivery.log.ResultRetention;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Simulates the real client and three gateways' delivery, between a scripted sealer and worker. */
final class DeliveryFixture implements SubstationListener {
  static final Timing TIMING = new Timing(20, 100_000, 40_000);
  static final List<String> GATEWAYS = List.of("gateway-0", "gateway-1", "gateway-2");
  static final long FIRST_TICK = TIMING.getTickAt(Simulation.START_UNIX_US) + 1;
  static final int GROUP_ID = 5;
  private static final long PERIOD_NS = 50_000_000;

  final Simulation simulation;
  final ScriptedSealer sealer = new ScriptedSealer();
  final Map<String, Delivery> deliveries = new TreeMap<>();
  final List<String> fedSubstations = new ArrayList<>(List.of("a", "b"));
  final List<Command> executedCommands = new ArrayList<>();
  final List<String> events = new ArrayList<>();
  final List<String> rejections = new ArrayList<>();
  final List<ScriptedWorker> workers = new ArrayList<>();
  private final List<SubstationRole> clients = new ArrayList<>();
  private final List<CycleResult> results = new ArrayList<>();
  private final List<GatewayAssignment.EndedGroup> endedGroups = new ArrayList<>();

  long version = 1;
  private int sentCount;
  long cutTick;

  DeliveryFixture(long seed) {
    simulation = new Simulation(seed);
    sealer.endTick = FIRST_TICK;
    sealer.revisions.add(createRevision(FIRST_TICK, TIMING, Map.of("a", 0, "b", 1)));
    for (String gateway : GATEWAYS) {
      simulation.addNode(gateway, GatewayRole::new).start();
    }
    simulation
        .addNode("worker", environment -> addRole(workers, new ScriptedWorker(environment, sealer)))
        .start();
    simulation.addNode(
        ScriptedWorker.STALLED_WORKER, environment -> new ScriptedWorker(environment, sealer));
    var options = new SubstationOptions(GATEWAYS.subList(0, 1), TIMING);
    simulation
        .addNode(
            "client",
            environment -> addRole(clients, new SubstationRole(environment, options, this)))
        .start();
    simulation.schedule(PERIOD_NS, () -> runTick(FIRST_TICK));
  }

  void runForSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  void executeOnClient(Consumer<SubstationRole> action) {
    simulation.getNode("client").execute(() -> action.accept(clients.getLast()));
  }

  /** Assigns a revision that activates in half a second, and returns its activation tick. */
  long addRevision(Timing timing, Map<String, Integer> commandStreamIds) {
    long activationTick = sealer.endTick + 10;
    sealer.revisions.add(createRevision(activationTick, timing, commandStreamIds));
    sendAssignments();
    return activationTick;
  }

  void endGroup(long endTick) {
    endedGroups.add(new GatewayAssignment.EndedGroup(GROUP_ID, GATEWAYS, endTick));
    sendAssignments();
  }

  /** Stops the feed, waits for every sent cycle, and checks each against what was sealed. */
  List<CycleResult> drainResults() {
    fedSubstations.clear();
    assertThat(simulation.runUntil(() -> results.size() == sentCount, Duration.ofSeconds(30)))
        .as("%d of %d results", results.size(), sentCount)
        .isTrue();
    results.forEach(this::checkResult);
    return results;
  }

  List<Long> readAbsentLinkTicks(long firstTick, long endTick) {
    List<List<SubstationReply.AbsentLink>> replies = new ArrayList<>();
    executeOnClient(client -> client.readAbsentLinks(firstTick, endTick, replies::add));
    assertThat(simulation.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(10))).isTrue();
    return replies.getFirst().stream().map(SubstationReply.AbsentLink::tick).toList();
  }

  @Override
  public void executeCommand(Command command) {
    executedCommands.add(command);
  }

  @Override
  public void handleResult(CycleResult result) {
    if (result.input() != InputAnswer.UNSENT) {
      results.add(result);
    }
  }

  @Override
  public void enterFailSafe(String substation) {
    events.add("enter " + substation);
  }

  @Override
  public void leaveFailSafe(String substation) {
    events.add("leave " + substation);
  }

  @Override
  public void handleRejection(String gateway, String reason) {
    rejections.add(reason);
  }

  private void sendAssignments() {
    version++;
    deliveries.forEach(
        (name, delivery) ->
            simulation
                .getNode(name)
                .execute(() -> delivery.applyAssignment(createAssignment(), version)));
  }

  private void checkResult(CycleResult result) {
    GroupRevision revision = requireNonNull(sealer.findRevision(result.tick()));
    Optional<SubstationPlan> plan =
        revision.substations().stream()
            .filter(each -> each.name().equals(result.substation()))
            .findAny();
    boolean isAccepted = plan.isPresent() && sealer.hasInput(result.substation(), result.tick());
    assertThat(result.input())
        .as("%s", result)
        .isEqualTo(isAccepted ? InputAnswer.ACCEPTED : InputAnswer.REFUSED);
    assertThat(result.conflictCount()).isZero();
    if (isAccepted && plan.get().commandStreamId() == ScriptedWorker.FAILING_STREAM_ID) {
      assertThat(result.hasFailed()).isTrue();
    } else if (isAccepted) {
      Command command = requireNonNull(result.command());
      assertThat(command.payload())
          .isEqualTo(ScriptedWorker.createCommand(plan.get().commandStreamId(), result.tick()));
      assertThat(command.epoch()).isEqualTo(revision.epoch().number());
    }
  }

  private void runTick(long tick) {
    for (String substation : fedSubstations) {
      sentCount++;
      executeOnClient(
          client -> client.sendInput(new SensorInput(substation, tick, new byte[] {(byte) tick})));
    }
    simulation.schedule(TIMING.inputWaitUs() * 1_000, this::sealTick);
    simulation.schedule(PERIOD_NS, () -> runTick(tick + 1));
  }

  private void sealTick() {
    sealer.endTick++;
    deliveries.forEach(
        (name, delivery) ->
            simulation.getNode(name).execute(() -> delivery.handleReleasedTicks(GROUP_ID)));
  }

  private GroupRevision createRevision(
      long activationTick, Timing timing, Map<String, Integer> commandStreamIds) {
    List<SubstationPlan> substations = new ArrayList<>();
    new TreeMap<>(commandStreamIds)
        .forEach((name, streamId) -> substations.add(new SubstationPlan(name, 100, streamId)));
    List<DelayedLink> links =
        substations.isEmpty()
            ? List.of()
            : List.of(new DelayedLink("producer", 101, 102, List.of("consumer")));
    return new GroupRevision(
        new Epoch(sealer.revisions.size() + 1L, activationTick), timing, substations, links);
  }

  private GatewayAssignment createAssignment() {
    if (!endedGroups.isEmpty()) {
      return new GatewayAssignment(
          0, List.of(), endedGroups, List.of(), List.of(), List.of(), List.of());
    }
    List<String> names =
        sealer.revisions.stream()
            .flatMap(each -> each.substations().stream())
            .map(SubstationPlan::name)
            .distinct()
            .toList();
    return new GatewayAssignment(
        sealer.revisions.size(),
        List.of(
            new GroupPlan(
                GROUP_ID, "group", GATEWAYS, FIRST_TICK, cutTick, List.copyOf(sealer.revisions))),
        List.of(),
        List.of(new GroupLocation(GROUP_ID, GATEWAYS, names)),
        ScriptedWorker.createRoutes("worker"),
        List.of(),
        List.of());
  }

  private static <T> T addRole(List<T> roles, T role) {
    roles.add(role);
    return role;
  }

  private final class GatewayRole implements Role {
    private final StreamHub hub;
    private final Delivery delivery;

    GatewayRole(Environment environment) {
      hub = new StreamHub(environment, null);
      delivery =
          new Delivery(environment, hub, sealer, new ResultRetention(Duration.ofHours(1), 1 << 20));
      deliveries.put(environment.nodeName(), delivery);
    }

    @Override
    public void start() throws IOException {
      hub.start();
      delivery.start();
      hub.setRoutes(new RouteIndex(createAssignment().routes()));
      delivery.applyAssignment(createAssignment(), version);
    }

    @Override
    public void handleMessage(String sender, Message message) {
      switch (message) {
        case StreamMessage streamMessage -> hub.handleMessage(sender, streamMessage);
        case SubstationRequest request -> delivery.handleRequest(sender, request);
        default -> delivery.handlePeerMessage(sender, (ResultPeerMessage) message);
      }
    }

    @Override
    public boolean finishTurn() {
      boolean hasWork = delivery.finishTurn();
      return hub.flush() || hasWork;
    }
  }
}
