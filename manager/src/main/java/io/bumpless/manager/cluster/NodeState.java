package io.bumpless.manager.cluster;

import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from one gateway or worker. */
final class NodeState {
  final Topology.Node node;
  final AssignmentSender sender;
  long answeredPollNs = Long.MIN_VALUE / 2;
  long lastOutageNs;
  long lastCorrelatedFailureNs = Long.MIN_VALUE / 2;
  long clockOffsetUs;
  long clusterRevision;

  /** See {@link Layout#isRetired}. */
  boolean isRetired;

  WorkerReport.@Nullable Status workerStatus;
  GatewayReport.@Nullable Status gatewayStatus;

  NodeState(Environment environment, Topology.Node node, LayoutTracker layouts) {
    this.node = node;
    sender =
        new AssignmentSender(
            environment.clock()::getMonotonicNs,
            environment.transport(),
            node.name(),
            onEncoded -> layouts.encodeAssignment(node, onEncoded));
  }
}
