package io.bumpless.manager.dispute;

import io.bumpless.manager.maintenance.ReportIndex;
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
record HaltReports(
    int streamId,
    Hosting hosting,
    List<Inputs> revisions,
    Map<String, Integer> digests,
    Map<String, ReplicaHistory> histories,
    List<StreamReport.Delivery> deliveries) {

  /** The streams that a revision reads from {@code firstTick} on. */
  record Inputs(long firstTick, List<Integer> streamIds) {}

  static HaltReports collect(ReportIndex reports, DeployedComponent component, long candidateTick) {
    return new HaltReports(
        component.streamId(),
        reports.getOverlapHosting(component),
        component.revisions().stream()
            .map(
                revision ->
                    new Inputs(
                        reports.getDeployment().getActivationTick(revision.epoch()),
                        revision.inputStreamIds()))
            .toList(),
        reports.snapshots.getDigests(component.streamId(), candidateTick),
        reports.getHistories(component.streamId()),
        reports.getDeliveries(component));
  }
}
