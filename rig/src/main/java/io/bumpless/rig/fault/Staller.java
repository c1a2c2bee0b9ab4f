package io.bumpless.rig.fault;

import io.bumpless.rig.process.NodeProcess;
import io.bumpless.runtime.host.ThreadPriority;
import io.bumpless.runtime.simulation.StallSchedule;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Stops and continues one node's process on a {@link StallSchedule}, on a thread of its own. */
final class Staller {
  private final Thread thread;

  /** Starts the stalls. The nodes' real-time threads would lengthen those of a lower priority. */
  Staller(NodeProcess process, StallSchedule schedule) {
    thread =
        ThreadPriority.URGENT
            .createFactory("staller")
            .newThread(() -> stallUntilInterrupted(process, schedule));
    thread.start();
  }

  /** Returns once the process is no longer stalled. */
  void stopStalls() throws InterruptedIOException {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while ending a stall fault");
    }
  }

  private static void stallUntilInterrupted(NodeProcess process, StallSchedule schedule) {
    long startNs = System.nanoTime();
    try {
      while (true) {
        Thread.sleep(Duration.ofNanos(schedule.drawGapNs(System.nanoTime() - startNs)));
        process.pause();
        try {
          Thread.sleep(Duration.ofNanos(schedule.drawStallNs()));
        } finally {
          process.resume();
        }
      }
    } catch (InterruptedException _) {
      // The fault has ended.
    }
  }
}
