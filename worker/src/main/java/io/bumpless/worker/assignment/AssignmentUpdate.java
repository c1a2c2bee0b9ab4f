package io.bumpless.worker.assignment;

import io.bumpless.protocol.WorkerAssignment;
import java.util.List;
import org.agrona.collections.IntHashSet;

/**
 * An assignment with its differences from the previous one, so that the event loop touches only
 * what changed.
 *
 * @param changedPlans the hosted components that are new or differ
 * @param droppedStreamIds the components that this worker no longer hosts
 * @param archivedPlans the components of which this worker stores snapshots only
 * @param assignedStreamIds every hosted or archived component
 */
public record AssignmentUpdate(
    WorkerAssignment assignment,
    List<WorkerAssignment.ComponentPlan> changedPlans,
    List<Integer> droppedStreamIds,
    List<WorkerAssignment.ComponentPlan> archivedPlans,
    IntHashSet assignedStreamIds) {}
