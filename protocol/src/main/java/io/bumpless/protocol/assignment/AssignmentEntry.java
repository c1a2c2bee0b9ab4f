package io.bumpless.protocol.assignment;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.assignment.EntryKey.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit in which assignments are sent and stored. What changes at different times is in
 * different entries. {@link WorkerAssembler} and {@link GatewayAssembler} join them.
 */
public sealed interface AssignmentEntry {
  EntryKey getKey();

  /** The fields of a {@link WorkerAssignment} that belong to no region. */
  record WorkerSettings(Timing timing, long latestEpoch) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.WORKER_SETTINGS.createKey(0);
    }
  }

  /** An epoch that another entry of the worker names. */
  record EpochEntry(Epoch epoch) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.EPOCH.createKey(0, epoch.number());
    }
  }

  /** A region of which the worker holds a component. */
  record RegionEntry(int regionId, long comparedTick) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.REGION.createKey(regionId);
    }
  }

  /** When the replicas of a region write snapshots. */
  record ScheduleEntry(int regionId, WorkerAssignment.CheckpointSchedule schedule)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.SCHEDULE.createKey(regionId);
    }
  }

  /** A component, whose {@code plan} lacks what its {@link CutEntry} has. */
  record ComponentEntry(int regionId, WorkerAssignment.ComponentPlan plan)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.COMPONENT.createKey(plan.streamId());
    }
  }

  /** A fragment. In any epoch, a component is in only one. */
  record FragmentEntry(int regionId, WorkerAssignment.FragmentPlan plan)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.FRAGMENT.createKey(plan.streamIds().getFirst(), plan.firstEpoch());
    }
  }

  /** The worker's part in an epoch that is not activated yet. */
  record PreparationEntry(int regionId, WorkerAssignment.Preparation preparation)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.PREPARATION.createKey(regionId, preparation.epoch());
    }
  }

  /** The worker's checks in one region, in their order. */
  record DelayedChecksEntry(int regionId, List<WorkerAssignment.DelayedCheck> checks)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.DELAYED_CHECKS.createKey(regionId);
    }
  }

  /** An import or restore point that the worker stores. */
  record SavedStateEntry(WorkerAssignment.SavedStatePlan snapshot) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.SAVED_STATE.createKey(
          snapshot.selector().streamId(), snapshot.selector().minTick());
    }
  }

  /** The last complete cut of the component or group {@code id}. A group has no snapshot. */
  record CutEntry(int id, long tick, TransferMessage.@Nullable Selector baseSnapshot)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.CUT.createKey(id);
    }
  }

  /** The route of one stream. {@code route} lists no streams. */
  record RouteEntry(int streamId, StreamRoute route) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.ROUTE.createKey(streamId);
    }
  }

  /** The fields of a {@link GatewayAssignment} that belong to no group. */
  record GatewaySettings(
      long latestEpoch, List<GatewayAssignment.CommandGap> gaps, List<Integer> stoppedStreamIds)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.GATEWAY_SETTINGS.createKey(0);
    }
  }

  /** A group that the gateway hosts, without its cut and its revisions. */
  record GroupEntry(GatewayAssignment.GroupPlan plan) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.GROUP.createKey(plan.groupId());
    }
  }

  /**
   * A group from {@code epoch} on.
   *
   * @param revision null if it differs from the previous one only in its epoch
   */
  record GroupRevisionEntry(
      int groupId, Epoch epoch, GatewayAssignment.@Nullable GroupRevision revision)
      implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.GROUP_REVISION.createKey(groupId, epoch.number());
    }
  }

  /** One group of the directory. */
  record LocationEntry(GatewayAssignment.GroupLocation location) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.LOCATION.createKey(location.groupId());
    }
  }

  /** The ended groups of the gateway, oldest first. */
  record EndedGroupsEntry(List<GatewayAssignment.EndedGroup> groups) implements AssignmentEntry {
    @Override
    public EntryKey getKey() {
      return Kind.ENDED_GROUPS.createKey(0);
    }
  }
}
