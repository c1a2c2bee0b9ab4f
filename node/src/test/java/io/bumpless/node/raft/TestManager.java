package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.ReplicatedLog;
import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** A manager on real sockets and files whose state is the list of applied entries. */
final class TestManager implements Role, ReplicatedLog.StateMachine, AutoCloseable {
  final String name;
  final List<String> appliedEntries = new CopyOnWriteArrayList<>();
  private final Credential credential;
  private final RoleHost host;
  private final RatisLog log;
  private volatile boolean isLeader;
  private volatile long term;

  /** {@code cluster} has the addresses at which this manager reaches its peers. */
  TestManager(ClusterDirectory directory, Cluster cluster, String name) throws IOException {
    this.name = name;
    credential = directory.readCredential(name);
    host = RoleHost.createNode(cluster, credential, directory.getDataDirectory(name));
    log =
        new RatisLog(
            host.getEnvironment(), host, cluster, credential, directory.getDataDirectory(name));
    host.start(new RaftRole(this, log));
  }

  boolean isLeader() {
    return isLeader;
  }

  long getTerm() {
    return term;
  }

  boolean hasLeaderLease() {
    return log.hasLeaderLease();
  }

  List<String> getActiveVoters() {
    return log.getActiveVoters();
  }

  X509Certificate getCertificate() {
    return credential.certificate();
  }

  Map<String, List<String>> getBrokenLinks() {
    return log.getBrokenLinks();
  }

  void refuseCertificate(X509Certificate certificate) {
    credential.addRevocations(List.of(certificate.getSerialNumber()));
  }

  void reloadCredential() {
    credential.reloadFiles();
  }

  Future<?> getTermination() {
    return host.getTermination();
  }

  void assertRunning() {
    assertThat(host.getTermination()).isNotDone();
  }

  void proposeEntry(String entry) {
    host.execute(() -> log.propose(entry.getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public void start() {
    log.start(this);
    host.getEnvironment()
        .scheduler()
        .scheduleRepeating(LeadershipTransfer.ROUND_INTERVAL_NS / 2, this::pollWorkers);
  }

  private void pollWorkers() {
    if (!isLeader) {
      return;
    }
    Transport transport = host.getEnvironment().transport();
    for (String worker : transport.getNodeNames(NodeRole.WORKER)) {
      transport.send(worker, new WorkerCommand.Poll(0, true));
    }
  }

  @Override
  public void handleMessage(String sender, Message message) {
    assertThat(message).isInstanceOf(WorkerReport.Status.class);
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  @Override
  public void applyEntry(long index, byte[] entry) {
    appliedEntries.add(new String(entry, StandardCharsets.UTF_8));
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    String state = String.join("\n", appliedEntries);
    return () -> state.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    appliedEntries.clear();
    appliedEntries.addAll(new String(snapshot, StandardCharsets.UTF_8).lines().toList());
  }

  @Override
  public void changeLeader(String leader, long term) {
    isLeader = name.equals(leader);
    this.term = term;
  }

  @Override
  public void close() throws IOException {
    log.close();
    host.close();
  }
}
