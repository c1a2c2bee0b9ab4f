package io.bumpless.worker.assignment;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.Codec;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.worker.code.ArtifactStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntHashSet;

/** Decodes each assignment and compares it with the one before. It runs off the event loop. */
public final class AssignmentDecoder {
  private static final Codec<WorkerAssignment> CODEC = Codec.of(WorkerAssignment.class);

  private final String workerName;
  private final ArtifactStore artifacts;
  private Map<Integer, ComponentPlan> hostedPlans = new HashMap<>();

  public AssignmentDecoder(String workerName, ArtifactStore artifacts) {
    this.workerName = workerName;
    this.artifacts = artifacts;
  }

  /** Also deletes the JARs that the assignment no longer names. */
  public AssignmentUpdate decode(byte[] bytes) throws IOException {
    WorkerAssignment assignment = CODEC.decode(bytes);
    Map<Integer, ComponentPlan> droppedPlans = hostedPlans;
    hostedPlans = new HashMap<>();
    List<ComponentPlan> changedPlans = new ArrayList<>();
    List<ComponentPlan> archivedPlans = new ArrayList<>();
    IntHashSet assignedStreamIds = new IntHashSet();
    for (ComponentPlan plan : assignment.components()) {
      assignedStreamIds.add(plan.streamId());
      if (!plan.hosts().contains(workerName)) {
        archivedPlans.add(plan);
        continue;
      }
      ComponentPlan previous = droppedPlans.remove(plan.streamId());
      if (previous != null && isUnchanged(previous, plan)) {
        hostedPlans.put(plan.streamId(), previous);
      } else {
        hostedPlans.put(plan.streamId(), plan);
        changedPlans.add(plan);
      }
    }
    artifacts.retain(collectArtifacts());
    return new AssignmentUpdate(
        assignment,
        changedPlans,
        List.copyOf(droppedPlans.keySet()),
        archivedPlans,
        assignedStreamIds);
  }

  /** The revision of an epoch never changes, so the epochs identify the revisions. */
  private static boolean isUnchanged(ComponentPlan previous, ComponentPlan plan) {
    return previous.hosts().equals(plan.hosts())
        && previous.archives().equals(plan.archives())
        && previous.revisions().size() == plan.revisions().size()
        && previous.revisions().getFirst().epoch() == plan.revisions().getFirst().epoch()
        && previous.revisions().getLast().epoch() == plan.revisions().getLast().epoch();
  }

  private Set<String> collectArtifacts() {
    Set<String> sha256s = new HashSet<>();
    for (ComponentPlan plan : hostedPlans.values()) {
      for (WorkerAssignment.Revision revision : plan.revisions()) {
        ComponentDefinition definition = revision.definition();
        if (definition != null && definition.artifactSha256() != null) {
          sha256s.add(definition.artifactSha256());
        }
      }
    }
    return sha256s;
  }
}
