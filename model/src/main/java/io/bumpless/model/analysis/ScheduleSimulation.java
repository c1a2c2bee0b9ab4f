package io.bumpless.model.analysis;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of the workers' scheduler on declared costs: no preemption, the lowest tick first,
 * arrival order within a tick, and messages sent and read only between slices.
 */
final class ScheduleSimulation {
  private record Event(long timeUs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeUs, other.timeUs);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  /** One component at one tick. */
  private record Output(List<Step> copies, int neededCount, List<Input> readers) {}

  private static final class Input {
    final Step step;
    int missingCount;
    boolean isComplete;

    Input(Step step, int missingCount) {
      this.step = step;
      this.missingCount = missingCount;
      step.pendingCount++;
    }
  }

  private static final class Step implements Comparable<Step> {
    final Processor processor;
    final Output output;
    final int tick;
    final long costUs;
    int pendingCount;
    long sequence;
    long deliveredUs;
    @Nullable Input nextTickState;

    Step(Processor processor, Output output, int tick, long costUs) {
      this.processor = processor;
      this.output = output;
      this.tick = tick;
      this.costUs = costUs;
    }

    @Override
    public int compareTo(Step other) {
      int order = Integer.compare(tick, other.tick);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private static final class Processor {
    final WorkerDemand worker;
    final List<Input> inbox = new ArrayList<>();
    final Queue<Step> readySteps = new PriorityQueue<>();
    List<Input> newestBatch = List.of();
    long newestArrivalUs;
    boolean isTurnScheduled;

    Processor(WorkerDemand worker) {
      this.worker = worker;
    }
  }

  private final CostModel costs;
  private final Scenario scenario;
  private final Map<String, Processor> processors = new HashMap<>();
  private final Queue<Event> events = new PriorityQueue<>();
  private final Set<String> soleHosts;
  private long nowUs;
  private long nextSequence;

  private ScheduleSimulation(CostModel costs, List<JobGraph> graphs, Scenario scenario) {
    soleHosts =
        graphs.stream()
            .flatMap(graph -> graph.getComponents().stream())
            .filter(replicas -> replicas.jobs.size() == 1)
            .map(replicas -> replicas.jobs.getFirst().worker.name)
            .collect(Collectors.toSet());
    this.costs = costs;
    this.scenario = scenario;
  }

  /**
   * Runs one tick for each of {@code graphs}, and returns each substation's least margin to its
   * deadline. A worker that has the only replica of a component is never lost.
   */
  static Map<String, Long> computeMarginsUs(
      CostModel costs, List<JobGraph> graphs, Scenario scenario) {
    ScheduleSimulation simulation = new ScheduleSimulation(costs, graphs, scenario);
    List<Map<String, Output>> ticks = new ArrayList<>();
    for (JobGraph graph : graphs) {
      ticks.add(
          simulation.addTick(graph, ticks.size(), ticks.isEmpty() ? Map.of() : ticks.getLast()));
    }
    simulation.runEvents();
    Map<String, Long> marginsUs = new HashMap<>();
    for (int tick = 0; tick < ticks.size(); tick++) {
      Mode mode = graphs.get(tick).getMode();
      long deadlineUs = mode.timing().getStartUs(tick) + mode.timing().deadlineUs();
      for (SubstationSpec substation : mode.substations()) {
        Output command = requireNonNull(ticks.get(tick).get(substation.commandFrom()));
        long[] timesUs = command.copies().stream().mapToLong(step -> step.deliveredUs).toArray();
        Arrays.sort(timesUs);
        marginsUs.merge(
            substation.name(), deadlineUs - timesUs[command.neededCount() - 1], Math::min);
      }
    }
    return marginsUs;
  }

  private Map<String, Output> addTick(JobGraph graph, int tick, Map<String, Output> previousTick) {
    Map<String, Output> outputs = new HashMap<>();
    for (Replicas replicas : graph.getComponents()) {
      String name = replicas.spec.name();
      outputs.put(name, createOutput(replicas, tick, previousTick.get(name)));
    }
    Timing timing = graph.getMode().timing();
    Map<String, Long> sealedTimesUs = new HashMap<>();
    for (SubstationSpec substation : graph.getMode().substations()) {
      long offsetUs = scenario.getSealedUs(substation, tick, costs.getSealedUs(timing));
      sealedTimesUs.put(substation.name(), timing.getStartUs(tick) + offsetUs);
    }
    for (Replicas replicas : graph.getComponents()) {
      for (Step step : requireNonNull(outputs.get(replicas.spec.name())).copies()) {
        for (String name : replicas.spec.definition().inputs()) {
          Output producer = outputs.get(name);
          if (producer != null) {
            producer.readers().add(new Input(step, producer.neededCount()));
          } else {
            long hopUs =
                scenario.getDurationUs(costs.getGatewayHopUs(step.processor.worker.zoneIndex));
            sendCopy(new Input(step, 1), requireNonNull(sealedTimesUs.get(name)) + hopUs);
          }
        }
      }
    }
    return outputs;
  }

  private Output createOutput(Replicas replicas, int tick, @Nullable Output previous) {
    Output output = new Output(new ArrayList<>(), replicas.isVoted ? 2 : 1, new ArrayList<>());
    for (Job job : replicas.jobs) {
      if (!soleHosts.contains(job.worker.name) && scenario.isLost(job.worker.name)) {
        continue;
      }
      Processor processor =
          processors.computeIfAbsent(job.worker.name, _ -> new Processor(job.worker));
      Step step = new Step(processor, output, tick, scenario.getDurationUs(job.costUs));
      output.copies().add(step);
      for (Step previousStep : previous == null ? List.<Step>of() : previous.copies()) {
        if (previousStep.processor == processor) {
          previousStep.nextTickState = new Input(step, 1);
        }
      }
    }
    return output;
  }

  private void runEvents() {
    while (!events.isEmpty()) {
      Event event = events.remove();
      nowUs = event.timeUs();
      event.action().run();
    }
  }

  /** Copies that arrive together share an event, as they share a message. */
  private void sendCopy(Input input, long arrivalUs) {
    Processor processor = input.step.processor;
    if (processor.newestBatch.isEmpty() || processor.newestArrivalUs != arrivalUs) {
      List<Input> batch = new ArrayList<>();
      processor.newestBatch = batch;
      processor.newestArrivalUs = arrivalUs;
      events.add(new Event(arrivalUs, nextSequence++, () -> receiveBatch(processor, batch)));
    }
    processor.newestBatch.add(input);
  }

  private void receiveBatch(Processor processor, List<Input> batch) {
    processor.inbox.addAll(batch);
    batch.clear();
    if (!processor.isTurnScheduled) {
      scheduleTurn(processor, nowUs);
    }
  }

  private void scheduleTurn(Processor processor, long timeUs) {
    processor.isTurnScheduled = true;
    events.add(new Event(timeUs, nextSequence++, () -> runTurn(processor)));
  }

  private void runTurn(Processor processor) {
    processor.isTurnScheduled = false;
    processor.inbox.forEach(this::receiveCopy);
    processor.inbox.clear();
    Queue<Step> ready = processor.readySteps;
    List<Step> slice = new ArrayList<>();
    long endUs = nowUs;
    long sliceCostUs = 0;
    while (!ready.isEmpty()
        && endUs < nowUs + CostModel.SLICE_US
        && (slice.isEmpty() || ready.element().tick <= slice.getFirst().tick)) {
      Step step = ready.remove();
      slice.add(step);
      sliceCostUs += step.costUs;
      endUs = nowUs + processor.worker.getDurationUs(sliceCostUs);
      finishStep(step);
    }
    for (Step step : slice) {
      sendOutput(step, endUs);
    }
    if (!slice.isEmpty()) {
      scheduleTurn(processor, endUs);
    }
  }

  private void finishStep(Step step) {
    for (Input reader : step.output.readers()) {
      if (reader.step.processor == step.processor) {
        completeInput(reader);
      }
    }
    if (step.nextTickState != null) {
      completeInput(step.nextTickState);
    }
  }

  private void sendOutput(Step step, long sentUs) {
    int zoneIndex = step.processor.worker.zoneIndex;
    step.deliveredUs = sentUs + scenario.getDurationUs(costs.getDeliveryUs(zoneIndex));
    for (Input reader : step.output.readers()) {
      if (reader.step.processor != step.processor) {
        long hopUs = costs.getHopUs(zoneIndex, reader.step.processor.worker.zoneIndex);
        sendCopy(reader, sentUs + scenario.getDurationUs(hopUs));
      }
    }
  }

  private void receiveCopy(Input input) {
    if (--input.missingCount == 0) {
      completeInput(input);
    }
  }

  private void completeInput(Input input) {
    if (input.isComplete) {
      return;
    }
    input.isComplete = true;
    if (--input.step.pendingCount == 0) {
      input.step.sequence = nextSequence++;
      input.step.processor.readySteps.add(input.step);
    }
  }
}
