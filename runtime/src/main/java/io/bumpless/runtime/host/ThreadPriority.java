package io.bumpless.runtime.host;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How Linux schedules a thread; the JVM ignores its own thread priorities there. */
public enum ThreadPriority {
  /** Short work for which an event loop waits: an fsync, a collection or sending inputs. */
  URGENT(2, 0, 4_000_000),
  /** An event loop with cycles. Such loops do not preempt each other, which would split batches. */
  CYCLE(1, 0, 4_000_000),
  /**
   * Also what the real-time priorities above are without the permission for them. From Linux 6.12
   * on, its shorter time slice lets it preempt the priorities below.
   */
  NORMAL(0, 0, 4_000_000),
  MEDIUM(0, 12, 6_000_000),
  LOW(0, 16, 6_000_000),
  LOWEST(0, 19, 6_000_000);

  /**
   * The system property that turns real-time scheduling on. It keeps other threads and programs
   * from delaying cycles (journal/real-time-scheduling.md), and gateways, workers and the rig set
   * it. It is off elsewhere, because a library must not reschedule its host program's threads.
   */
  public static final String REAL_TIME_PROPERTY = "bumpless.realTime";

  static final boolean IS_REAL_TIME_ENABLED = Boolean.getBoolean(REAL_TIME_PROPERTY);

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int CALLING_THREAD = 0;

  /** Counted from the command name; see proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 17;

  /** sched_setattr(2) on x86-64, and the layout of its struct sched_attr. */
  private static final long SYS_SCHED_SETATTR = 314;

  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int PRIORITY_OFFSET = 20;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_RR = 2;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.ADDRESS,
                  ValueLayout.JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private final int realTimePriority;
  private final int niceness;

  private final long sliceNs;

  ThreadPriority(int realTimePriority, int niceness, long sliceNs) {
    this.realTimePriority = realTimePriority;
    this.niceness = niceness;
    this.sliceNs = sliceNs;
  }

  /** Returns true if the kernel lets this process use the real-time priorities. */
  public static boolean isRealTimePermitted() {
    return CompletableFuture.supplyAsync(
            () -> URGENT.setAttributes(CALLING_THREAD, true), task -> new Thread(task).start())
        .join();
  }

  /**
   * Makes the JIT compilers yield to cycles, and keeps other threads from prolonging a collection.
   * Compiler threads that start later inherit it.
   */
  static void applyToJvmThreads() throws IOException {
    for (Map.Entry<Long, String> thread : readThreadNames().entrySet()) {
      String name = thread.getValue();
      if (name.contains("Compiler")) {
        (name.startsWith("C1") ? LOW : LOWEST).applyTo(thread.getKey());
      } else if (IS_REAL_TIME_ENABLED
          && (name.startsWith("VM Thread") || name.startsWith("GC Thread"))) {
        URGENT.applyTo(thread.getKey());
      }
    }
  }

  /**
   * In a process that was started with a positive nice value, gives the selected threads the value
   * 0, which the threads that they start inherit. It has no effect without CAP_SYS_NICE or {@code
   * ulimit -e 20}.
   *
   * @param isSelected takes the first 15 characters of a thread's name
   */
  public static void resetNiceness(Predicate<String> isSelected) throws IOException {
    int processNiceness = readProcessNiceness();
    for (Map.Entry<Long, String> thread : readThreadNames().entrySet()) {
      if (processNiceness > 0 && isSelected.test(thread.getValue())) {
        NORMAL.setAttributes(thread.getKey(), false, -processNiceness);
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
    applyTo(CALLING_THREAD);
  }

  private static Map<Long, String> readThreadNames() throws IOException {
    Map<Long, String> namesById = new TreeMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          namesById.put(
              Long.parseLong(thread.getFileName().toString()),
              Files.readString(thread.resolve("comm")).strip());
        } catch (IOException e) {
          LOGGER.debug("The thread {} has ended", thread, e);
        }
      }
    }
    return namesById;
  }

  private static int readProcessNiceness() throws IOException {
    String status = Files.readString(Path.of("/proc/self/stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')')).split(" ", -1)[NICE_FIELD_INDEX]);
  }

  private void applyTo(long threadId) {
    boolean isApplied =
        IS_REAL_TIME_ENABLED && realTimePriority > 0 && setAttributes(threadId, true);
    if (!isApplied && !setAttributes(threadId, false)) {
      LOGGER.debug("The kernel refused priority={} for threadId={}", this, threadId);
    }
  }

  private boolean setAttributes(long threadId, boolean isRealTime) {
    return setAttributes(threadId, isRealTime, niceness);
  }

  private boolean setAttributes(long threadId, boolean isRealTime, int addedNiceness) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(ValueLayout.JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, isRealTime ? SCHED_RR : SCHED_OTHER);
      attributes.set(ValueLayout.JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      if (isRealTime) {
        attributes.set(ValueLayout.JAVA_INT, PRIORITY_OFFSET, realTimePriority);
      } else {
        attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, readProcessNiceness() + addedNiceness);
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNs);
      }
      return (long) SYSCALL.invokeExact(SYS_SCHED_SETATTR, threadId, attributes, 0L) == 0;
    } catch (Throwable e) {
      LOGGER.warn("Cannot set priority={} for threadId={}", this, threadId, e);
      return false;
    }
  }
}
