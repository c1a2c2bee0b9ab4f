package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.maintenance.Resolution;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Problem;
import io.bumpless.simulator.DefectiveType.Defect;
import io.bumpless.simulator.SimulatedOperator.Activation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failure keeps the delivered ticks, whatever else has happened since the cut. */
class DeliveredHistoryTest {
  private static final List<String> HOSTS = List.of("worker-0", "worker-1", "worker-2");
  private static final List<String> PAIR_HOSTS = List.of("worker-3", "worker-4");
  private static final int LARGE_OUTPUT_BYTES = 96 << 10;

  /** No second cut, not even at a disputed tick, follows the first within a test. */
  private static final ManagerSettings SETTINGS =
      new ManagerSettings(Duration.ofSeconds(10), Duration.ofSeconds(30));

  private final FaultFixture fixture =
      new FaultFixture(1, SimulatedCluster.createTopology(3, 5, 3, 0), SETTINGS);
  private final Testbed testbed = fixture.testbed;

  @ParameterizedTest
  @ValueSource(ints = {Long.BYTES, LARGE_OUTPUT_BYTES})
  void failureAfterAnAgreedRecomputation(int outputBytes) {
    long cutTick = startNetwork(HOSTS, outputBytes);
    long defectTick = cutTick + 240;
    fixture.applyNetwork(createNetwork(HOSTS, 2, Defect.DIVERGE_IN_FIELD, defectTick, outputBytes));
    fixture.runUntilJustBefore(cutTick + 120);
    corruptInputsOfTwoWorkers();
    waitForResolutions(Resolution.Kind.RECOMPUTATION_AGREED, 1);
    assertThat(testbed.getCurrentTick()).isLessThan(defectTick);
    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1);
    assertThat(fixture.fetchCutTick()).isEqualTo(cutTick);
    fixture.runSeconds(3);

    fixture.applyNetwork(createNetwork(HOSTS, 3, Defect.NONE, 0, outputBytes));
    fixture.runSeconds(1);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  @Test
  void secondFailureSoonAfterTheFirst() {
    long cutTick = startNetwork(HOSTS, LARGE_OUTPUT_BYTES);
    long[] defectTicks = {cutTick + 100, cutTick + 190};
    for (int index = 0; index < defectTicks.length; index++) {
      fixture.applyNetwork(
          createNetwork(
              HOSTS, 2 + index, Defect.DIVERGE_IN_FIELD, defectTicks[index], LARGE_OUTPUT_BYTES));
      assertThat(testbed.getCurrentTick()).isLessThan(defectTicks[index]);
      waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1 + index);
    }
    fixture.runSeconds(3);
    fixture.applyNetwork(createNetwork(HOSTS, 4, Defect.NONE, 0, LARGE_OUTPUT_BYTES));
    fixture.runSeconds(1);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  /** The consumers replay across the activation before the loss. */
  @Test
  void lostStateAfterAnActivationAndAReplayOfItsConsumers() {
    long cutTick = startNetwork(PAIR_HOSTS, Long.BYTES);
    ComponentSpec relay = Probes.createProbe("a-relay", 2, "source", 0, 1, 2);
    fixture.applyNetwork(
        Probes.createNetwork(createSource(PAIR_HOSTS, 1, Defect.NONE, 0, Long.BYTES), relay));
    fixture.runSeconds(1);
    fixture.restartNodes(HOSTS);
    long lossTick = cutTick + 170;
    assertThat(lossTick - testbed.getCurrentTick()).isGreaterThan(40);
    fixture.runUntilJustBefore(lossTick);
    PAIR_HOSTS.forEach(fixture::replaceDisk);
    waitForResolutions(Resolution.Kind.SELECTION_LOGGED, 1);
    fixture.restartNodes(HOSTS.subList(0, 2));
    fixture.runSeconds(2);

    fixture.applyNetwork(
        Probes.createNetwork(createSource(PAIR_HOSTS, 2, Defect.NONE, 0, Long.BYTES), relay));
    fixture.runSeconds(1);

    ComponentSpec failed = createSource(PAIR_HOSTS, 1, Defect.THROW, lossTick, Long.BYTES);
    expectNetwork(0, createNetwork(PAIR_HOSTS, 1, Defect.THROW, lossTick, Long.BYTES));
    expectNetwork(1, Probes.createNetwork(failed, relay));
    HistoryChecker checker = new HistoryChecker(testbed);
    checker.expectReset("source", fixture.activations.getLast().status().activationTick());
    checker.checkHistory(fixture.activations);
  }

