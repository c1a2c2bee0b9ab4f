package io.bumpless.benchmarks.comparison.dataflow;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.benchmarks.comparison.Strategy;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** A network of {@link Actor}s under load, with one thread for each worker of the scenario. */
final class Dataflow implements Strategy.RunningNetwork {
  /** Applies a change, given its replacements by component name. */
  interface Procedure {
    Strategy.Activation applyChange(Dataflow dataflow, Map<String, Replacement> replacements);
  }

  /** Components that stop before {@code tick}. Each future completes when its component has. */
  record Stop(long tick, Map<String, CompletableFuture<RunningComponent>> components) {}

  private final CycleLog log;
  private final Procedure procedure;
  private final NetworkGraph graph;
  private final Map<String, List<SubstationSpec>> substationsByProducer;
  private final List<ExecutorService> workers = new ArrayList<>();
  private final Map<String, Actor> actors = new HashMap<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread loadThread;
  private Network network;
  private long nextTick;

  Dataflow(Load load, CycleLog log, Procedure procedure) {
    this.log = log;
    this.procedure = procedure;
    network = load.getInitialNetwork();
    graph = new NetworkGraph(network);
    substationsByProducer =
        network.substations().stream().collect(Collectors.groupingBy(SubstationSpec::commandFrom));
    nextTick = load.firstTick();
    List<String> workerNames = load.scenario().cluster().getNames(NodeRole.WORKER);
    workerNames.forEach(_ -> workers.add(createWorker()));
    for (ComponentSpec spec : network.components()) {
      int workerIndex =
          spec.nodes().isEmpty()
              ? actors.size() % workers.size()
              : workerNames.indexOf(spec.nodes().getFirst());
      RunningComponent component =
          RunningComponent.createInitial(RunningComponent.loadInstance(spec));
      actors.put(
          spec.name(),
          new Actor(component, nextTick, workers.get(workerIndex), this::publishOutput));
    }
    loadThread = Thread.ofPlatform().daemon().start(() -> sendLoad(load));
  }

  @Override
  public Callable<Strategy.Activation> prepareChange(Network target) {
    Map<String, Replacement> replacements =
        NetworkDiff.compute(network, target).components().stream()
            .collect(Collectors.toMap(NetworkDiff.ComponentEdit::name, Replacement::fromEdit));
    network = target;
    return () -> procedure.applyChange(this, replacements);
  }

  NetworkGraph getGraph() {
    return graph;
  }

  /** Stops the components {@code names} before the first tick whose inputs are not yet sent. */
  synchronized Stop stopComponents(Set<String> names) {
    return new Stop(
        nextTick,
        names.stream()
            .collect(Collectors.toMap(name -> name, name -> getActor(name).stopBefore(nextTick))));
  }

  void resumeComponent(String name, RunningComponent component) {
    getActor(name).resumeWith(component);
  }

  @Override
  public void close() throws InterruptedException {
    stopSignal.countDown();
    loadThread.join();
    workers.forEach(ExecutorService::close);
    actors.values().forEach(Actor::closeState);
  }

  private void sendLoad(Load load) {
    try {
      load.sendTicks(load.firstTick(), stopSignal, this::publishInputs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void publishInputs(long tick, Map<String, byte[]> payloads) {
    payloads.forEach((substation, payload) -> publishOutput(substation, tick, payload));
    nextTick = tick + 1;
  }

  private void publishOutput(String producer, long tick, byte[] payload) {
    graph.getConsumers(producer).forEach(name -> getActor(name).receiveInput(producer, payload));
    for (SubstationSpec substation : substationsByProducer.getOrDefault(producer, List.of())) {
      log.recordCommand(substation.name(), tick, payload);
    }
  }

  private Actor getActor(String name) {
    return requireNonNull(actors.get(name));
  }

  /** A worker that is closed discards the outputs of those that still run. */
  private static ExecutorService createWorker() {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
