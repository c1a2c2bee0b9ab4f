package io.bumpless.node;

import io.bumpless.gateway.Gateway;
import io.bumpless.gateway.GatewaySettings;
import io.bumpless.manager.Manager;
import io.bumpless.manager.ManagerSettings;
import io.bumpless.model.NodeRole;
import io.bumpless.node.http.ApiServer;
import io.bumpless.node.raft.RaftRole;
import io.bumpless.node.raft.RatisLog;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.cluster.AddressCache;
import io.bumpless.runtime.cluster.AddressFile;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.cluster.ListenAddress;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.host.UsageReader;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.trace.TraceArchive;
import io.bumpless.runtime.trace.TracedRole;
import io.bumpless.worker.Worker;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One running manager, gateway or worker. */
public final class Node implements Closeable {
  private static final long TRACE_LIMIT_BYTES = 128 << 20;

  private static final Duration ADDRESS_SAVE_INTERVAL = Duration.ofSeconds(5);

  private final RoleHost host;
  private final int index;
  private volatile Cluster currentCluster;
  private @Nullable RatisLog log;
  private @Nullable Manager manager;
  private @Nullable ApiServer apiServer;

  private Node(RoleHost host, Cluster cluster, int index) {
    currentCluster = cluster;
    this.host = host;
    this.index = index;
  }

  /** Starts the node {@code name} of a cluster. It has not caught up yet when this returns. */
  public static Node start(ClusterDirectory directory, String name, Path dataDirectory)
      throws IOException {
    Cluster installed = directory.readCluster();
    Member self = installed.getMember(name);
    Credential credential = directory.readCredential(name);
    var store =
        new ClusterFileStore(installed, directory.getClusterFile(), credential, dataDirectory);
    Cluster cluster = store.getCluster();
    if (!cluster.members().contains(self)) {
      throw new IOException(
          "revision %d of the cluster file has replaced or removed %s"
              .formatted(cluster.getRevision(), name));
    }
    AddressFile addressFile = new AddressFile(dataDirectory, AddressCache.getShared());
    addressFile.loadAddresses();
    RoleHost host = RoleHost.createNode(cluster, credential, dataDirectory);
    Node node = new Node(host, cluster, cluster.members().indexOf(self));
    var renewals = new RenewalExchange(host, store, credential);
    host.addInterceptor(renewals::handleMessage);
    try {
      switch (self.role()) {
        case GATEWAY ->
            node.startGuarded(
                new DeferredGateway(
                    new Gateway(host.getEnvironment(), GatewaySettings.DEFAULT),
                    host.getEnvironment()),
                self,
                dataDirectory);
        case WORKER ->
            node.startGuarded(
                new Worker(host.getEnvironment(), cluster.getTopology()), self, dataDirectory);
        case MANAGER -> node.startManager(store, credential, renewals, dataDirectory);
      }
      host.followCluster(store, node::updateCluster);
      host.execute(renewals::startRequests);
      host.execute(() -> node.saveAddressesPeriodically(addressFile));
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Returns this node's index in the cluster file that it started with. */
  int getIndex() {
    return index;
  }

  boolean isPauseMasked() {
    return host.isPauseMasked();
  }

  /** Completes on {@link #close}, or with the failure that stopped the node. */
  public CompletableFuture<Void> getTermination() {
    return host.getTermination();
  }

  @Override
  public void close() throws IOException {
    try (host) {
      if (apiServer != null) {
        apiServer.close();
      }
      if (log != null) {
        log.close();
      }
    }
  }

  private void saveAddressesPeriodically(AddressFile file) {
    Scheduler scheduler = host.getEnvironment().scheduler();
    scheduler.scheduleRepeating(
        ADDRESS_SAVE_INTERVAL.toNanos(),
        () ->
            scheduler.execute(
                Scheduler.Executor.DISK, () -> file.saveAddresses(currentCluster), () -> {}));
  }

  private void updateCluster(Cluster cluster) {
    currentCluster = cluster;
    if (apiServer != null) {
      apiServer.updateCluster(cluster);
    }
    if (log != null && manager != null) {
      log.updateCluster(cluster);
      manager.updateTopology(cluster.getTopology());
    }
  }

  private void startGuarded(Role role, Member self, Path dataDirectory) throws IOException {
    host.start(
        LineageGuard.guardRole(
            addTracing(role, self.role()), self.role(), host.getEnvironment(), dataDirectory));
  }

  private Role addTracing(Role role, NodeRole nodeRole) {
    Environment environment = host.getEnvironment();
    var archive =
        new TraceArchive(
            environment.storage(),
            environment.nodeName(),
            TRACE_LIMIT_BYTES,
            () -> UsageReader.readUsage(environment.clock()));
    return new TracedRole(role, nodeRole, environment, archive);
  }

  private void startManager(
      ClusterFileStore store, Credential credential, RenewalExchange renewals, Path dataDirectory)
      throws IOException {
    Cluster cluster = store.getCluster();
    Environment environment = host.getEnvironment();
    log = new RatisLog(environment, host, cluster, credential, dataDirectory);
    manager = new Manager(environment, cluster.getTopology(), log, ManagerSettings.DEFAULT);
    host.start(addTracing(new RaftRole(manager, log), NodeRole.MANAGER));
    Member self = cluster.getMember(environment.nodeName());
    InetSocketAddress address =
        new InetSocketAddress(ListenAddress.resolveHost(self.host()), self.httpPort());
    apiServer =
        new ApiServer(
            address,
            store,
            credential,
            renewals::relayCertificates,
            manager.createOperatorService(host));
  }
}