  @Test
  void lostStateIsAnnouncedOnlyOnceAllConsumersCanRestart() {
    long lossTick = startNetwork(PAIR_HOSTS, Long.BYTES) + 100;
    fixture.runUntilJustBefore(lossTick);
    PAIR_HOSTS.forEach(fixture::replaceDisk);
    while (fixture.listProblems(Problem.Kind.COMPONENT_FAILED).isEmpty()
        && testbed.callLeader(OperatorService::getAdministration).actions().stream()
            .noneMatch(
                action -> action.description().startsWith("no worker has the state of source"))) {
      assertThat(testbed.getCurrentTick()).isLessThan(lossTick + 400);
      fixture.simulation.runFor(Duration.ofMillis(1));
    }

    fixture.restartNodes(HOSTS);
    fixture.runSeconds(3);
    fixture.applyNetwork(createNetwork(PAIR_HOSTS, 2, Defect.NONE, 0, Long.BYTES));
    fixture.runSeconds(1);

    expectNetwork(0, createNetwork(PAIR_HOSTS, 1, Defect.THROW, lossTick, Long.BYTES));
    HistoryChecker checker = new HistoryChecker(testbed);
    checker.expectReset("source", fixture.activations.getLast().status().activationTick());
    checker.checkHistory(fixture.activations);
  }

  /** Each consumer copies its peers' state, so none has stepped every tick since the cut. */
  @ParameterizedTest
  @ValueSource(ints = {8, 16384})
  void lostStateAfterARollingRestartOfItsConsumers(int outputBytes) {
    long cutTick = startNetwork(PAIR_HOSTS, outputBytes);
    for (String host : HOSTS) {
      fixture.runSeconds(1);
      fixture.restartProcesses(List.of(host));
    }
    fixture.runSeconds(1);
    long lossTick = testbed.getCurrentTick() + 2;
    fixture.runUntilJustBefore(lossTick);
    PAIR_HOSTS.forEach(fixture::replaceDisk);

    fixture.waitForProblem(Problem.Kind.COMPONENT_FAILED);
    assertThat(fixture.fetchCutTick()).isEqualTo(cutTick);
    fixture.restartProcesses(HOSTS.subList(0, 2));
    fixture.runSeconds(2);

    fixture.applyNetwork(createNetwork(PAIR_HOSTS, 2, Defect.NONE, 0, outputBytes));
    fixture.runSeconds(1);

    expectNetwork(0, createNetwork(PAIR_HOSTS, 1, Defect.THROW, lossTick, outputBytes));
    HistoryChecker checker = new HistoryChecker(testbed);
    checker.expectReset("source", fixture.activations.getLast().status().activationTick());
    checker.checkHistory(fixture.activations);
  }

  /** All replicas count the recomputed steps a second time, and so agree with each other. */
  @ParameterizedTest
  @CsvSource({"3, false", "1, false", "3, true"})
  void agreedRecomputationThatDiffersFromTheDeliveredOutputs(
      int replicaCount, boolean hasEarlierFailure) {
    checkDifferingRecomputation(replicaCount, hasEarlierFailure, List.of());
  }

  @Test
  void differingRecomputationAfterOneReplicaHasCopiedItsState() {
    checkDifferingRecomputation(3, false, HOSTS.subList(0, 1));
  }

  @Test
  void differingRecomputationAfterEachReplicaHasCopiedItsState() {
    checkDifferingRecomputation(3, false, HOSTS);
  }

