package io.bumpless.runtime.host;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.ClusterFileMessage;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a role's messages, timers and completions on one event loop, in turns, beside its executors.
 */
final class RoleLoop implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleLoop.class);
  private static final long SLOW_ACTION_NS = 2_000_000;
  private static final boolean IS_TIMED = LOGGER.isDebugEnabled();

  /** Otherwise a loop that catches up would keep its core from other nodes' loops for 100 ms. */
  private static final int SLICES_PER_YIELD = 4;

  private static final int OVERRUN_THREAD_COUNT = 16;

  /** A class, because creating a lambda is a native call without the optimizing compiler. */
  private record Delivery(RoleLoop loop, String sender, Message message) implements Runnable {
    @Override
    public void run() {
      if (!loop.interceptor.test(sender, message)) {
        requireNonNull(loop.role).handleMessage(sender, message);
      }
    }
  }

  private final CycleLoop eventLoop;
  private final CompletableFuture<Void> termination;
  private final Map<Executor, ExecutorService> executors = new EnumMap<>(Executor.class);
  private final Deque<PreemptibleThread> idleThreads = new ArrayDeque<>();
  private final Set<ExecutorService> preemptibleExecutors = ConcurrentHashMap.newKeySet();
  private final Runnable turnFinisher = this::finishTurn;
  private @Nullable Role role;
  private Runnable flusher = () -> {};
  private BiPredicate<String, Message> interceptor =
      (_, message) -> message instanceof ClusterFileMessage;
  private boolean isTurnOpen;
  private int consecutiveSliceCount;

  /** Nothing of the role runs once {@code termination} is complete. A failure completes it. */
  RoleLoop(CycleLoop eventLoop, CompletableFuture<Void> termination) {
    this.eventLoop = eventLoop;
    this.termination = termination;
    for (Executor executor : Executor.values()) {
      ThreadPriority priority =
          switch (executor) {
            case LOG -> ThreadPriority.URGENT;
            case CONTROL -> ThreadPriority.MEDIUM;
            case RESTORE_READ, RESTORE_FILL -> ThreadPriority.MEDIUM;
            case COMPUTE, TRACE -> ThreadPriority.LOW;
            case BULK, DISK, OVERRUN -> ThreadPriority.LOWEST;
          };
      String name = "executor-" + executor.name().toLowerCase(Locale.ROOT);
      int threadCount = executor == Executor.OVERRUN ? OVERRUN_THREAD_COUNT : 1;
      // The queue has no lock, which a preempted executor could hold while the event loop needs it.
      executors.put(
          executor,
          new ThreadPoolExecutor(
              threadCount,
              threadCount,
              0,
              TimeUnit.SECONDS,
              new LinkedTransferQueue<>(),
              priority.createFactory(name)));
    }
  }

  /** Starts {@code newRole}, on the event loop. {@code newFlusher} runs at the end of each turn. */
  void startRole(Role newRole, Runnable newFlusher) throws IOException {
    role = newRole;
    flusher = newFlusher;
    newRole.start();
    openTurn();
  }

  /**
   * The role gets no message for which {@code newInterceptor} returns true. Call it on the loop.
   */
  void addInterceptor(BiPredicate<String, Message> newInterceptor) {
    interceptor = newInterceptor.or(interceptor);
  }

  /** Passes a message to the role. Call it on the event loop. */
  void deliverMessage(String sender, Message message) {
    runInTurn(new Delivery(this, sender, message), message);
  }

  /**
   * Runs {@code action} later on the event loop, unless that has stopped. Any thread may call it.
   */
  void enqueueAction(Runnable action) {
    try {
      eventLoop.execute(() -> runInTurn(action, action));
    } catch (RejectedExecutionException e) {
      termination.completeExceptionally(e);
    }
  }

  @Override
  public void schedule(long delayNs, Runnable action) {
    var _ = eventLoop.schedule(() -> runInTurn(action, action), delayNs, TimeUnit.NANOSECONDS);
  }

  @Override
  public <T> void submit(Executor executor, Callable<T> task, Consumer<T> onCompletion) {
    requireNonNull(executors.get(executor)).execute(() -> runTask(task, onCompletion));
  }

  @Override
  public Preemptible startPreemptible(Runnable task, Runnable onCompletion) {
    PreemptibleThread thread = idleThreads.isEmpty() ? new PreemptibleThread() : idleThreads.pop();
    preemptibleExecutors.add(thread.getExecutor());
    Consumer<Object> finisher =
        _ -> {
          if (thread.isReusable()) {
            idleThreads.push(thread);
          } else {
            thread.getExecutor().shutdown();
            preemptibleExecutors.remove(thread.getExecutor());
          }
          onCompletion.run();
        };
    thread.getExecutor().execute(() -> runTask(Executors.callable(task, task), finisher));
    return thread;
  }

  @Override
  public void runDetachable(long cpuLimitNs, Runnable task, Runnable onDetachedCompletion) {
    if (!eventLoop.runDetachable(cpuLimitNs, task)) {
      enqueueAction(onDetachedCompletion);
      throw new CycleLoop.DetachedError();
    }
  }

  /** Waits for the running task of each executor. Call it after the event loop has stopped. */
  void stopExecutors(Duration timeout) throws InterruptedException {
    preemptibleExecutors.forEach(ExecutorService::shutdown);
    executors.values().forEach(ExecutorService::shutdown);
    for (ExecutorService executor : executors.values()) {
      if (!executor.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        executor.shutdownNow();
      }
    }
  }

  private <T> void runTask(Callable<T> task, Consumer<T> onCompletion) {
    if (termination.isDone()) {
      return;
    }
    try {
      T result = task.call();
      enqueueAction(
          () -> {
            long startNs = readCpuNs();
            onCompletion.accept(result);
            logIfSlow(onCompletion, startNs);
          });
    } catch (Throwable e) {
      termination.completeExceptionally(e);
    }
  }

  private void runInTurn(Runnable action, Object cause) {
    if (termination.isDone()) {
      return;
    }
    try {
      long startNs = readCpuNs();
      action.run();
      logIfSlow(cause, startNs);
      openTurn();
    } catch (Throwable e) {
      termination.completeExceptionally(e);
    }
  }

  private void openTurn() {
    if (!isTurnOpen) {
      isTurnOpen = true;
      eventLoop.addTurnFinisher(turnFinisher);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding is well defined for real-time threads.
  private void finishTurn() {
    isTurnOpen = false;
    if (termination.isDone() || role == null) {
      return;
    }
    try {
      long startNs = readCpuNs();
      boolean hasWork = role.finishTurn();
      flusher.run();
      logIfSlow(role, startNs);
      consecutiveSliceCount = hasWork ? consecutiveSliceCount + 1 : 0;
      if (hasWork) {
        if (ThreadPriority.IS_REAL_TIME_ENABLED && consecutiveSliceCount % SLICES_PER_YIELD == 0) {
          Thread.yield();
        }
        openTurn();
      }
    } catch (CycleLoop.DetachedError e) {
      throw e;
    } catch (Throwable e) {
      termination.completeExceptionally(e);
    }
  }

  private static long readCpuNs() {
    return IS_TIMED ? ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() : 0;
  }

  private static void logIfSlow(Object cause, long startNs) {
    long cpuNs = readCpuNs() - startNs;
    if (cpuNs >= SLOW_ACTION_NS) {
      LOGGER.debug(
          "{} used {} us of CPU time on the event loop", cause.getClass().getName(), cpuNs / 1000);
    }
  }
}
