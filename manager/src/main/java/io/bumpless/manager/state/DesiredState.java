package io.bumpless.manager.state;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the replicated state that nodes follow.
 *
 * @param version index of the log entry that last changed it
 * @param lastEpoch the highest epoch number used, also by a change that was rolled back
 * @param nextId the lowest unused stream or group identifier
 */
public record DesiredState(
    long version,
    Deployment deployment,
    @Nullable Transition transition,
    long lastEpoch,
    int nextId,
    List<String> drainedNodes) {

  static final DesiredState EMPTY = new DesiredState(0, Deployment.EMPTY, null, 0, 1, List.of());

  /** Returns the deployment with the transition's revisions and hosts, not yet activated. */
  public Deployment createOverlap() {
    return transition == null
        ? deployment
        : deployment.merge(transition, Epoch.NOT_ACTIVATED, deployment.network());
  }

  public Timing getTiming() {
    return deployment.getEpoch().number() == 0 && transition != null
        ? transition.timing()
        : deployment.network().timing();
  }

  DesiredState withDeployment(long index, Deployment newDeployment) {
    return new DesiredState(index, newDeployment, transition, lastEpoch, nextId, drainedNodes);
  }

  DesiredState withTransition(long index, Transition newTransition) {
    return new DesiredState(
        index,
        deployment,
        newTransition,
        newTransition.epoch(),
        newTransition.nextId(),
        drainedNodes);
  }

  DesiredState withoutTransition(long index) {
    return new DesiredState(index, deployment, null, lastEpoch, nextId, drainedNodes);
  }

  DesiredState withDrained(long index, String node, boolean isDrained) {
    List<String> nodes = new ArrayList<>(drainedNodes);
    nodes.remove(node);
    if (isDrained) {
      nodes.add(node);
    }
    return new DesiredState(index, deployment, transition, lastEpoch, nextId, List.copyOf(nodes));
  }
}
