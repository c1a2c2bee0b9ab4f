package io.bumpless.runtime.host;

import io.bumpless.protocol.Message;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.PathCounter;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterFileExchange;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.runtime.transport.NettyTransport;
import io.bumpless.runtime.transport.TransportThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Role} on real threads, sockets and files. */
public final class RoleHost implements Executor, AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** Holds the four seconds in which the leader asks for a late tick, at 60,000 events a second. */
  private static final int TRACE_CAPACITY = 1 << 18;

  private final HostThreads threads;
  private volatile @Nullable Role startedRole;
  private final CompletableFuture<Void> termination;
  private final Credential credential;
  private final RoleLoop roleLoop;
  private final NettyTransport transport;
  private final Environment environment;
  private final Cluster initialCluster;

  private RoleHost(Cluster cluster, Credential credential, Storage storage, HostThreads threads)
      throws IOException {
    initialCluster = cluster;
    this.credential = credential;
    this.threads = threads;
    termination = threads.termination();
    roleLoop = new RoleLoop(threads.cycleLoop(), termination);
    // A restarted process must never repeat a random identifier, whatever its clock says.
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    var transportThreads =
        new TransportThreads(
            threads.cycleLoop(), threads.clientLoops(), threads.bulkLoop(), threads.connector());
    transport =
        new NettyTransport(
            cluster, credential, random.nextLong(), transportThreads, this::deliverMessage);
    SystemClock clock = new SystemClock();
    Tracer tracer = new Tracer(clock, credential.identity().kind().isNode() ? TRACE_CAPACITY : 1);
    environment =
        new Environment(
            credential.identity().name(),
            clock,
            roleLoop,
            transport,
            storage,
            random,
            PathCounter.NONE,
            tracer);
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
    FileStorage storage = new FileStorage(dataDirectory);
    try {
      DataDirectoryOwner.claimDirectory(dataDirectory, storage, cluster, credential);
    } catch (IOException e) {
      storage.close();
      throw e;
    }
    return new RoleHost(cluster, credential, storage, HostThreads.create(credential));
  }

  /** Creates the host of a client, which has no port and no storage. */
  public static RoleHost createClient(Cluster cluster, Credential credential) throws IOException {
    if (credential.identity().kind().isNode()) {
      throw new IllegalArgumentException(
          "a client cannot use the credential of node " + credential.identity().name());
    }
    return new RoleHost(cluster, credential, new NoStorage(), HostThreads.create(credential));
  }

  /**
   * Creates the host of another client, with its own connections but this client's credential and
   * threads. When one of them is closed or fails, both stop.
   */
  public RoleHost createSibling() throws IOException {
    if (credential.identity().kind().isNode()) {
      throw new IllegalStateException("node " + environment.nodeName() + " cannot have a sibling");
    }
    return new RoleHost(initialCluster, credential, new NoStorage(), threads);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Like {@link #followCluster}, for a client, which keeps newer files beside {@code file}. */
  public void followClusterFile(Path file) {
    var store =
        new ClusterFileStore(initialCluster, file, credential, file.resolveSibling("received"));
    transport.updateCluster(store.getCluster());
    followCluster(store, _ -> {});
  }

  /**
   * Keeps {@code store} up to date with its files and with peers, and adopts each newer revision. A
   * node that has been replaced or removed stops.
   *
   * @param listener takes each newer revision, on the role's event loop
   */
  public void followCluster(ClusterFileStore store, Consumer<Cluster> listener) {
    store.setListener(cluster -> adoptCluster(cluster, listener));
    threads.scheduleFileReload(store::reloadFiles);
    execute(
        () -> {
          var exchange = new ClusterFileExchange(environment, store, threads.connector());
          roleLoop.addInterceptor(exchange::handleMessage);
        });
  }

  /** The role gets no message for which {@code interceptor} returns true, on the event loop. */
  public void addInterceptor(BiPredicate<String, Message> interceptor) {
    execute(() -> roleLoop.addInterceptor(interceptor));
  }

  /** Starts {@code role}, and returns once a node's port is open. */
  public void start(Role role) throws IOException {
    var startup =
        threads
            .cycleLoop()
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
    startedRole = role;
    threads.startRealTimeScheduling(role::isWarm, credential.identity().kind());
  }

  /** See {@link Role#isPauseMasked}. */
  public boolean isPauseMasked() {
    Role role = startedRole;
    return role == null || role.isPauseMasked();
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
    try {
      threads.stopThreads(STOP_TIMEOUT);
      roleLoop.stopExecutors(STOP_TIMEOUT);
      if (environment.storage() instanceof FileStorage storage) {
        storage.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deliverMessage(String sender, Message message) {
    if (!(environment.storage() instanceof FileStorage storage)
        || storage.monitor.admitMessage(message)) {
      roleLoop.deliverMessage(sender, message);
    }
  }

  private void adoptCluster(Cluster cluster, Consumer<Cluster> listener) {
    String name = environment.nodeName();
    if (credential.identity().kind().isNode()
        && cluster
            .findMember(name)
            .filter(self -> self.revision() == initialCluster.getMember(name).revision())
            .isEmpty()) {
      termination.completeExceptionally(
          new IllegalStateException(
              "revision %d of the cluster file has replaced or removed %s"
                  .formatted(cluster.getRevision(), name)));
      return;
    }
    transport.updateCluster(cluster);
    execute(() -> listener.accept(cluster));
  }
}
