package io.bumpless.model.analysis;

import static io.bumpless.model.Networks.GIB;
import static io.bumpless.model.Networks.TIMING;
import static io.bumpless.model.Networks.createComponent;
import static io.bumpless.model.Networks.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final Topology TOPOLOGY = createTopology(6, 0);
  private static final Mode EMPTY = new Mode(TIMING, List.of(), List.of());

  @Test
  void chainOnTheSameWorkersCostsItsStepsOnce() {
    Admission admission =
        Admission.analyzeChange(TOPOLOGY, EMPTY, createChain(2, 994, 1_994, 2_994));

    // 40 ms of input wait, 5 ms of sealing, 6 ms of steps, three hops of 0.2 ms and a hold of 2 ms.
    assertThat(admission.marginAfterUs())
        .isEqualTo(100_000 - 53_600 - CostModel.FRAGMENT_OVERHEAD_US);
    assertThat(admission.marginDuringUs()).isEqualTo(admission.marginAfterUs() - 600);
    assertThat(admission.deadlineRefusals()).isEmpty();
    assertThat(admission.warnings()).isEmpty();
  }

  @Test
  void refusalOfAnOverloadNamesTheWorkerAndItsLongestStep() {
    Admission admission =
        Admission.analyzeChange(TOPOLOGY, createChain(1, 5, 5), createChain(1, 5, 70_000));

    assertThat(admission.deadlineRefusals())
        .singleElement()
        .asString()
        .contains("worker w0 needs 70.0 ms", "c1 with wcet_us=70000");
  }

  @Test
  void linkDelaysAloneCanMissTheDeadline() {
    Admission admission =
        Admission.analyzeChange(createTopology(6, 30_000), EMPTY, createChain(2, 5));

    assertThat(admission.deadlineRefusals()).singleElement().asString().contains("105.9 ms");
  }

  @Test
  void overloadedNetworkMayBeRelievedButNotWorsened() {
    Mode overloaded = createChain(2, 80_000);

    Admission relief = Admission.analyzeChange(TOPOLOGY, overloaded, createChain(2, 70_000));
    Admission worsening = Admission.analyzeChange(TOPOLOGY, overloaded, createChain(2, 90_000));

    assertThat(relief.deadlineRefusals()).isEmpty();
    assertThat(relief.warnings()).first().asString().contains("no worse");
    assertThat(worsening.deadlineRefusals()).hasSize(1);
  }

  @Test
  void overloadOfOneWorkerDoesNotPermitOverloadingAnother() {
    List<SubstationSpec> substations =
        List.of(
            new SubstationSpec("sub", "slow", null), new SubstationSpec("other", "edited", null));
    Mode.Task slow = createTask("slow", 80_000, "sub", "w0");
    Mode before =
        new Mode(TIMING, substations, List.of(slow, createTask("edited", 5, "other", "w1")));
    Mode after =
        new Mode(TIMING, substations, List.of(slow, createTask("edited", 51_000, "other", "w1")));

    assertThat(Admission.analyzeChange(TOPOLOGY, before, after).deadlineRefusals()).hasSize(1);
  }

  @Test
  void utilizationAboveTheLimitIsAWarning() {
    assertThat(Admission.analyzeChange(TOPOLOGY, EMPTY, createChain(2, 39_000)).warnings())
        .isEmpty();
    assertThat(Admission.analyzeChange(TOPOLOGY, EMPTY, createChain(2, 42_000)).warnings())
        .singleElement()
        .asString()
        .contains("above 80%", "w0 (85%)");
  }

  @Test
  void newVersionIsRefusedIfOnlyItsPreparationBreaksTheProof() {
    Mode running = createChain(2, 47_000);
    Mode.Task task = running.tasks().getFirst();
    Mode migrated =
        new Mode(
            TIMING,
            running.substations(),
            List.of(new Mode.Task(task.spec(), task.hosts(), 0, "new")));

    assertThat(Admission.analyzeChange(TOPOLOGY, running, migrated).deadlineRefusals())
        .singleElement()
        .asString()
        .contains("during the change");
    assertThat(
            Admission.analyzeChange(TOPOLOGY, running, createChain(2, 46_900)).deadlineRefusals())
        .isEmpty();
  }

  @Test
  void refusalOfALongPathIsShort() {
    List<Mode.Task> tasks =
        IntStream.range(0, 5_000)
            .mapToObj(
                index ->
                    createTask(
                        "c" + index, 1, index == 0 ? "sub" : "c" + (index - 1), "w" + index % 6))
            .toList();
    Mode mode = new Mode(TIMING, List.of(new SubstationSpec("sub", "c4999", null)), tasks);

    assertThat(Admission.analyzeChange(TOPOLOGY, EMPTY, mode).deadlineRefusals())
        .singleElement()
        .asString()
        .hasSizeLessThan(600);
  }

  @Test
  void refusalOfAChainAcrossWorkersNamesThePathAndTheRemedies() {
    List<Mode.Task> tasks =
        List.of(createTask("c0", 29_999, "sub", "w0"), createTask("c1", 29_999, "c0", "w1"));
    Mode mode = new Mode(TIMING, List.of(new SubstationSpec("sub", "c1", null)), tasks);

    assertThat(Admission.analyzeChange(TOPOLOGY, EMPTY, mode).deadlineRefusals())
        .singleElement()
        .asString()
        .contains(
            "is 105.8 ms",
            "c0 (30.0 ms on w0) -> c1 (30.0 ms on w1)",
            "input_wait_ms to 34",
            "deadline_ms to 106");
  }

  @Test
  void singleReplicaIsAWarning() {
    Admission admission = Admission.analyzeChange(TOPOLOGY, EMPTY, createChain(1, 5));

    assertThat(admission.deadlineRefusals()).isEmpty();
    assertThat(admission.warnings()).singleElement().asString().contains("one replica", "c0");
  }

  @Test
  void distantThirdReplicaIsRefusedInsteadOfLeftOutOfTheVote() {
    Mode chain = createChain(3, 5, 5, 5);
    Topology distantThirdZone =
        new Topology(TOPOLOGY.nodes(), List.of(new Topology.Link("z0", "z2", 30_000)));

    assertThat(Admission.analyzeChange(distantThirdZone, EMPTY, chain).deadlineRefusals())
        .singleElement()
        .asString()
        .contains("on w2");
  }

  @Test
  void pipelineDeliversWithoutCrossingALinkAtEachStage() {
    Mode chain = createChain(3, 5, 5, 5, 5, 5);
    List<Mode.Task> tasks = new ArrayList<>(chain.tasks());
    tasks.set(1, createTask("c1", 5, "c0", "w3", "w4", "w5"));
    tasks.set(3, createTask("c3", 5, "c2", "w3", "w4", "w5"));

    Admission admission =
        Admission.analyzeChange(
            createTopology(6, 15_000), EMPTY, new Mode(TIMING, chain.substations(), tasks));

    // 45 ms until sealing, and 15 ms each way between the gateway's zone and an intact one.
    assertThat(admission.marginAfterUs()).isBetween(21_000L, 25_000L);
    assertThat(admission.deadlineRefusals()).isEmpty();
  }

  @Test
  void swapAndMoveHoldStateOncePerWorkerAndMigrationTwice() {
    Mode before = createStateful("w0", "old");

    assertThat(Admission.analyzeChange(TOPOLOGY, before, before).capacityRefusals()).isEmpty();
    assertThat(
            Admission.analyzeChange(TOPOLOGY, before, createStateful("w1", "old"))
                .capacityRefusals())
        .isEmpty();
    assertThat(
            Admission.analyzeChange(TOPOLOGY, before, createStateful("w0", "new"))
                .capacityRefusals())
        .singleElement()
        .asString()
        .contains("w0 needs 5120 MiB", "has 4096 MiB");
  }

  private static Mode createStateful(String host, String stateFormat) {
    Mode.Task task =
        new Mode.Task(createComponent("c0", 5, 1, "sub"), List.of(host), 2 * GIB, stateFormat);
    return new Mode(TIMING, List.of(new SubstationSpec("sub", "c0", null)), List.of(task));
  }

  private static Mode createChain(int replicaCount, long... wcetsUs) {
    String[] hosts =
        IntStream.range(0, replicaCount).mapToObj(index -> "w" + index).toArray(String[]::new);
    List<Mode.Task> tasks = new ArrayList<>();
    for (long wcetUs : wcetsUs) {
      tasks.add(
          createTask(
              "c" + tasks.size(), wcetUs, tasks.isEmpty() ? "sub" : tasks.getLast().name(), hosts));
    }
    return new Mode(
        TIMING, List.of(new SubstationSpec("sub", tasks.getLast().name(), null)), tasks);
  }

  private static Mode.Task createTask(String name, long wcetUs, String input, String... hosts) {
    return new Mode.Task(createComponent(name, wcetUs, hosts.length, input), List.of(hosts), 0, "");
  }
}
