package io.bumpless.runtime.simulation;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run of a role, from a start to a crash: its event loop, executors, clocks and transport. */
final class SimulatedProcess implements Scheduler, Clock, Transport {

  private final Simulation simulation;
  private final SimulatedNode node;
  private final SplittableRandom random;
  private final long monotonicOriginNs;
  private final long[] laneIdleNs = new long[Executor.values().length];
  private final Deque<Runnable> suspendedActions = new ArrayDeque<>();
  private final Deque<Action> blockedActions = new ArrayDeque<>();
  private final List<Runnable> unflushedSends = new ArrayList<>();
  private @Nullable Role role;
  private long busyUntilNs;
  private long cpuNs;

  /** What the running task has charged off the event loop. */
  private long taskCpuNs;

  private int stallCount;
  private boolean isOnEventLoop;
  private boolean isPaused;
  private boolean isTurnOpen;

  SimulatedProcess(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    random = simulation.splitRandom();
    monotonicOriginNs = simulation.getNowNs() - 1;
  }

  void startRole(Function<Environment, ? extends Role> roleFactory) {
    Environment environment =
        new Environment(
            node.getName(),
            this,
            this,
            this,
            node.getStorage(),
            random.split(),
            simulation::countPath,
            node.createTracer(this));
    runOnEventLoop(
        () -> {
          role = roleFactory.apply(environment);
          role.start();
          openTurn();
        });
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    runSuspendedActions();
  }

  void stall(long durationNs) {
    stallCount++;
    simulation.schedule(
        durationNs,
        () -> {
          stallCount--;
          runSuspendedActions();
        });
  }

  void deliverMessage(String sender, Message message) {
    runInTurn(
        () -> {
          occupyEventLoop(node.getMessageCpuNs());
          requireNonNull(role).handleMessage(sender, message);
        });
  }

  @Override
  public void schedule(long delayNs, Runnable action) {
    simulation.schedule(getBusyNs() + Math.max(delayNs, 1000), () -> runInTurn(action));
  }

