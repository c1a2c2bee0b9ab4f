package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.assignment.AssignmentBuilder;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.Fragments;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.assignment.Assembler;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.protocol.assignment.WorkerAssembler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What nodes receive as deltas must equal what follows from the desired state alone. */
class AssignmentDeltaTest {
  private static final int WORKER_COUNT = 7;
  private static final int STEP_COUNT = 14;

  private final ManagerFixture cluster = new ManagerFixture(WORKER_COUNT);
  private int nameCount;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deltasAddUpToTheAssignmentsOfTheLastState(int seed) {
    Random random = new Random(seed);
    cluster.network.addRegion(2);
    cluster.applyChange("initial");
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(8)) {
        case 0 -> cluster.takeCheckpoint();
        case 1 -> cluster.replaceLeader();
        case 2 -> restartWorker(random);
        default -> changeNetwork("change-" + step, random);
      }
      cluster.runSeconds(3);
      checkAssignments();
    }
  }

  @Test
  void cutSendsOnlyCuts() {
    cluster.applyChange("initial");
    cluster.takeCheckpoint();
    clearUpdates();

    long tick = cluster.takeCheckpoint();

    assertThat(cluster.getComponent("filter-0").cutTick()).isEqualTo(tick);
    assertThat(listSentEntries())
        .isNotEmpty()
        .hasOnlyElementsOfType(AssignmentEntry.CutEntry.class);
  }

  @Test
  void swapInConnectedGridSendsOnlyTheSwappedComponent() {
    ManagerBenchmark.createGrid(cluster.network, 60, true);
    cluster.applyChange("initial");
    cluster.takeCheckpoint();
    clearUpdates();

    cluster.network.getComponent(ManagerBenchmark.getName(5, 7)).version = "2";
    cluster.applyChange("swap");

    int swappedId = cluster.getComponent(ManagerBenchmark.getName(5, 7)).streamId();
    assertThat(listSentEntries())
        .filteredOn(AssignmentEntry.ComponentEntry.class::isInstance)
        .hasSize(2)
        .allMatch(entry -> entry.getKey().id() == swappedId);
    assertThat(streamUpdates()).noneMatch(AssignmentMessage.Update::isComplete);
  }

  @Test
  void newLeaderSendsNoEntries() {
    cluster.applyChange("initial");
    cluster.takeCheckpoint();
    cluster.network.getComponent("filter-0").version = "2";
    cluster.applyChange("swap");
    cluster.runSeconds(5);
    clearUpdates();

    cluster.replaceLeader();
    cluster.runSeconds(3);

    assertThat(streamUpdates()).isNotEmpty();
    assertThat(listSentEntries()).isEmpty();
    checkAssignments();
  }

  private void restartWorker(Random random) {
    int index = random.nextInt(WORKER_COUNT);
    cluster.crashNodes("worker-" + index);
    cluster.runSeconds(random.nextBoolean() ? 2 : 14);
    if (random.nextBoolean()) {
      cluster.workers.get(index).wipeDisk();
    }
    cluster.startNodes("worker-" + index);
  }

  /** Checks the assignments during the change too, and cancels some changes. */
  private void changeNetwork(String id, Random random) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      editNetwork(random);
    }
    cluster.holdChange(id);
    if (random.nextInt(4) == 0) {
      cluster.takeCheckpoint();
    }
    cluster.runSeconds(1);
    checkAssignments();
    boolean isCancelled = random.nextInt(5) == 0;
    cluster.awaitResult(
        isCancelled
            ? cluster.service.cancelChange(ManagerFixture.USER, id)
            : cluster.service.commitChange(ManagerFixture.USER, id));
    cluster.awaitState(id, isCancelled ? ChangeState.ROLLED_BACK : ChangeState.APPLIED);
  }

  /** A component reads only earlier ones in the same tick, so the network stays valid. */
  private void editNetwork(Random random) {
    TestNetwork network = cluster.network;
    List<String> names = new ArrayList<>(network.components.keySet());
    int index = random.nextInt(names.size());
    String name = names.get(index);
    TestNetwork.Component component = network.getComponent(name);
    switch (random.nextInt(8)) {
      case 0 -> network.addComponent("added-" + nameCount++, name);
      case 1 -> network.addRegion(100 + nameCount++);
      case 2 -> {
        String input = index == 0 ? "sub-1" : names.get(random.nextInt(index));
        component.inputs = Stream.of(component.inputs.getFirst(), input).distinct().toList();
      }
      case 3 -> component.inputs = component.inputs.subList(0, 1);
      case 4 -> {
        int first = random.nextInt(WORKER_COUNT);
        component.replicas = 1 + random.nextInt(3);
        component.nodes =
            IntStream.range(first, first + component.replicas)
                .mapToObj(worker -> "worker-" + worker % WORKER_COUNT)
                .toList();
      }
      case 5 -> component.delayedInputs = random.nextBoolean() ? List.of() : List.of("filter-1");
      case 6 -> {
        if (name.startsWith("added")
            && network.components.values().stream()
                .noneMatch(other -> other.inputs.contains(name))) {
          network.components.remove(name);
        }
      }
      default -> component.version += "+";
    }
  }

  private void checkAssignments() {
    Layout layout =
        new Layout(
            cluster.log.readState().desired(),
            cluster.getTopology(),
            ManagerSettings.DEFAULT.checkpointInterval(),
            null);
    AssignmentBuilder builder = new AssignmentBuilder(cluster.getTopology());
    builder.applyLayout(layout);
    for (Topology.Node node : cluster.getTopology().nodes()) {
      int index = Integer.parseInt(node.name().replaceAll("\\D", ""));
      if (node.role() == NodeRole.WORKER) {
        assertThat(cluster.workers.get(index).assignment)
            .isEqualTo(joinEntries(new WorkerAssembler(), builder.encodeAssignment(node)));
      } else if (node.role() == NodeRole.GATEWAY) {
        GatewayAssignment assignment = cluster.gateways.get(index).assignment;
        assertThat(assignment)
            .isEqualTo(joinEntries(new GatewayAssembler(), builder.encodeAssignment(node)));
        assertThat(assignment.groups())
            .containsExactlyElementsOf(layout.getOverlap().groups().values());
      }
    }
    checkFragments(layout.getOverlap());
  }

  /** Compares the newest epoch with the partition that admission analyzes. */
  private void checkFragments(Deployment overlap) {
    Map<Integer, FragmentPlan> fragmentsByStream = new HashMap<>();
    Set<Integer> exportedIds = new HashSet<>();
    for (FakeWorker worker : cluster.workers) {
      for (WorkerAssignment.RegionPlan region : worker.assignment.regions()) {
        region.fragments().stream()
            .filter(plan -> plan.endEpoch() == Long.MAX_VALUE)
            .forEach(plan -> plan.streamIds().forEach(id -> fragmentsByStream.put(id, plan)));
        region.components().stream()
            .filter(WorkerAssignment.ComponentPlan::isExported)
            .forEach(plan -> exportedIds.add(plan.streamId()));
      }
    }
    Map<String, DeployedComponent> componentsByName =
        overlap.listRunningComponents().stream()
            .collect(
                Collectors.toMap(component -> component.spec().name(), component -> component));
    assertThat(fragmentsByStream).hasSameSizeAs(componentsByName);
    for (Fragments.Fragment expected :
        Fragments.partition(
            componentsByName.values().stream().map(AssignmentDeltaTest::createStep).toList())) {
      List<Integer> expectedIds =
          expected.steps().stream()
              .map(step -> componentsByName.get(step.name()).streamId())
              .toList();
      for (int streamId : expectedIds) {
        FragmentPlan plan = fragmentsByStream.get(streamId);
        assertThat(plan.priority()).isEqualTo(expected.priority());
        assertThat(expectedIds).containsAll(plan.streamIds());
        for (int inputId : overlap.getComponent(streamId).revisions().getLast().inputStreamIds()) {
          if (expectedIds.contains(inputId)) {
            assertThat(plan.streamIds()).containsSubsequence(inputId, streamId);
          } else if (fragmentsByStream.containsKey(inputId)) {
            assertThat(exportedIds).contains(inputId);
          }
        }
      }
    }
  }

  private static Fragments.Step createStep(DeployedComponent component) {
    ComponentDefinition definition = component.spec().definition();
    return new Fragments.Step(
        definition.name(),
        definition.inputs(),
        component.hosting().hosts(),
        component.hosting().plannedFinishUs());
  }

  private static <T> T joinEntries(Assembler<T> assembler, byte[] edits) {
    assembler.applyEdits(AssignmentEdits.decode(edits), true);
    return assembler.buildAssignment();
  }

  private Stream<FakeReceiver<?>> streamReceivers() {
    return Stream.concat(
        cluster.workers.stream().map(worker -> worker.receiver),
        cluster.gateways.stream().map(gateway -> gateway.receiver));
  }

  private void clearUpdates() {
    streamReceivers().forEach(receiver -> receiver.updates.clear());
  }

  private Stream<AssignmentMessage.Update> streamUpdates() {
    return streamReceivers().flatMap(receiver -> receiver.updates.stream());
  }

  private List<AssignmentEntry> listSentEntries() {
    return streamUpdates()
        .flatMap(update -> AssignmentEdits.decode(update.edits()).entries().stream())
        .toList();
  }
}
