package io.bumpless.manager;

import io.bumpless.model.ComponentProfile;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerAssignment.ComponentPlan;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.assignment.WorkerAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A worker that runs nothing, and reports what the test sets. Sets hold component names. */
final class FakeWorker implements Role {
  final Set<String> transferring = new HashSet<>();
  final Set<String> unprepared = new HashSet<>();
  final Set<String> unrehearsed = new HashSet<>();
  final Set<String> failing = new HashSet<>();
  final SortedMap<String, Long> droppedTables = new TreeMap<>();

  long lastFailingEpoch = Long.MAX_VALUE;
  boolean storesAssignments = true;
  boolean answersInspections = true;
  boolean storesCheckpoints = true;
  int maxInspectionResultCount = Integer.MAX_VALUE;
  long checkpointTick;
  long unreceivedTick = Long.MAX_VALUE;
  long clusterRevision;
  StepStatistics steps = StepStatistics.EMPTY;
  List<ReplicaReport.Crash> crashes = List.of();
  long rehearsalDigest;
  long assignedUnixUs;
  WorkerAssignment assignment;

  private Environment environment;
  private long startedNs;
  FakeReceiver<WorkerAssignment> receiver = new FakeReceiver<>(new WorkerAssembler());

  FakeWorker attachTo(Environment newEnvironment) {
    environment = newEnvironment;
    startedNs = environment.clock().getMonotonicNs();
    return this;
  }

  void wipeDisk() {
    assignment = null;
    receiver = new FakeReceiver<>(new WorkerAssembler());
  }

  @Override
  public void start() {}

  @Override
  public boolean finishTurn() {
    return false;
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case AssignmentMessage.Update update when storesAssignments -> {
        if (receiver.applyUpdate(environment, sender, update)) {
          assignedUnixUs = environment.clock().getUnixUs();
          assignment = receiver.buildAssignment();
        }
      }
      case WorkerCommand.Poll poll ->
          environment.transport().send(sender, createStatus(poll.sequence()));
      case WorkerCommand.Inspect inspect when answersInspections -> {
        var results =
            inspect.candidates().stream()
                .limit(maxInspectionResultCount)
                .map(this::inspectCandidate)
                .toList();
        environment
            .transport()
            .send(sender, new WorkerReport.Inspection(inspect.requestId(), results));
      }
      default -> {}
    }
  }

  private WorkerReport.InspectionResult inspectCandidate(WorkerCommand.Candidate candidate) {
    return candidate.definition().version().equals("unloadable")
        ? WorkerReport.InspectionResult.createRefusal("the class cannot be loaded")
        : new WorkerReport.InspectionResult(
            new ComponentProfile(
                Long.parseLong(candidate.definition().params().getOrDefault("state_bytes", "8")),
                true,
                "",
                candidate.definition().params().getOrDefault("output_type", ""),
                List.of("", candidate.definition().params().getOrDefault("delayed_type", ""))),
            droppedTables,
            null);
  }

  private WorkerReport.Status createStatus(long sequence) {
    int[] streamIds = findStreamIds(_ -> true);
    int[] laggingIds = findStreamIds(plan -> transferring.contains(getName(plan)));
    int[] failingIds =
        findStreamIds(
            plan ->
                isPending(plan)
                    && failing.contains(getName(plan))
                    && assignment.latestEpoch() <= lastFailingEpoch);
    return new WorkerReport.Status(
        sequence,
        sequence,
        1,
        TimeUnit.NANOSECONDS.toSeconds(environment.clock().getMonotonicNs() - startedNs),
        environment.clock().getUnixUs(),
        receiver.version,
        new ReplicaReport(
            listRegions()
                .map(
                    region ->
                        new ReplicaReport.Progress(
                            region.regionId(), Long.MAX_VALUE, unreceivedTick))
                .toList(),
            laggingIds,
            new int[0],
            new int[0],
            new int[0],
            crashes,
            List.of(),
            StreamReport.EMPTY,
            Map.of(),
            true),
        listRegions()
            .flatMap(region -> region.preparations().stream())
            .map(WorkerAssignment.Preparation::epoch)
            .distinct()
            .map(this::createPreparationReport)
            .toList(),
        IntStream.of(failingIds)
            .mapToObj(id -> new WorkerReport.Failure(assignment.latestEpoch(), id, "step threw"))
            .toList(),
        IntStream.of(laggingIds)
            .mapToObj(id -> new WorkerReport.Transfer(id, false, 4, 8))
            .toList(),
        Stream.concat(
                listCheckpointTicks()
                    .mapToObj(
                        tick ->
                            new WorkerReport.Checkpoint(
                                tick, streamIds, new int[streamIds.length])),
                listSavedStates())
            .toList(),
        List.of(),
        0,
        steps,
        clusterRevision,
        List.of());
  }

  private PreparationReport createPreparationReport(long epoch) {
    Predicate<ComponentPlan> isRevised = plan -> plan.revisions().getLast().epoch() == epoch;
    Set<Integer> rehearsedIds =
        listRegions()
            .flatMap(region -> region.preparations().stream())
            .filter(preparation -> preparation.epoch() == epoch)
            .flatMap(preparation -> preparation.rehearsedStreamIds().stream())
            .collect(Collectors.toSet());
    Predicate<ComponentPlan> isInvolved =
        isRevised.or(plan -> rehearsedIds.contains(plan.streamId()));
    Predicate<ComponentPlan> isPending =
        plan ->
            unprepared.contains(getName(plan))
                || unrehearsed.contains(getName(plan))
                || (isRevised.test(plan) && transferring.contains(getName(plan)));
    return new PreparationReport(
        epoch,
        findStreamIds(isInvolved.and(isPending)).length,
        findStreamIds(isInvolved.and(isPending.negate())),
        findStreamIds(isRevised.and(plan -> unrehearsed.contains(getName(plan)))),
        new int[0],
        IntStream.of(findStreamIds(isRevised))
            .mapToObj(id -> new WorkerReport.Rehearsal(id, 8, 3, 1000, rehearsalDigest))
            .toList());
  }

  private boolean isPending(ComponentPlan plan) {
    return assignment
        .epochs()
        .contains(new Epoch(plan.revisions().getLast().epoch(), Epoch.NOT_ACTIVATED));
  }

  private int[] findStreamIds(Predicate<ComponentPlan> filter) {
    return listRegions()
        .flatMap(region -> region.components().stream())
        .filter(filter)
        .mapToInt(ComponentPlan::streamId)
        .sorted()
        .toArray();
  }

  /** Returns the ticks of its own checkpoint and of the cuts, whose snapshots a worker copies. */
  private LongStream listCheckpointTicks() {
    if (!storesCheckpoints) {
      return LongStream.empty();
    }
    return LongStream.concat(
            LongStream.of(checkpointTick),
            listRegions()
                .flatMap(region -> region.components().stream())
                .mapToLong(ComponentPlan::cutTick))
        .filter(tick -> tick > 0)
        .distinct();
  }

  private Stream<WorkerReport.Checkpoint> listSavedStates() {
    return Stream.ofNullable(assignment)
        .flatMap(stored -> stored.savedStates().stream())
        .map(WorkerAssignment.SavedStatePlan::selector)
        .map(
            snapshot ->
                new WorkerReport.Checkpoint(
                    snapshot.minTick(), new int[] {snapshot.streamId()}, new int[1]));
  }

  Stream<WorkerAssignment.RegionPlan> listRegions() {
    return assignment == null ? Stream.empty() : assignment.regions().stream();
  }

  private static String getName(ComponentPlan plan) {
    return plan.revisions().getFirst().definition().name();
  }
}
