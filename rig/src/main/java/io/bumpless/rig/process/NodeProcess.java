package io.bumpless.rig.process;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's successive processes, and their total resource usage. Kills and pauses nest, so a node
 * runs again only when the last of several overlapping faults ends. Thread-safe.
 */
public final class NodeProcess {

  private final Watchdog watchdog;
  private final ProcessBuilder builder;
  private final List<Integer> unexpectedExitCodes = new ArrayList<>();
  private Process process;
  private int killCount;
  private int pauseCount;
  private Duration previousCpuTime = Duration.ZERO;
  private Duration currentCpuTime = Duration.ZERO;
  private long peakRssBytes;

  /** Starts the first process. */
  public NodeProcess(Watchdog watchdog, ProcessBuilder builder) throws IOException {
    this.watchdog = watchdog;
    this.builder = builder;
    this.process = watchdog.startProcess(builder);
  }

  /** Sends SIGKILL, without waiting for the exit. */
  public synchronized void kill() {
    if (hasExitedUnexpectedly()) {
      unexpectedExitCodes.add(process.exitValue());
    }
    sampleUsage();
    killCount++;
    process.destroyForcibly();
  }

  /** Waits until a killed process has released its files and ports. */
  public synchronized void awaitExit() {
    process.onExit().join();
  }

  /** Undoes one {@link #kill}. */
  public synchronized void restart() throws IOException {
    if (killCount == 1) {
      awaitExit();
      previousCpuTime = previousCpuTime.plus(currentCpuTime);
      currentCpuTime = Duration.ZERO;
      process = watchdog.startProcess(builder);
      if (pauseCount > 0) {
        Signal.STOP.sendTo(process);
      }
    }
    killCount--;
  }

  public synchronized void pause() {
    pauseCount++;
    Signal.STOP.sendTo(process);
  }

  /** Undoes one {@link #pause}. */
  public synchronized void resume() {
    if (--pauseCount == 0) {
      Signal.CONTINUE.sendTo(process);
    }
  }

  /** Returns the exit code of each process that ended without a {@link #kill}. */
  public synchronized List<Integer> getUnexpectedExitCodes() {
    List<Integer> exitCodes = new ArrayList<>(unexpectedExitCodes);
    if (hasExitedUnexpectedly()) {
      exitCodes.add(process.exitValue());
    }
    return exitCodes;
  }

  public synchronized Duration getCpuTime() {
    sampleUsage();
    return previousCpuTime.plus(currentCpuTime);
  }

  public synchronized long getPeakRssBytes() {
    sampleUsage();
    return peakRssBytes;
  }

  private boolean hasExitedUnexpectedly() {
    return killCount == 0 && !process.isAlive();
  }

  private void sampleUsage() {
    if (killCount > 0 || !process.isAlive()) {
      return;
    }
    ProcessUsage.readUsage(process.toHandle())
        .ifPresent(
            usage -> {
              currentCpuTime = usage.cpuTime();
              peakRssBytes = Math.max(peakRssBytes, usage.peakRssBytes());
            });
  }
}