  /** The two replicas have run since different ticks. */
  @Test
  void differingRecomputationAfterOneOfTwoReplicasHasCopiedItsState() {
    byte[] jar = DefectiveArtifact.createJar(RepeatedTickType.class);
    String sha256 = Sha256.computeHex(jar);
    testbed.callLeader(service -> service.storeArtifact(sha256, jar));
    long firstTick = testbed.getCurrentTick() + 750;
    ComponentDefinition relay =
        Probes.createDefinition(
            "a-relay", "1", "a", 200, Map.of("first_tick", Long.toString(firstTick)));
    fixture.applyNetwork(
        Probes.createNetwork(new ComponentSpec(relay.withArtifact(sha256), 2, PAIR_HOSTS)));
    fixture.waitForCutAfter(0);
    fixture.runUntilJustBefore(firstTick - 10);
    fixture.simulation.getNode(PAIR_HOSTS.getFirst()).killProcess();
    fixture.runSeconds(1);
    fixture.simulation.getNode(PAIR_HOSTS.getFirst()).start();
    fixture.runSeconds(3);
    assertThat(fixture.fetchCutTick()).isLessThan(firstTick - 10);

    fixture.corruptInput(PAIR_HOSTS.getLast());

    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1);
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_AGREED)).isZero();
  }

  /** Each of {@code hosts} in turn misses a second of ticks, and copies the state of its peers. */
  private void restartAfterCut(List<String> hosts) {
    fixture.waitForCutAfter(0);
    for (String host : hosts) {
      fixture.simulation.getNode(host).killProcess();
      fixture.runSeconds(1);
      fixture.simulation.getNode(host).start();
      fixture.runSeconds(1);
      testbed.waitUntilHealthy();
    }
  }

  /** With {@code restartedHosts}, only the outputs after their restarts differ in the replay. */
  private void checkDifferingRecomputation(
      int replicaCount, boolean hasEarlierFailure, List<String> restartedHosts) {
    boolean hasRestarts = !restartedHosts.isEmpty();
    byte[] jar = DefectiveArtifact.createJar(FieldCounterType.class);
    String sha256 = Sha256.computeHex(jar);
    testbed.callLeader(service -> service.storeArtifact(sha256, jar));
    long firstTick = testbed.getCurrentTick() + (hasRestarts ? 850 : 200);
    ComponentDefinition counter =
        Probes.createDefinition(
            "a-relay",
            "1",
            "source",
            200,
            Map.of(
                "first_tick",
                Long.toString(firstTick),
                "first_output_tick",
                Long.toString(hasRestarts ? firstTick : 0)));
    DefectiveArtifact.uploadJar(testbed);
    ComponentDefinition monitor =
        DefectiveArtifact.createDefinition(
            Probes.createProbe("b-relay", 1, "source").definition(),
            1,
            hasEarlierFailure ? Defect.DIVERGE_IN_OUTPUT : Defect.NONE,
            firstTick - 100);
    fixture.applyNetwork(
        Probes.createNetwork(
            Probes.createProbe("source", 1, "a", 0, 1, 2),
            new ComponentSpec(monitor, 3, HOSTS),
            new ComponentSpec(
                counter.withArtifact(sha256), replicaCount, HOSTS.subList(3 - replicaCount, 3))));
    if (hasRestarts) {
      restartAfterCut(restartedHosts);
    }
    assertThat(testbed.getCurrentTick()).isLessThan(firstTick);
    fixture.runUntilJustBefore(firstTick + 40);
    int earlierCount = hasEarlierFailure ? 1 : 0;
    assertThat(fixture.simulation.getPathCount(Resolution.Kind.COMPONENT_FAILED))
        .isEqualTo(earlierCount);

    corruptInputsOfTwoWorkers();
    waitForResolutions(Resolution.Kind.RECOMPUTATION_STARTED, earlierCount + 1);
    fixture.runSeconds(3);

    List<Long> counts =
        testbed.feed.getResults().values().stream()
            .filter(result -> result.tick() >= firstTick && result.substation().equals("a"))
            .flatMap(result -> Stream.ofNullable(result.command()))
            .map(
                command ->
                    ByteBuffer.wrap(command.payload()).order(ByteOrder.LITTLE_ENDIAN).getLong())
            .sorted()
            .toList();
    assertThat(counts)
        .isNotEmpty()
        .isEqualTo(LongStream.rangeClosed(1, counts.size()).boxed().toList());
    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, earlierCount + 1);
  }

  /** The consumer's replicas compute one output for the three differing inputs. */
  @Test
  void transientFaultOfAProducerFailsNoConsumer() {
    byte[] jar = DefectiveArtifact.createJar(ThresholdType.class);
    String sha256 = Sha256.computeHex(jar);
    testbed.callLeader(service -> service.storeArtifact(sha256, jar));
    long faultTick = testbed.getCurrentTick() + 150;
    ComponentDefinition filter =
        Probes.createDefinition(
            "filter", "1", "a", 200, Map.of("fault_tick", Long.toString(faultTick)));
    ComponentDefinition threshold =
        Probes.createDefinition("a-relay", "1", "filter", 200, Map.of());
    fixture.applyNetwork(
        Probes.createNetwork(
            new ComponentSpec(filter.withArtifact(sha256), 3, HOSTS),
            new ComponentSpec(threshold.withArtifact(sha256), 3, HOSTS)));

    waitForResolutions(Resolution.Kind.RECOMPUTATION_STARTED, 1);
    fixture.runSeconds(3);

    assertThat(testbed.feed.getResults().values()).noneMatch(CycleResult::hasFailed);
    assertThat(testbed.isHealthy()).isTrue();
  }

  @Test
  void manyCausesAreFailedByOneResolutionWithSmallMessages() {
    IntSummaryStatistics messageSizes = fixture.measureControlMessages();
    long defectTick = startNetwork(HOSTS, Long.BYTES) + 550;
    fixture.applyNetwork(createCauses(2, Defect.DIVERGE_IN_FIELD, defectTick));
    fixture.runUntilJustBefore(defectTick);
    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1);
    fixture.runSeconds(5);

    fixture.applyNetwork(createCauses(3, Defect.NONE, 0));
    fixture.runSeconds(1);

    assertThat(fixture.simulation.getPathCount(Resolution.Kind.RECOMPUTATION_STARTED)).isOne();
    assertThat(messageSizes.getMax()).isLessThan(300_000);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  /** The command reads all the components. */
  private static Network createCauses(int version, Defect defect, long defectTick) {
    List<ComponentSpec> components = new ArrayList<>();
    for (int index = 100; index < 320; index++) {
      ComponentDefinition probe = Probes.createDefinition("cause-" + index, "1", "a", 10, Map.of());
      components.add(
          new ComponentSpec(
              DefectiveArtifact.createDefinition(probe, version, defect, defectTick), 3, HOSTS));
    }
    ComponentDefinition relay =
        new ComponentDefinition(
            "a-relay",
            "probe",
            null,
            "1",
            components.stream().map(ComponentSpec::name).toList(),
            List.of(),
            200,
            new TreeMap<>(Map.of("state_bytes", "8192")),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    components.add(new ComponentSpec(relay, 3, HOSTS));
    return Probes.createNetwork(components.toArray(ComponentSpec[]::new));
  }

  @Test
  void messagesDoNotGrowWithTheTicksSinceTheCut() {
    IntSummaryStatistics messageSizes = fixture.measureControlMessages();
    long defectTick = startNetwork(HOSTS, Long.BYTES) + 550;
    List<ComponentSpec> components =
        new ArrayList<>(
            createNetwork(HOSTS, 2, Defect.DIVERGE_IN_FIELD, defectTick, Long.BYTES).components());
    components.addAll(createConsumers(80));
    fixture.applyNetwork(Probes.createNetwork(components.toArray(ComponentSpec[]::new)));
    fixture.runUntilJustBefore(defectTick);
    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1);

    // One byte for each of the 550 steps of each consumer would exceed this.
    assertThat(messageSizes.getMax()).isLessThan(80 * 550);
  }

  @Test
  void secondNondeterministicStageBehindOneConsumer() {
    checkSecondStage(1);
  }

  @Test
  void secondNondeterministicStageBehindManyConsumers() {
    checkSecondStage(80);
  }

  private void checkSecondStage(int consumerCount) {
    long defectTick = startNetwork(HOSTS, Long.BYTES) + 550;
    fixture.applyNetwork(createStages(consumerCount, 2, Defect.DIVERGE_IN_FIELD, defectTick));
    fixture.runUntilJustBefore(defectTick);
    waitForResolutions(Resolution.Kind.COMPONENT_FAILED, 1);
    fixture.runSeconds(5);

    fixture.applyNetwork(createStages(consumerCount, 3, Defect.NONE, 0));
    fixture.runSeconds(1);

    new HistoryChecker(testbed).checkHistory(fixture.activations);
  }

  private static Network createStages(
      int consumerCount, int version, Defect defect, long defectTick) {
    List<ComponentSpec> components = new ArrayList<>();
    components.add(createSource(HOSTS, version, defect, defectTick, Long.BYTES));
    components.addAll(createConsumers(consumerCount));
    ComponentDefinition second = Probes.createProbe("second", version, "consumer-0").definition();
    components.add(
        new ComponentSpec(
            DefectiveArtifact.createDefinition(second, version, defect, defectTick), 3, HOSTS));
    components.add(Probes.createProbe("a-relay", 1, "second", 0, 1, 2));
    return Probes.createNetwork(components.toArray(ComponentSpec[]::new));
  }

  private static List<ComponentSpec> createConsumers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index -> Probes.createDefinition("consumer-" + index, "1", "source", 10, Map.of()))
        .map(
            probe ->
                new ComponentSpec(
                    DefectiveArtifact.createDefinition(probe, 1, Defect.NONE, 0), 3, HOSTS))
        .toList();
  }

  /** Returns the tick of the first cut. */
  private long startNetwork(List<String> sourceHosts, int outputBytes) {
    DefectiveArtifact.uploadJar(testbed);
    fixture.applyNetwork(createNetwork(sourceHosts, 1, Defect.NONE, 0, outputBytes));
    fixture.waitForCutAfter(0);
    return fixture.fetchCutTick();
  }

  /** The three replicas then differ at one tick, but not when they recompute it. */
  private void corruptInputsOfTwoWorkers() {
    Map<String, Byte> masks = Map.of("worker-0", (byte) 1, "worker-1", (byte) 2);
    AtomicLong corruptedTick = new AtomicLong();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              if (sender.startsWith("gateway")
                  && message instanceof StreamMessage.Entries(byte[] batch, int sizeBytes)
                  && masks.containsKey(receiver)
                  && endsWithLastInput(batch, sizeBytes)) {
                corruptedTick.compareAndSet(0, testbed.getCurrentTick());
                if (corruptedTick.get() == testbed.getCurrentTick()) {
                  batch[sizeBytes - 1] ^= masks.get(receiver);
                }
              }
              return true;
            });
  }

  private boolean endsWithLastInput(byte[] batch, int sizeBytes) {
    byte[] payload =
        testbed
            .feed
            .getSentPayloads()
            .get(new SubstationFeed.CycleId("a", testbed.getCurrentTick()));
    return payload != null
        && payload.length > 0
        && sizeBytes >= payload.length
        && Arrays.equals(batch, sizeBytes - payload.length, sizeBytes, payload, 0, payload.length);
  }

  private void waitForResolutions(Resolution.Kind kind, int count) {
    testbed.waitUntil(
        () -> fixture.simulation.getPathCount(kind) >= count,
        () -> "fewer than %d resolutions are of kind %s".formatted(count, kind));
  }

  private void expectNetwork(int index, Network network) {
    fixture.activations.set(
        index, new Activation(network, fixture.activations.get(index).status()));
  }

  private static Network createNetwork(
      List<String> sourceHosts, int version, Defect defect, long defectTick, int outputBytes) {
    return Probes.createNetwork(
        createSource(sourceHosts, version, defect, defectTick, outputBytes),
        Probes.createProbe("a-relay", 1, "source", 0, 1, 2));
  }

  private static ComponentSpec createSource(
      List<String> hosts, int version, Defect defect, long defectTick, int outputBytes) {
    ComponentDefinition probe = Probes.createProbe("source", version, "a").definition();
    return new ComponentSpec(
        DefectiveArtifact.createDefinition(probe, version, defect, defectTick, outputBytes),
        hosts.size(),
        hosts);
  }
}
