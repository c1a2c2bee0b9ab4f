package io.bumpless.runtime.host;

import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.netty.channel.IoEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of a {@link RoleHost} and its siblings, and the termination that ends them all. */
record HostThreads(
    CycleLoop cycleLoop,
    List<IoEventLoop> clientLoops,
    IoEventLoop bulkLoop,
    ScheduledExecutorService connector,
    CompletableFuture<Void> termination,
    AtomicBoolean isRealTimeStarted) {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostThreads.class);
  private static final long FILE_RELOAD_SECONDS = 1;

  /** These can carry more inputs than the cycle loop can seal. */
  private static final int MAX_CLIENT_LOOP_COUNT = 4;

  /**
   * With this many cores, no saturated loop is demoted: it would starve behind dozens of others,
   * and the 5% that the kernel reserves for normal threads are most of a core.
   */
  private static final int MIN_UNDEMOTED_CORE_COUNT = 16;

  /** Creates threads that also keep {@code credential} up to date with its files. */
  static HostThreads create(Credential credential) throws IOException {
    ThreadPriority.applyToJvmThreads();
    CompletableFuture<Void> termination = new CompletableFuture<>();
    HostThreads threads =
        new HostThreads(
            new CycleLoop(termination),
            credential.identity().kind() == Identity.Kind.GATEWAY ? createClientLoops() : List.of(),
            new LockFreeEventLoop(ThreadPriority.LOW.createFactory("bulk-loop")),
            Executors.newSingleThreadScheduledExecutor(
                ThreadPriority.MEDIUM.createFactory("connector")),
            termination,
            new AtomicBoolean());
    threads.scheduleFileReload(credential::reloadFiles);
    return threads;
  }

  private static List<IoEventLoop> createClientLoops() {
    return Stream.<IoEventLoop>generate(
            () -> new LockFreeEventLoop(ThreadPriority.NORMAL.createFactory("client-loop")))
        .limit(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_CLIENT_LOOP_COUNT))
        .toList();
  }

  void scheduleFileReload(Runnable reload) {
    var _ =
        connector.scheduleWithFixedDelay(
            reload, FILE_RELOAD_SECONDS, FILE_RELOAD_SECONDS, TimeUnit.SECONDS);
  }

  void stopThreads(Duration timeout) throws InterruptedException {
    termination.complete(null);
    for (IoEventLoop loop :
        Stream.concat(Stream.of(cycleLoop, bulkLoop), clientLoops.stream()).toList()) {
      loop.shutdownGracefully(0, timeout.toMillis(), TimeUnit.MILLISECONDS)
          .await(timeout.toMillis());
    }
    connector.shutdown();
  }

  /** Does nothing after the first call, or unless real-time scheduling is turned on. */
  void startRealTimeScheduling(BooleanSupplier isWarm, Identity.Kind kind) {
    if (!ThreadPriority.IS_RAISING_ENABLED || isRealTimeStarted.getAndSet(true)) {
      return;
    }
    if (ThreadPriority.IS_REAL_TIME_ENABLED && !ThreadPriority.isRealTimePermitted()) {
      LOGGER.warn(
          "Real-time scheduling is not permitted, so busy cores can delay cycles. Set `ulimit -r 2`");
      return;
    }
    ThreadPriority saturatedPriority = getSaturatedPriority(kind);
    if (saturatedPriority == ThreadPriority.URGENT) {
      cycleLoop.execute(() -> setLoopPriority(saturatedPriority));
      if (!kind.isNode()) {
        return;
      }
    }
    RealTimeGuard guard =
        new RealTimeGuard(
            isWarm,
            saturatedPriority,
            priority -> {
              setLoopPriority(priority);
              LOGGER.debug("The event loop has priority={}", priority);
            });
    var _ =
        cycleLoop.scheduleWithFixedDelay(
            () -> guard.checkLoad(System.nanoTime(), LinuxScheduler.readUsage()),
            RealTimeGuard.CHECK_INTERVAL_NS,
            RealTimeGuard.CHECK_INTERVAL_NS,
            TimeUnit.NANOSECONDS);
  }

  /** Call it on the cycle loop. */
  private void setLoopPriority(ThreadPriority priority) {
    cycleLoop.setPriority(priority);
    clientLoops.forEach(loop -> loop.execute(priority::applyToCurrentThread));
  }

  /**
   * A gateway preempts workers only while it must, because they resume on a cold core. A client is
   * never demoted, because it must report late cycles, however busy the nodes beside it are.
   */
  private static ThreadPriority getSaturatedPriority(Identity.Kind kind) {
    if (Runtime.getRuntime().availableProcessors() < MIN_UNDEMOTED_CORE_COUNT) {
      return kind.isNode() ? ThreadPriority.NORMAL : ThreadPriority.CYCLE;
    }
    return kind == Identity.Kind.WORKER ? ThreadPriority.CYCLE : ThreadPriority.URGENT;
  }
}
