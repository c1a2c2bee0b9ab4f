package io.bumpless.manager.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StateRelayTest {
  private static final long PART_TIME_NS = 900_000_000;

  private interface MessageHandler extends Role {
    @Override
    default void start() {}

    @Override
    default boolean finishTurn() {
      return false;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final CompletableFuture<StateRelay> relay = new CompletableFuture<>();

  @Test
  void readsEveryPartFromWorkerThatIsSlowerThanRetryInterval() {
    simulation.addNode("worker", StateRelayTest::createSlowWorker).start();
    SimulatedNode manager = simulation.addNode("manager", this::createManager);
    manager.start();

    for (long partIndex = 0; partIndex < 20; partIndex++) {
      var operation = new StateOperation.ReadExport(1, partIndex * StateOperation.PART_BYTES);
      CompletableFuture<StateOperation> submission = new CompletableFuture<>();
      CompletableFuture<StateResult> result =
          submission.thenCompose(submitted -> relay.join().sendOperation("worker", submitted));
      manager.execute(() -> submission.complete(operation));
      simulation.runUntil(result::isDone, Duration.ofSeconds(10));

      assertThat(result).as("partIndex=%d", partIndex).isCompleted();
    }
  }

  private MessageHandler createManager(Environment environment) {
    relay.complete(new StateRelay(environment));
    return (_, message) -> relay.join().handleReply((WorkerReport.StateReply) message);
  }

  /** Returns a worker that answers one request per {@link #PART_TIME_NS}, in arrival order. */
  private static MessageHandler createSlowWorker(Environment environment) {
    Queue<Long> requestIds = new ArrayDeque<>();
    Runnable answerRequest =
        () -> {
          if (!requestIds.isEmpty()) {
            StateResult result = new StateResult.Completed(new byte[0]);
            environment
                .transport()
                .send("manager", new WorkerReport.StateReply(requestIds.remove(), result));
          }
        };
    environment.scheduler().scheduleRepeating(PART_TIME_NS, answerRequest);
    return (_, message) -> requestIds.add(((WorkerCommand.StateRequest) message).requestId());
  }
}
