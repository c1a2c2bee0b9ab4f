package io.bumpless.manager;

import io.bumpless.manager.artifact.ArtifactCoordinator;
import io.bumpless.manager.cluster.HolderSelector;
import io.bumpless.manager.cluster.NodeMonitor;
import io.bumpless.manager.health.UtilizationCheck;
import io.bumpless.manager.maintenance.RepairCache;
import io.bumpless.manager.shadow.ShadowCoordinator;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.EntryParts;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.tracing.TraceCollector;
import io.bumpless.model.Topology;
import io.bumpless.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What the parts of a leader share. All of it but the replicated state ends with the term. */
public record LeaderContext(
    Environment environment,
    Topology topology,
    ManagerSettings settings,
    NodeMonitor monitor,
    TraceCollector traces,
    ShadowCoordinator shadows,
    ArtifactCoordinator artifacts,
    RepairCache repairs,
    UtilizationCheck utilization,
    Map<String, String> waitReasonsByQueuedChange,
    ReplicatedLog log,
    Supplier<ClusterState> state) {

  public ClusterState getState() {
    return state.get();
  }

  /** Proposes {@code entry}, and returns its stored size in bytes. */
  public long propose(LogEntry entry) {
    List<byte[]> parts = EntryParts.encodeEntry(entry);
    parts.forEach(log::propose);
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  public LogEntry.Origin createOrigin(String user) {
    return new LogEntry.Origin(user, environment.clock().getUnixUs());
  }

  public HolderSelector createHolderSelector() {
    return new HolderSelector(
        topology(), monitor().observe(), getState().getDesired().drainedNodes());
  }
}
