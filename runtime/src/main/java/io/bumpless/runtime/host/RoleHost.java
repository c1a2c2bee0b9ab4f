package io.bumpless.runtime.host;

import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterFileWatcher;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.transport.NettyTransport;
import io.bumpless.runtime.transport.TransportThreads;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs one {@link Role} on real threads, sockets and files. */
public final class RoleHost implements Executor, AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private static final long FILE_RELOAD_SECONDS = 1;

  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final IoEventLoop cycleLoop = createEventLoop("cycle-loop", ThreadPriority.CYCLE);
  private final IoEventLoop bulkLoop = createEventLoop("bulk-loop", ThreadPriority.LOW);
  private final ScheduledExecutorService connector =
      Executors.newSingleThreadScheduledExecutor(ThreadPriority.MEDIUM.createFactory("connector"));
  private final RoleLoop roleLoop = new RoleLoop(cycleLoop, termination);
  private final NettyTransport transport;
  private final Environment environment;
  private final Cluster initialCluster;

  private RoleHost(Cluster cluster, Credential credential, Storage storage) throws IOException {
    initialCluster = cluster;
    ThreadPriority.lowerCompilerThreads();
    // A restarted process must never repeat a random identifier, whatever its clock says.
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    var threads = new TransportThreads(cycleLoop, bulkLoop, connector);
    transport =
        new NettyTransport(
            cluster, credential, random.nextLong(), threads, roleLoop::deliverMessage);
    environment =
        new Environment(
            credential.identity().name(), new SystemClock(), roleLoop, transport, storage, random);
    var _ =
        connector.scheduleWithFixedDelay(
            credential::reloadFiles, FILE_RELOAD_SECONDS, FILE_RELOAD_SECONDS, TimeUnit.SECONDS);
  }

  /** Creates the host of the node that {@code credential} names, and locks its data directory. */
  public static RoleHost createNode(Cluster cluster, Credential credential, Path dataDirectory)
      throws IOException {
    Identity identity = credential.identity();
    Member member = cluster.getMember(identity.name());
    if (identity.kind() != Identity.Kind.fromRole(member.role())) {
      throw new IllegalArgumentException(
          "node %s has role=%s, but its certificate has kind=%s"
              .formatted(member.name(), member.role(), identity.kind()));
    }
    return new RoleHost(cluster, credential, new FileStorage(dataDirectory));
  }

  /** Creates the host of a client, which has no port and no storage. */
  public static RoleHost createClient(Cluster cluster, Credential credential) throws IOException {
    if (credential.identity().kind().isNode()) {
      throw new IllegalArgumentException(
          "a client cannot use the credential of node " + credential.identity().name());
    }
    return new RoleHost(cluster, credential, new NoStorage());
  }

  public Environment getEnvironment() {
    return environment;
  }

  /**
   * Rereads the cluster file every second, and adopts added and replaced nodes. A node that has
   * been replaced stops.
   *
   * @param listener takes each newer revision, on the role's event loop
   */
  public void followClusterFile(Path file, Consumer<Cluster> listener) {
    var watcher = new ClusterFileWatcher(file, initialCluster);
    var _ =
        connector.scheduleWithFixedDelay(
            () -> watcher.readNewerRevision().ifPresent(cluster -> adoptCluster(cluster, listener)),
            FILE_RELOAD_SECONDS,
            FILE_RELOAD_SECONDS,
            TimeUnit.SECONDS);
  }

  /** Starts {@code role}, and returns once a node's port is open. */
  public void start(Role role) throws IOException {
    var startup =
        cycleLoop
            .submit(
                () -> {
                  try {
                    roleLoop.startRole(role, transport::flush);
                    return role;
                  } catch (IOException | RuntimeException e) {
                    termination.completeExceptionally(e);
                    throw e;
                  }
                })
            .awaitUninterruptibly();
    if (!startup.isSuccess()) {
      throw new IOException(
          environment.nodeName() + " cannot start: " + startup.cause().getMessage(),
          startup.cause());
    }
    transport.start();
  }

  /** Runs {@code action} on the role's event loop. Any thread may call it. */
  @Override
  public void execute(Runnable action) {
    roleLoop.enqueueAction(action);
  }

  /** Completes on {@link #close}, or with the exception that stopped the role. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Stops the role, its connections and its threads. Do not call it on the event loop. */
  @Override
  public void close() {
    termination.complete(null);
    try {
      for (IoEventLoop loop : List.of(cycleLoop, bulkLoop)) {
        loop.shutdownGracefully(0, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .await(STOP_TIMEOUT.toMillis());
      }
      connector.shutdown();
      roleLoop.stopLanes(STOP_TIMEOUT);
      if (environment.storage() instanceof FileStorage storage) {
        storage.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void adoptCluster(Cluster cluster, Consumer<Cluster> listener) {
    for (Member initial : initialCluster.members()) {
      if (initial.name().equals(environment.nodeName())
          && cluster.getMember(initial.name()).revision() != initial.revision()) {
        termination.completeExceptionally(
            new IllegalStateException(
                "revision "
                    + cluster.getRevision()
                    + " of the cluster file has replaced "
                    + initial.name()));
        return;
      }
    }
    transport.updateCluster(cluster);
    execute(() -> listener.accept(cluster));
  }

  private static IoEventLoop createEventLoop(String name, ThreadPriority priority) {
    return new MultiThreadIoEventLoopGroup(
            1, priority.createFactory(name), EpollIoHandler.newFactory())
        .next();
  }
}
