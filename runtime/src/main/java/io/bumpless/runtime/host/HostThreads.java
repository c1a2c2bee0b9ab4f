package io.bumpless.runtime.host;

import io.bumpless.runtime.security.Credential;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The threads of a {@link RoleHost} and its siblings, and the termination that ends them all. */
record HostThreads(
    IoEventLoop cycleLoop,
    IoEventLoop bulkLoop,
    ScheduledExecutorService connector,
    CompletableFuture<Void> termination) {
  private static final long FILE_RELOAD_SECONDS = 1;

  /** Creates threads that also keep {@code credential} up to date with its files. */
  static HostThreads create(Credential credential) throws IOException {
    ThreadPriority.lowerCompilerThreads();
    HostThreads threads =
        new HostThreads(
            createEventLoop("cycle-loop", ThreadPriority.CYCLE),
            createEventLoop("bulk-loop", ThreadPriority.LOW),
            Executors.newSingleThreadScheduledExecutor(
                ThreadPriority.MEDIUM.createFactory("connector")),
            new CompletableFuture<>());
    threads.scheduleFileReload(credential::reloadFiles);
    return threads;
  }

  void scheduleFileReload(Runnable reload) {
    var _ =
        connector.scheduleWithFixedDelay(
            reload, FILE_RELOAD_SECONDS, FILE_RELOAD_SECONDS, TimeUnit.SECONDS);
  }

  void stopThreads(Duration timeout) throws InterruptedException {
    termination.complete(null);
    for (IoEventLoop loop : List.of(cycleLoop, bulkLoop)) {
      loop.shutdownGracefully(0, timeout.toMillis(), TimeUnit.MILLISECONDS)
          .await(timeout.toMillis());
    }
    connector.shutdown();
  }

  private static IoEventLoop createEventLoop(String name, ThreadPriority priority) {
    return new MultiThreadIoEventLoopGroup(
            1, priority.createFactory(name), EpollIoHandler.newFactory())
        .next();
  }
}
