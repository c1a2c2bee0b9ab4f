package io.bumpless.engine.loader.support;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a call that overflowed its thread's stack. Whether a stack overflows depends on the
 * thread and the compiler tier, so the first overflow must not decide a result. The large stack
 * holds any recursion that the execution budget admits; what overflows it is infinite on every
 * replica.
 */
public final class LargeStack extends Thread {
  private static final long STACK_BYTES = 32 << 20;

  private LargeStack(Runnable task) {
    super(null, task, "large-stack", STACK_BYTES);
  }

  static boolean isCurrent() {
    return currentThread() instanceof LargeStack;
  }

  /** Runs {@code call} on this thread, and {@linkplain #repeatCall repeats} it if necessary. */
  public static <T> T callOrRepeat(Supplier<T> call) {
    try {
      return call.get();
    } catch (StackOverflowError | CorruptClassesError _) {
      return repeatCall(call);
    }
  }

  /**
   * Runs {@code call} on a new thread, and waits for what it returns or throws. If it finds that
   * the overflow has corrupted its classes, it runs once more, and can then get new ones.
   */
  public static <T extends @Nullable Object> T repeatCall(Supplier<T> call) {
    try {
      return callOnNewThread(call);
    } catch (CorruptClassesError _) {
      return callOnNewThread(call);
    }
  }

  private static <T extends @Nullable Object> T callOnNewThread(Supplier<T> call) {
    try {
      return CompletableFuture.supplyAsync(call, task -> new LargeStack(task).start()).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException exception ? exception : e;
    }
  }
}