  @Override
  public <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion) {
    long halfNs = 1 + random.nextLong(node.getMaxTaskNs()) / 2;
    long effectDelayNs =
        Math.max(laneIdleNs[executor.ordinal()] - simulation.getNowNs(), getBusyNs()) + halfNs;
    laneIdleNs[executor.ordinal()] = simulation.getNowNs() + effectDelayNs + halfNs;
    // The effect and the completion are separate events, so that a crash can fall between them.
    List<T> result = new ArrayList<>(1);
    simulation.schedule(effectDelayNs, () -> runTask(() -> result.add(task.call())));
    simulation.schedule(
        effectDelayNs + halfNs, () -> runInTurn(() -> onCompletion.accept(result.getFirst())));
  }

  /** Without a step time factor, a task takes a random part of what it charges. */
  @Override
  public Preemptible startPreemptible(Runnable task, Runnable onCompletion) {
    double factor = node.getStepTimeFactor() == 0 ? random.nextDouble() : node.getStepTimeFactor();
    SimulatedTask timed = new SimulatedTask(simulation, () -> cpuNs, () -> runInTurn(onCompletion));
    Action effect =
        () -> {
          taskCpuNs = 0;
          task.run();
          timed.start(Math.round(taskCpuNs * factor));
        };
    simulation.schedule(getBusyNs() + 1, () -> runTask(effect));
    return timed;
  }

  @Override
  public long getUnixUs() {
    return simulation.getUnixUs() + getBusyNs() / 1000 + node.getClockOffsetUs();
  }

  @Override
  public long getMonotonicNs() {
    return simulation.getNowNs() + getBusyNs() - monotonicOriginNs;
  }

  @Override
  public long getThreadCpuNs() {
    return cpuNs;
  }

  @Override
  public void chargeCpu(long durationNs) {
    taskCpuNs += durationNs;
    occupyEventLoop(Math.round(durationNs * node.getStepTimeFactor()));
  }

  @Override
  public void send(String peer, TrafficClass trafficClass, Message message) {
    SimulatedNetwork network = simulation.getNetwork();
    if (node.getStepTimeFactor() == 0 || !isOnEventLoop) {
      network.sendMessage(node.getName(), peer, trafficClass, message);
    } else {
      // A real loop flushes after the turn, so later steps of this turn delay the message.
      Message copy = SimulatedNetwork.copyMessage(message);
      unflushedSends.add(() -> network.sendMessage(node.getName(), peer, trafficClass, copy));
    }
  }

  @Override
  public boolean isWritable(String peer, TrafficClass trafficClass) {
    return simulation.findProcess(peer) != null;
  }

  @Override
  public boolean isInOtherZone(String peer) {
    return simulation.getNetwork().hasLinkDelay(node.getName(), peer);
  }

  @Override
  public long getBulkProgress(String peer) {
    return simulation.getNetwork().getBulkProgress(node.getName(), peer);
  }

  @Override
  public List<String> getNodeNames(NodeRole role) {
    return simulation.listNodeNames(role);
  }

  @Override
  public boolean mayActFor(String peer, String substation) {
    return true;
  }

  @Override
  public boolean mayReadResults(String peer) {
    return true;
  }

  private interface Action {
    void run() throws Exception;
  }

  private void occupyEventLoop(long durationNs) {
    if (isOnEventLoop) {
      busyUntilNs = simulation.getNowNs() + getBusyNs() + durationNs;
      cpuNs += durationNs;
    }
  }

  private boolean isSuspended() {
    return isPaused || stallCount > 0;
  }

  private void runSuspendedActions() {
    while (!isSuspended() && !suspendedActions.isEmpty()) {
      suspendedActions.remove().run();
    }
  }

  /** Returns how far the charged CPU time is ahead of the simulation's time. */
  private long getBusyNs() {
    return Math.max(busyUntilNs - simulation.getNowNs(), 0);
  }

  private void runInTurn(Runnable action) {
    runOnEventLoop(
        () -> {
          action.run();
          openTurn();
        });
  }

  private void openTurn() {
    if (!isTurnOpen) {
      isTurnOpen = true;
      simulation.schedule(getBusyNs() + node.getTurnNs(), () -> runOnEventLoop(this::finishTurn));
    }
  }

  private void finishTurn() {
    isTurnOpen = false;
    if (requireNonNull(role).finishTurn()) {
      openTurn();
    }
  }

  private void runOnEventLoop(Action action) {
    runTask(
        () -> {
          blockedActions.add(action);
          if (blockedActions.size() == 1) {
            runBlockedActions();
          }
        });
  }

  /** Runs the queued actions in order. One that charges CPU time delays the others. */
  private void runBlockedActions() throws Exception {
    while (!blockedActions.isEmpty()) {
      if (getBusyNs() > 0 || node.getProcess() != this) {
        simulation.schedule(getBusyNs(), () -> runTask(this::runBlockedActions));
        return;
      }
      isOnEventLoop = true;
      blockedActions.element().run();
      for (Runnable send : unflushedSends) {
        occupyEventLoop(node.getMessageCpuNs());
        simulation.schedule(getBusyNs(), () -> runTask(send::run));
      }
      unflushedSends.clear();
      isOnEventLoop = false;
      blockedActions.remove();
    }
  }

  private void runTask(Action action) {
    if (node.getProcess() != this) {
      return;
    }
    if (isSuspended()) {
      suspendedActions.add(() -> runTask(action));
      return;
    }
    simulation.setActiveNodeName(node.getName());
    try {
      action.run();
    } catch (MemoryStorage.PowerLoss | MemoryStorage.DiskException _) {
      node.crash();
    } catch (Exception e) {
      throw new AssertionError(
          simulation.describeMoment() + ": " + node.getName() + " stopped: " + e, e);
    }
  }
}
