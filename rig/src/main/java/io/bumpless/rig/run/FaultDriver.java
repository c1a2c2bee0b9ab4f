package io.bumpless.rig.run;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.NodeRole;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.fault.FaultInjector;
import io.bumpless.rig.history.FaultRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Resolves the nodes of a scenario's faults, and starts and ends each fault on time. */
final class FaultDriver {
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(250);

  private final Scenario scenario;
  private final FaultInjector injector;
  private final OperatorClient operator;
  private final BackgroundTasks tasks;
  private final CountDownLatch diskCopies = new CountDownLatch(1);
  private String leader;
  private boolean hasLoadEnded;

  FaultDriver(
      Scenario scenario, FaultInjector injector, OperatorClient operator, BackgroundTasks tasks) {
    this.scenario = scenario;
    this.injector = injector;
    this.operator = operator;
    this.tasks = tasks;
    this.leader = scenario.cluster().getNames(NodeRole.MANAGER).getFirst();
  }

  /**
   * Starts what the faults depend on: the disk copies at {@code copyTimeUs}, and leader polling.
   */
  void prepareFaults(long copyTimeUs) {
    tasks.runConcurrently("copying data directories", () -> copyDisks(copyTimeUs));
    if (scenario.getFaults().stream()
        .anyMatch(fault -> fault.nodes().contains(Action.Fault.MANAGER_LEADER))) {
      tasks.runConcurrently("polling the leader", this::pollLeader);
    }
  }

  synchronized void startFault(Action.Fault fault) {
    if (hasLoadEnded) {
      return;
    }
    updateLeader();
    List<String> nodes =
        fault.nodes().stream()
            .map(node -> node.equals(Action.Fault.MANAGER_LEADER) ? leader : node)
            .toList();
    FaultInjector.Injection injection = injector.startFault(fault.effect(), nodes);
    if (fault.durationUs().isPresent()) {
      long endUs = WallClock.getUnixUs() + fault.durationUs().getAsLong();
      tasks.runConcurrently("ending a fault", () -> endFault(fault, injection, endUs));
    }
  }

  /** Undoes the faults in progress, starts no further ones, and returns the record of all. */
  synchronized List<FaultRecord> endAllFaults() throws IOException, InterruptedException {
    hasLoadEnded = true;
    diskCopies.await();
    return injector.endAllFaults();
  }

  private void endFault(Action.Fault fault, FaultInjector.Injection injection, long endUs)
      throws IOException, InterruptedException {
    WallClock.sleepUntil(endUs);
    if (fault.effect().needsDiskCopy()) {
      diskCopies.await();
    }
    injector.endFault(injection);
  }

  private void copyDisks(long copyTimeUs) throws IOException, InterruptedException {
    try {
      WallClock.sleepUntil(copyTimeUs);
      injector.copyDisks(scenario);
    } finally {
      diskCopies.countDown();
    }
  }

  private void pollLeader() throws IOException, InterruptedException {
    while (true) {
      operator.listChanges(Integer.MAX_VALUE);
      updateLeader();
      Thread.sleep(LEADER_POLL_INTERVAL);
    }
  }

  private synchronized void updateLeader() {
    leader = operator.getKnownLeader().orElse(leader);
  }
}
