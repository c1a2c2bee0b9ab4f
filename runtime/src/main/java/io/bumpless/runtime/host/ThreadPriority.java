package io.bumpless.runtime.host;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How Linux schedules a thread; the JVM ignores its own thread priorities there. */
public enum ThreadPriority {
  /** Short work for which an event loop waits: an fsync, a collection or sending inputs. */
  URGENT(2, 0, 0),
  /** An event loop with cycles. Such loops do not preempt each other, which would split batches. */
  CYCLE(1, 0, 0),
  /** Also what the real-time priorities above are without the permission for them. */
  NORMAL(0, 0, 0),
  MEDIUM(0, 1, 12),
  LOW(0, 3, 16),
  LOWEST(0, 5, 19);

  /**
   * The system property that turns real-time scheduling on. It keeps other threads and programs
   * from delaying cycles (journal/real-time-scheduling.md), and gateways, workers and the rig set
   * it. It is off elsewhere, because a library must not reschedule its host program's threads.
   */
  public static final String REAL_TIME_PROPERTY = "bumpless.realTime";

  /** Whether {@link #URGENT} and {@link #CYCLE} differ from {@link #NORMAL}, if permitted. */
  static final boolean IS_RAISING_ENABLED = Boolean.getBoolean(REAL_TIME_PROPERTY);

  /** A real-time thread on a single core would starve the machine's network threads. */
  private static final boolean HAS_SEVERAL_CORES = Runtime.getRuntime().availableProcessors() > 1;

  static final boolean IS_REAL_TIME_ENABLED = HAS_SEVERAL_CORES && IS_RAISING_ENABLED;

  /**
   * What a single core has instead of the real-time priorities. A thread spins when it calls a
   * method that a preempted compiler is replacing, for longer the lower this is: up to 0.4 s here,
   * and 1.4 s at -10. See journal/one-core-workers.md.
   */
  private static final int SINGLE_CORE_NICENESS = -5;

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
  private static final long FOREGROUND_SLICE_NS = 4_000_000;
  private static final long BACKGROUND_SLICE_NS = 2_000_000;

  /** A waking thread preempts one with a longer time slice. */
  private static final long FALLBACK_BACKGROUND_SLICE_NS = 6_000_000;

  /** No other core can run a loop while a background thread finishes its slice. */
  private static final long SINGLE_CORE_FOREGROUND_SLICE_NS = 200_000;

  private static final long SINGLE_CORE_BACKGROUND_SLICE_NS = 400_000;

  private static final boolean IS_REAL_TIME_PERMITTED =
      LinuxScheduler.isPriorityPermitted(URGENT.realTimePriority);

  private final int realTimePriority;

  /** It is small, because a collection stops the event loop until every other thread has run. */
  private final int niceness;

  /** The nice value where nothing else puts event loops first. */
  private final int fallbackNiceness;

  ThreadPriority(int realTimePriority, int niceness, int fallbackNiceness) {
    this.realTimePriority = realTimePriority;
    this.niceness = niceness;
    this.fallbackNiceness = fallbackNiceness;
  }

  /** Returns true if the kernel lets this process use the real-time priorities. */
  public static boolean isRealTimePermitted() {
    return IS_REAL_TIME_PERMITTED;
  }

  /**
   * Makes the JIT compilers yield to cycles, and keeps other threads from prolonging a collection.
   * Compiler threads that start later inherit it.
   */
  static void applyToJvmThreads() throws IOException {
    for (Map.Entry<Long, String> thread : LinuxScheduler.readThreadNames().entrySet()) {
      String name = thread.getValue();
      if (name.contains("Compiler")) {
        (name.startsWith("C1") ? MEDIUM : LOWEST).applyTo(thread.getKey());
      } else if (IS_RAISING_ENABLED
          && (name.startsWith("VM Thread") || name.startsWith("GC Thread"))) {
        URGENT.applyTo(thread.getKey());
      }
    }
  }

  /** Returns a factory of daemon threads with this priority. */
  public ThreadFactory createFactory(String threadName) {
    return task -> {
      Thread thread =
          new FastThreadLocalThread(
              () -> {
                applyToCurrentThread();
                task.run();
              },
              threadName);
      thread.setDaemon(true);
      return thread;
    };
  }

  public void applyToCurrentThread() {
    applyTo(LinuxScheduler.CALLING_THREAD);
  }

  void applyTo(long threadId) {
    if (!setPolicy(threadId)) {
      LOGGER.debug("The kernel refused priority={} for threadId={}", this, threadId);
    }
  }

  private boolean setPolicy(long threadId) {
    if (realTimePriority > 0 && IS_REAL_TIME_ENABLED && IS_REAL_TIME_PERMITTED) {
      return LinuxScheduler.setRealTimePolicy(threadId, realTimePriority);
    }
    int processNiceness = LinuxScheduler.readProcessNiceness();
    if (!HAS_SEVERAL_CORES) {
      return setSingleCorePolicy(threadId, processNiceness);
    }
    if (niceness == 0) {
      return LinuxScheduler.setNormalPolicy(threadId, processNiceness, FOREGROUND_SLICE_NS);
    }
    return IS_REAL_TIME_PERMITTED
        ? LinuxScheduler.setNormalPolicy(threadId, processNiceness + niceness, BACKGROUND_SLICE_NS)
        : LinuxScheduler.setNormalPolicy(
            threadId, processNiceness + fallbackNiceness, FALLBACK_BACKGROUND_SLICE_NS);
  }

  private boolean setSingleCorePolicy(long threadId, int processNiceness) {
    long sliceNs =
        niceness == 0 ? SINGLE_CORE_FOREGROUND_SLICE_NS : SINGLE_CORE_BACKGROUND_SLICE_NS;
    boolean isRaised =
        realTimePriority > 0
            && IS_RAISING_ENABLED
            && LinuxScheduler.setNormalPolicy(
                threadId, processNiceness + SINGLE_CORE_NICENESS, sliceNs);
    return isRaised
        || LinuxScheduler.setNormalPolicy(threadId, processNiceness + fallbackNiceness, sliceNs);
  }
}
