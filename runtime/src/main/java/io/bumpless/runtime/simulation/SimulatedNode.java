package io.bumpless.runtime.simulation;

import static java.util.Objects.requireNonNull;

import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.trace.Tracer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine of a {@link Simulation}: its disk and clock, and the process that runs its role. */
public final class SimulatedNode {
  private static final int TRACE_CAPACITY = 1 << 12;

  private final Simulation simulation;
  private final String name;
  private final Function<Environment, ? extends Role> roleFactory;
  private MemoryStorage storage = new MemoryStorage();
  private @Nullable SimulatedProcess process;
  private @Nullable Tracer tracer;
  private long clockOffsetUs;
  private double stepTimeFactor;
  private long messageCpuNs;
  private long turnNs = 50_000;
  private long maxTaskNs = 1_000_000;

  SimulatedNode(
      Simulation simulation, String name, Function<Environment, ? extends Role> roleFactory) {
    this.simulation = simulation;
    this.name = name;
    this.roleFactory = roleFactory;
  }

  public String getName() {
    return name;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Starts a new process, unless one is running. */
  public void start() {
    if (process == null) {
      storage.setSyncListener(simulation.getSyncListeners().apply(name));
      process = new SimulatedProcess(simulation, this);
      process.startRole(roleFactory);
    }
  }

  /** Cuts the power: the process ends, and each unsynced write is kept, lost or torn. */
  public void crash() {
    process = null;
    storage = storage.copyAfterPowerLoss(simulation.splitRandom());
  }

  /** Ends the process. The machine keeps its unsynced writes. */
  public void killProcess() {
    process = null;
  }

  /** Cuts the power in the middle of a task: when the node next syncs a file. */
  public void crashAtNextSync() {
    storage.losePowerAtNextSync();
  }

  /** Stops or continues the process. Its messages and timers wait, and its clocks run on. */
  public void setPaused(boolean isPaused) {
    if (process != null) {
      process.setPaused(isPaused);
    }
  }

  /** Stops the process for {@code durationNs}, independently of {@link #setPaused}. */
  public void stallProcess(long durationNs) {
    if (process != null) {
      process.stall(durationNs);
    }
  }

  /** Runs {@code action} on the node's event loop, if the node is running. */
  public void execute(Runnable action) {
    if (process != null) {
      process.schedule(0, action);
    }
  }

  public MemoryStorage getStorage() {
    return storage;
  }

  /** Replaces the disk of a stopped node, by an empty one or an earlier copy. */
  public void setStorage(MemoryStorage storage) {
    if (isRunning()) {
      throw new IllegalStateException(name + " is running");
    }
    this.storage = storage;
  }

  public void setClockOffsetUs(long clockOffsetUs) {
    this.clockOffsetUs = clockOffsetUs;
  }

  /** Sets the longest duration of a task on an executor; the default is 1 ms. */
  public void setMaxTaskNs(long maxTaskNs) {
    this.maxTaskNs = maxTaskNs;
  }

  /**
   * Makes each step occupy the event loop for {@code stepTimeFactor} times its declared time. With
   * the default, 0, computation takes no virtual time.
   */
  public void setStepTimeFactor(double stepTimeFactor) {
    this.stepTimeFactor = stepTimeFactor;
  }

  /** Makes each message that the node sends or receives occupy its event loop. The default is 0. */
  public void setMessageCpuNs(long messageCpuNs) {
    this.messageCpuNs = messageCpuNs;
  }

  long getMessageCpuNs() {
    return messageCpuNs;
  }

  double getStepTimeFactor() {
    return stepTimeFactor;
  }

  /**
   * Events within {@code turnNs} share a turn. It must be positive, so that a busy role cannot stop
   * time.
   */
  public void setTurnNs(long turnNs) {
    this.turnNs = turnNs;
  }

  /** Returns the trace of the newest process. */
  public Tracer getTracer() {
    return requireNonNull(tracer, name + " has never been started");
  }

  Tracer createTracer(Clock clock) {
    tracer = new Tracer(clock, TRACE_CAPACITY);
    return tracer;
  }

  long getTurnNs() {
    return turnNs;
  }

  long getClockOffsetUs() {
    return clockOffsetUs;
  }

  long getMaxTaskNs() {
    return maxTaskNs;
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }
}
