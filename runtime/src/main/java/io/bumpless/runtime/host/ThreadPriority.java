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
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How Linux schedules a thread; the JVM ignores its own thread priorities there. None of these
 * needs a privilege.
 */
enum ThreadPriority {
  /**
   * From Linux 6.12 on, a waking thread preempts one with a longer time slice. So these preempt
   * background work but not each other, which would split their batches.
   */
  CYCLE(0, 4_000_000),
  MEDIUM(12, 6_000_000),
  LOW(16, 6_000_000),
  LOWEST(19, 6_000_000);

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int CALLING_THREAD = 0;

  /** Counted from the command name; see proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 17;

  /** sched_setattr(2) on x86-64, and the layout of its struct sched_attr. */
  private static final long SYS_SCHED_SETATTR = 314;

  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;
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

  private final int niceness;

  private final long sliceNs;

  ThreadPriority(int niceness, long sliceNs) {
    this.niceness = niceness;
    this.sliceNs = sliceNs;
  }

  /** Makes the JIT compilers yield to cycles. Compiler threads that start later inherit it. */
  static void lowerCompilerThreads() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          String name = Files.readString(thread.resolve("comm"));
          if (name.contains("Compiler")) {
            (name.startsWith("C1") ? LOW : LOWEST)
                .applyTo(Long.parseLong(thread.getFileName().toString()));
          }
        } catch (IOException e) {
          LOGGER.debug("The thread {} has ended", thread, e);
        }
      }
    }
  }

  /** Returns a factory of daemon threads with this priority. */
  ThreadFactory createFactory(String threadName) {
    return task -> {
      Thread thread =
          new FastThreadLocalThread(
              () -> {
                applyTo(CALLING_THREAD);
                task.run();
              },
              threadName);
      thread.setDaemon(true);
      return thread;
    };
  }

  private static int readProcessNiceness() throws IOException {
    String status = Files.readString(Path.of("/proc/self/stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')')).split(" ", -1)[NICE_FIELD_INDEX]);
  }

  private void applyTo(long threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(ValueLayout.JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, readProcessNiceness() + niceness);
      attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNs);
      if ((long) SYSCALL.invokeExact(SYS_SCHED_SETATTR, threadId, attributes, 0L) != 0) {
        LOGGER.debug("The kernel refused priority={} for threadId={}", this, threadId);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set priority={} for threadId={}", this, threadId, e);
    }
  }
}
