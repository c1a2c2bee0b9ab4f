package io.bumpless.manager.assignment;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything about one component that its fragments depend on.
 *
 * @param hosts sorted
 * @param phases ascending
 */
record ComponentTimeline(
    int streamId, int regionId, List<String> hosts, long plannedFinishUs, List<Phase> phases) {

  /** A revision from {@code firstEpoch} on, which is 0 if it is in force at the cut. */
  record Phase(long firstEpoch, Revision revision) {}

  static ComponentTimeline create(DeployedComponent component, int regionId, Deployment overlap) {
    List<Phase> phases = new ArrayList<>(component.revisions().size());
    for (Revision revision : component.revisions()) {
      // A selected state is ahead of its region's cut, so the earlier revisions are not retired.
      boolean isAfterCut =
          component.hasSelectedCut()
              || overlap.getActivationTick(revision.epoch()) > component.cutTick();
      if (!isAfterCut) {
        phases.clear();
      }
      phases.add(new Phase(isAfterCut ? revision.epoch() : 0, revision));
    }
    List<String> hosts = new ArrayList<>(component.hosting().hosts());
    hosts.sort(null);
    return new ComponentTimeline(
        component.streamId(), regionId, hosts, component.hosting().plannedFinishUs(), phases);
  }

  /** Returns the revision that runs in {@code epoch}, or null if the component does not. */
  @Nullable Revision findRevision(long epoch) {
    for (int index = phases.size() - 1; index >= 0; index--) {
      Phase phase = phases.get(index);
      if (phase.firstEpoch() <= epoch) {
        return phase.revision().definition() == null ? null : phase.revision();
      }
    }
    return null;
  }

  /** Returns the phases in which the component starts, ends or gets other inputs. */
  List<Phase> listRewirings() {
    List<Phase> rewirings = new ArrayList<>(1);
    for (Phase phase : phases) {
      if (rewirings.isEmpty() || !hasSameInputs(rewirings.getLast(), phase)) {
        rewirings.add(phase);
      }
    }
    return rewirings;
  }

  /** Returns true if {@code other} has the same inputs in every epoch. */
  boolean hasSameEdges(ComponentTimeline other) {
    List<Phase> rewirings = listRewirings();
    List<Phase> others = other.listRewirings();
    boolean isSame = regionId == other.regionId && rewirings.size() == others.size();
    for (int index = 0; isSame && index < others.size(); index++) {
      isSame =
          rewirings.get(index).firstEpoch() == others.get(index).firstEpoch()
              && hasSameInputs(rewirings.get(index), others.get(index));
    }
    return isSame;
  }

  /** Returns the inputs in any epoch. Some may occur several times. */
  List<Integer> listInputIds() {
    return phases.size() == 1
        ? phases.getFirst().revision().inputStreamIds()
        : listRewirings().stream()
            .flatMap(phase -> phase.revision().inputStreamIds().stream())
            .toList();
  }

  private static boolean hasSameInputs(Phase first, Phase second) {
    return first.revision().inputStreamIds().equals(second.revision().inputStreamIds());
  }
}
