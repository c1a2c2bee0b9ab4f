package io.bumpless.worker.replica;

import io.bumpless.protocol.Message;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A simulated node that only provides its environment. */
final class IdleNode implements Role {
  static Environment startWorker(Simulation simulation) {
    List<Environment> environments = new ArrayList<>();
    simulation
        .addNode(
            "worker",
            environment -> {
              environments.add(environment);
              return new IdleNode();
            })
        .start();
    simulation.runFor(Duration.ofMillis(1));
    return environments.getFirst();
  }

  @Override
  public void start() {}

  @Override
  public void handleMessage(String sender, Message message) {}

  @Override
  public boolean finishTurn() {
    return false;
  }
}
