package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.PlacedNetworks;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.Fragments;
import io.bumpless.model.plan.Replication;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs ticks of a mode by the workers' rules, with random sealing, hop and step times up to their
 * bounds. It shares only the cost model and the fragments with the analysis.
 */
final class ScheduleSimulation {
  private static final int TICK_COUNT = 8;

  private record Event(long timeUs, int sequence, Runnable action) {}

  private static final class Run {
    final Fragments.Fragment fragment;
    final String worker;
    final int tick;
    final List<Consumer<String>> receivers = new ArrayList<>();
    int pendingInputCount;
    int nextStepIndex;

    Run(Fragments.Fragment fragment, String worker, int tick) {
      this.fragment = fragment;
      this.worker = worker;
      this.tick = tick;
    }
  }

  private final CostModel costs;
  private final Mode mode;
  private final Map<String, Mode.Task> tasks;
  private final String lostWorker;
  private final Random random;
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeUs).thenComparingInt(Event::sequence));
  private final List<Run> readyRuns = new ArrayList<>();
  private final Set<String> busyWorkers = new HashSet<>();
  private final Map<String, Long> marginsUs = new HashMap<>();
  private final Map<Fragments.Fragment, List<Run>> latestRuns = new HashMap<>();
  private int eventCount;
  private long nowUs;

  ScheduleSimulation(CostModel costs, Mode mode, String lostWorker, Random random) {
    this.costs = costs;
    this.mode = mode;
    this.lostWorker = lostWorker;
    this.random = random;
    tasks = mode.indexTasks();
  }

  /** Returns the least margin of each substation that gets commands. */
  Map<String, Long> computeMarginsUs() {
    IntStream.range(0, TICK_COUNT).forEach(this::addTick);
    while (!events.isEmpty()) {
      nowUs = events.element().timeUs;
      events.remove().action.run();
    }
    return marginsUs;
  }

  private void addTick(int tick) {
    Map<String, List<Run>> runsByName = new HashMap<>();
    mode.splitIntoRegions().forEach(region -> addRegion(region, tick, runsByName));
    long deadlineUs = tick * CostModel.getPeriodUs(mode.timing()) + mode.timing().deadlineUs();
    for (SubstationSpec substation : mode.substations()) {
      subscribe(
          requireNonNull(runsByName.get(substation.commandFrom())),
          Replication.getQuorum(getHosts(substation.commandFrom()).size()),
          costs::getDeliveryUs,
          () -> marginsUs.merge(substation.name(), deadlineUs - nowUs, Math::min));
    }
  }

  private void addRegion(List<Mode.Task> region, int tick, Map<String, List<Run>> runsByName) {
    for (Fragments.Fragment fragment : PlacedNetworks.partitionRegion(region)) {
      List<Run> runs =
          getHosts(fragment.steps().getFirst().name()).stream()
              .map(host -> new Run(fragment, host, tick))
              .toList();
      List<Run> previousRuns = latestRuns.put(fragment, runs);
      for (int index = 0; previousRuns != null && index < runs.size(); index++) {
        Run run = runs.get(index);
        run.pendingInputCount++;
        previousRuns.get(index).receivers.add(_ -> receiveInput(run));
      }
      Set<String> inputs = new TreeSet<>();
      fragment.steps().forEach(step -> inputs.addAll(step.inputs()));
      fragment.steps().forEach(step -> inputs.remove(step.name()));
      fragment.steps().forEach(step -> runsByName.put(step.name(), runs));
      for (Run run : runs) {
        inputs.forEach(
            input -> addInput(run, runsByName.get(input), PlacedNetworks.isPipelined(region)));
      }
    }
  }

  private void addInput(Run run, @Nullable List<Run> producers, boolean isPipelined) {
    run.pendingInputCount++;
    String zone = costs.getZone(run.worker);
    if (producers == null) {
      long sealedUs = costs.getSealedUs(mode.timing()) + costs.getSealedInputHopUs(zone, false);
      scheduleEvent(
          run.tick * CostModel.getPeriodUs(mode.timing()) + drawDurationUs(sealedUs),
          () -> receiveInput(run));
      return;
    }
    List<Run> local =
        producers.stream().filter(producer -> producer.worker.equals(run.worker)).toList();
    if (!local.isEmpty()) {
      local.getFirst().receivers.add(_ -> receiveInput(run));
      return;
    }
    int replicaIndex = getHosts(run.fragment.steps().getFirst().name()).indexOf(run.worker);
    List<Run> sources = isPipelined ? List.of(producers.get(replicaIndex)) : producers;
    subscribe(
        sources,
        Replication.getQuorum(sources.size()),
        sourceZone -> costs.getHopUs(sourceZone, zone),
        () -> receiveInput(run));
  }

  private void subscribe(
      List<Run> sources, int quorum, ToLongFunction<String> hopsUsByZone, Runnable onQuorum) {
    Set<String> senders = new HashSet<>();
    for (Run source : sources) {
      source.receivers.add(
          sender ->
              scheduleEvent(
                  drawDurationUs(hopsUsByZone.applyAsLong(costs.getZone(sender))),
                  () -> {
                    if (senders.add(sender) && senders.size() == quorum) {
                      onQuorum.run();
                    }
                  }));
    }
  }

  private void receiveInput(Run run) {
    if (--run.pendingInputCount == 0 && !run.worker.equals(lostWorker)) {
      readyRuns.add(random.nextInt(readyRuns.size() + 1), run);
      startStep(run.worker);
    }
  }

  private void startStep(String worker) {
    Optional<Run> next =
        readyRuns.stream()
            .filter(run -> run.worker.equals(worker))
            .min(
                Comparator.<Run>comparingInt(run -> run.tick)
                    .thenComparingLong(run -> -run.fragment.priority()));
    if (next.isPresent() && busyWorkers.add(worker)) {
      Run run = next.get();
      long stepUs =
          CostModel.getStepUs(
              requireNonNull(tasks.get(run.fragment.steps().get(run.nextStepIndex).name()))
                  .wcetUs());
      scheduleEvent(drawDurationUs(stepUs), () -> finishStep(run));
    }
  }

  private void finishStep(Run run) {
    if (++run.nextStepIndex == run.fragment.steps().size()) {
      readyRuns.remove(run);
      run.receivers.forEach(receiver -> receiver.accept(run.worker));
    }
    busyWorkers.remove(run.worker);
    startStep(run.worker);
  }

  private List<String> getHosts(String name) {
    return requireNonNull(tasks.get(name)).hosts();
  }

  private long drawDurationUs(long maxUs) {
    return random.nextInt(4) == 0 ? random.nextLong(maxUs + 1) : maxUs;
  }

  private void scheduleEvent(long delayUs, Runnable action) {
    events.add(new Event(nowUs + delayUs, eventCount++, action));
  }
}
