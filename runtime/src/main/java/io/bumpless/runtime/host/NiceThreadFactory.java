package io.bumpless.runtime.host;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates daemon threads with a Linux nice value, because the JVM ignores thread priorities there.
 */
record NiceThreadFactory(String name, int niceness) implements ThreadFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(NiceThreadFactory.class);
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /** Linked by the first thread that needs it, so never by the event loop. */
  private static final class Libc {
    static final MethodHandle SETPRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT,
                    ValueLayout.JAVA_INT));
  }

  @Override
  public Thread newThread(Runnable task) {
    Runnable nicedTask =
        () -> {
          lowerPriority();
          task.run();
        };
    Thread thread = new FastThreadLocalThread(niceness == 0 ? task : nicedTask, name);
    thread.setDaemon(true);
    return thread;
  }

  private void lowerPriority() {
    try {
      if ((int) Libc.SETPRIORITY.invokeExact(PRIO_PROCESS, CALLING_THREAD, niceness) != 0) {
        LOGGER.warn("setpriority refused niceness={} for thread {}", niceness, name);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set niceness={} for thread {}", niceness, name, e);
    }
  }
}
