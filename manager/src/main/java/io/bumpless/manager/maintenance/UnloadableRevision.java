package io.bumpless.manager.maintenance;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An applied revision whose code no host can load.
 *
 * @param firstTick its first tick after the cut
 */
record UnloadableRevision(long epoch, long firstTick) {
  /**
   * Returns the first one that a change has replaced or removed, and whose steps are not failed
   * yet. Without such a change, a restart of the workers may still recover every step.
   */
  static @Nullable UnloadableRevision findReplaced(Evidence evidence, DeployedComponent component) {
    Deployment deployment = evidence.layout.getDesired().deployment();
    for (Revision revision : component.revisions()) {
      if (Objects.equals(revision.definition(), component.revisions().getLast().definition())) {
        continue;
      }
      long firstTick =
          Math.max(component.cutTick() + 1, deployment.getActivationTick(revision.epoch()));
      if (revision.equals(deployment.findRevisionAt(component, firstTick))
          && !deployment.isFailedAt(component, firstTick)
          && evidence.observation.currentNodes().containsAll(component.hosting().hosts())
          && evidence.observation.isUnloadable(component, revision.epoch())) {
        return new UnloadableRevision(revision.epoch(), firstTick);
      }
    }
    return null;
  }
}
