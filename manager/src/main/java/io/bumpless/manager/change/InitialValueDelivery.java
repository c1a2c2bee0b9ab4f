package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.NodeMonitor;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.signal.ActivationBarrier;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.WorkerReport;
import java.util.List;

/**
 * A worker does not step a revision without its {@link io.bumpless.protocol.InitialValues}. So the
 * activation waits until the workers have them, or a cycle could wait for a manager.
 */
final class InitialValueDelivery {
  private InitialValueDelivery() {}

  /** Returns true if {@code transition}, whose barrier is {@code barrier}, may activate. */
  static boolean isComplete(Transition transition, ActivationBarrier barrier, NodeMonitor monitor) {
    long version = barrier.valuesVersion();
    Layout layout = monitor.getLayout();
    if (version == 0 || layout == null || layout.getDesired().version() < version) {
      return false;
    }
    Observation observation = monitor.observe();
    return transition.edits().stream()
        .filter(edit -> edit.revision() != null && !edit.revision().heldInputs().isEmpty())
        .map(edit -> layout.getOverlap().getComponent(edit.streamId()).hosting().hosts())
        .allMatch(hosts -> hasReachedHosts(version, hosts, observation));
  }

  /** Returns true if a majority of {@code hosts} follows {@code version}, or all that are up. */
  private static boolean hasReachedHosts(
      long version, List<String> hosts, Observation observation) {
    long reachedCount =
        hosts.stream().filter(host -> followsVersion(host, version, observation)).count();
    return reachedCount > hosts.size() / 2
        || reachedCount == hosts.stream().filter(observation::isUp).count();
  }

  /** A worker reports a lower version if the later ones have not changed its assignment. */
  private static boolean followsVersion(String worker, long version, Observation observation) {
    WorkerReport.Status status = observation.workers().get(worker);
    return status != null
        && (status.assignmentVersion() >= version || observation.currentNodes().contains(worker));
  }
}
