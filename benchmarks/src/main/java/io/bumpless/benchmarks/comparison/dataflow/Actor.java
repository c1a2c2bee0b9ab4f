package io.bumpless.benchmarks.comparison.dataflow;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.model.ComponentDefinition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A component with a queue for each input. Any thread may call it; it runs on {@code executor}. */
final class Actor {
  /** Receives each output, in tick order. */
  interface Publisher {
    void publishOutput(String producer, long tick, byte[] payload);
  }

  private final String name;
  private final Executor executor;
  private final Publisher publisher;
  private final Map<String, Queue<byte[]>> inputQueues = new HashMap<>();
  private RunningComponent component;
  private long nextTick;
  private long stopTick = Long.MAX_VALUE;
  private CompletableFuture<RunningComponent> stoppedComponent = new CompletableFuture<>();

  Actor(RunningComponent component, long firstTick, Executor executor, Publisher publisher) {
    ComponentDefinition definition = component.instance().getDefinition();
    this.name = definition.name();
    this.component = component;
    this.nextTick = firstTick;
    this.executor = executor;
    this.publisher = publisher;
    definition.inputs().forEach(input -> inputQueues.put(input, new ArrayDeque<>()));
  }

  void receiveInput(String producer, byte[] payload) {
    executor.execute(
        () -> {
          getQueue(producer).add(payload);
          runReadySteps();
        });
  }

  /** Stops before {@code tick}. The caller owns the resulting component until it resumes this. */
  CompletableFuture<RunningComponent> stopBefore(long tick) {
    CompletableFuture<RunningComponent> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          stopTick = tick;
          stoppedComponent = result;
          runReadySteps();
        });
    return result;
  }

  void resumeWith(RunningComponent successor) {
    executor.execute(
        () -> {
          component = successor;
          stopTick = Long.MAX_VALUE;
          runReadySteps();
        });
  }

  /** Frees the state. Call it after {@code executor} has terminated. */
  void closeState() {
    component.state().close();
  }

  private void runReadySteps() {
    while (nextTick < stopTick && inputQueues.values().stream().noneMatch(Queue::isEmpty)) {
      byte[] output = component.runStep(nextTick, producer -> getQueue(producer).remove());
      publisher.publishOutput(name, nextTick++, output);
    }
    if (nextTick == stopTick) {
      stoppedComponent.complete(component);
    }
  }

  private Queue<byte[]> getQueue(String producer) {
    return requireNonNull(inputQueues.get(producer));
  }
}
