package io.bumpless.manager.dispute;

import io.bumpless.manager.maintenance.Evidence;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.StreamReport;
import java.util.List;
import java.util.Map;

/**
 * What the nodes report of one halted component.
 *
 * @param revisions oldest first
 * @param digests by worker, those of the candidates
 * @param histories by worker
 */
record ComponentEvidence(
    int streamId,
    Hosting hosting,
    List<Inputs> revisions,
    Map<String, Integer> digests,
    Map<String, ReplicaHistory> histories,
    List<StreamReport.Delivery> deliveries) {

  /** The streams that a revision reads from {@code firstTick} on. */
  record Inputs(long firstTick, List<Integer> streamIds) {}

  static ComponentEvidence collect(
      Evidence evidence, DeployedComponent component, long candidateTick) {
    return new ComponentEvidence(
        component.streamId(),
        evidence.getOverlapHosting(component),
        component.revisions().stream()
            .map(
                revision ->
                    new Inputs(
                        evidence.getDeployment().getActivationTick(revision.epoch()),
                        revision.inputStreamIds()))
            .toList(),
        evidence.snapshots.getDigests(component.streamId(), candidateTick),
        evidence.getHistories(component.streamId()),
        evidence.getDeliveries(component));
  }
}
