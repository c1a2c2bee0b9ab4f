package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.WorkerAssignment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a dispute of one region in log entries. The first fences the region at the gateways, and
 * makes its replicas recompute from the cut up to the disputed tick. The last lets them go on if
 * they now agree, and otherwise fails the components at which they first differ. Their outputs at
 * delivered ticks are collected before that, and stay as they were.
 */
final class DisputeResolver {
  /** Two replicas that differ may have one transient fault, which a third would have outvoted. */
  private static final int MAX_RETRY_COUNT = 5;

  /**
   * The outputs of components that are not failed. Every status repeats them until the resolution.
   */
  private static final int MAX_PRESERVED_OUTPUT_COUNT = 20_000;

  private final Evidence evidence;
  private final Observation observation;
  private final Region region;
  private final List<DeployedComponent> components;
  private final Resolution resolution;
  private Optional<LogEntry.Cut> handoverCut = Optional.empty();

  DisputeResolver(
      Evidence evidence, Region region, List<DeployedComponent> components, Resolution resolution) {
    this.evidence = evidence;
    this.region = region;
    this.components = components;
    this.resolution = resolution;
    observation = evidence.observation;
  }

  /** Adds the next step, if one is due. Returns true while the region has a dispute. */
  boolean resolve(boolean mayRecompute) {
    ComponentTrust.Dispute current = region.findDispute();
    ComponentTrust.Dispute reported =
        new DisputeDetector(evidence, region, components).findDispute(current == null);
    if (reported != null && (current == null || reported.tick() < current.tick())) {

      if (mayRecompute) {
        recompute(reported);
      }
    } else if (current != null && mayRecompute) {
      judgeRecomputation(current);
    }
    return current != null || reported != null;
  }

  /** Returns the cut for which the dispute waits, if {@link #resolve} has found it complete. */
  Optional<LogEntry.Cut> getHandoverCut() {
    return handoverCut;
  }

  private void judgeRecomputation(ComponentTrust.Dispute dispute) {
    if (!components.stream().allMatch(component -> dispute.equals(component.trust().dispute()))) {
      // A change has added components to the region, which may be past the disputed tick.
      recompute(dispute);
      return;
    }
    if (!dispute.isUnpipelined() && !region.isPipelined()) {
      // A worker has joined a second pipeline, and may have spoiled the votes of its first.
      recompute(dispute);
      return;
    }
    if (dispute.handoverTick() != 0) {
      checkHandover(dispute);
      return;
    }
    List<RecomputationVote> unconfirmed =
        components.stream()
            .map(component -> new RecomputationVote(evidence, component, dispute))
            .filter(vote -> !vote.isConfirmed() || vote.contradictsRecordings())
            .toList();
    if (unconfirmed.isEmpty()) {
      components.forEach(
          component ->
              resolution.updateTrust(
                  component, trust -> trust.withDispute(trust.generation(), null)));
      resolution.describe(
          Resolution.Kind.RECOMPUTATION_AGREED,
          "the replicas of region %s agree after recomputing tick " + dispute.tick(),
          region.getName());
      return;
    }
    List<RecomputationVote> candidates =
        findFirstUnconfirmed(unconfirmed).stream()
            .filter(vote -> !isWaitingForMachines(vote, dispute))
            .toList();
    boolean mayRetry = dispute.retryCount() < MAX_RETRY_COUNT;
    // Repair, which goes before resolutions, has replaced a host that is down if it could.
    // A component that shares a fragment with a stalled or crashing one may never vote.
    List<RecomputationVote> causes =
        candidates.stream()
            .filter(vote -> vote.isComplete(host -> !mayRetry && vote.isLost(host)))
            .filter(vote -> isRemoved(vote.component) || !vote.needsMissingVotes())
            .toList();
    long handoverTick =
        causes.stream()
            .filter(cause -> !dispute.isHandoverChecked() && !cause.hasCrashed())
            .mapToLong(
                cause -> HandoverCheck.findUnconfirmedTick(evidence, cause.component, dispute))
            .max()
            .orElse(0);
    if (handoverTick != 0) {
      recompute(dispute.startHandoverCheck(handoverTick));
    } else if (!causes.isEmpty()) {
      failCauses(unconfirmed, causes, dispute);
    } else if (mayRetry && candidates.stream().anyMatch(vote -> vote.isComplete(vote::isAbsent))) {
      recompute(dispute.addRetry());
    }
  }

  private void checkHandover(ComponentTrust.Dispute dispute) {
    HandoverCheck check = new HandoverCheck(evidence, region, components, dispute.handoverTick());
    if (!check.isCutNeeded()) {
      recompute(dispute.finishHandoverCheck());
    } else if (check.isDecided() && check.areResultsLogged()) {
      handoverCut = check.findCut();
    } else if (check.isDecided() && !dispute.isUnfenced()) {
      // The replicas stay halted, so the gateways can get no output after handoverTick.
      components.forEach(
          component ->
              resolution.updateTrust(
                  component,
                  trust -> trust.withDispute(trust.generation(), dispute.removeFence())));
      resolution.describe(
          Resolution.Kind.FENCE_REMOVED,
          "the outputs of region %s agree up to tick "
              + dispute.handoverTick()
              + "; waiting for the gateways to log them",
          region.getName());
    }
  }

  /** The causes that exceed the limit of one entry differ again, and are failed by a later one. */
  private void failCauses(
      List<RecomputationVote> unconfirmed,
      List<RecomputationVote> allCauses,
      ComponentTrust.Dispute dispute) {
    // A replay can differ long before the end of the delivered outputs.
    long endTick =
        components.stream()
            .flatMap(component -> evidence.getFencedEndTicks(component.streamId()).stream())
            .reduce(dispute.tick(), Math::max);
    long tickCount = Math.max(1, endTick - Math.max(region.getCutTick(), getFirstTick()));
    List<RecomputationVote> causes =
        allCauses.stream()
            .filter(cause -> !cause.isRecorded() || resolution.reserveCollection(tickCount))
            .toList();
    if (causes.isEmpty()) {
      return;
    }
    List<RecomputationVote> others = selectPreservedVotes(unconfirmed, allCauses, tickCount);
    List<RecomputationVote> recorded =
        Stream.concat(causes.stream().filter(RecomputationVote::isRecorded), others.stream())
            .toList();
    if (collectOutputs(recorded) && areGatewaysFenced()) {
      long failureTick = Long.MAX_VALUE;
      for (RecomputationVote cause : causes) {
        failureTick = Math.min(failureTick, failComponent(cause, dispute));
      }
      for (RecomputationVote vote : others) {
        preserveOutputs(vote, dispute, failureTick);
      }
      restartFromCut(null);
    }
  }

  /**
   * Returns the first activation tick of the region, which bounds a replay before the first cut.
   */
  private long getFirstTick() {
    return region.groups().stream().mapToLong(GroupPlan::firstTick).min().orElse(0);
  }

  /**
   * Returns true if the replicas crash in a step that gateways have delivered. That step has run
   * before, so the machines lack something now, and failing it would lose accepted inputs. The
   * replicas repeat it until it passes, or until a later change gives up the state.
   */
  private boolean isWaitingForMachines(RecomputationVote vote, ComponentTrust.Dispute dispute) {
    DeployedComponent component = vote.component;
    Map<String, Long> crashTicks = evidence.getCrashTicks(component);
    return !crashTicks.isEmpty()
        && !component
            .hosting()
            .hasQuorum(host -> !crashTicks.containsKey(host) && !vote.isAbsent(host))
        && !isRemoved(component)
        && new GatewayReaders(evidence).hasDeliveredStep(component, dispute.tick());
  }

  /** A reset or a restore removes the component too, since its successor has another stream. */
  private static boolean isRemoved(DeployedComponent component) {
    return component.revisions().getLast().definition() == null;
  }

  /** Recomputing discards the running states, so each must be recoverable without them. */
  private void recompute(ComponentTrust.Dispute dispute) {
    if (components.stream().allMatch(evidence::hasBaseImage)) {
      restartFromCut(dispute.withPipelining(region.isPipelined()));
      resolution.describe(
          Resolution.Kind.RECOMPUTATION_STARTED,
          dispute.handoverTick() == 0
              ? "no quorum of replicas agrees at tick " + dispute.tick() + "; recomputing region %s"
              : "comparing the states of region %s after tick "
                  + dispute.handoverTick()
                  + "; if those of a replaced version differ, its successor continues from one of them",
          region.getName());
    }
  }

  /** Returns the votes whose components read no other unconfirmed one. */
  private static List<RecomputationVote> findFirstUnconfirmed(List<RecomputationVote> unconfirmed) {
    Set<Integer> streamIds =
        unconfirmed.stream().map(vote -> vote.component.streamId()).collect(Collectors.toSet());
    List<RecomputationVote> first =
        unconfirmed.stream().filter(vote -> !readsAny(vote.component, streamIds)).toList();
    // A change that reverses an edge can leave no such component.
    return first.isEmpty() ? unconfirmed : first;
  }

  /** Returns the components besides the causes within the limits, direct consumers first. */
  private List<RecomputationVote> selectPreservedVotes(
      List<RecomputationVote> unconfirmed, List<RecomputationVote> causes, long tickCount) {
    Set<Integer> causeIds =
        causes.stream().map(vote -> vote.component.streamId()).collect(Collectors.toSet());
    return unconfirmed.stream()
        .filter(vote -> vote.isRecorded() && !causeIds.contains(vote.component.streamId()))
        .sorted(Comparator.comparing(vote -> !readsAny(vote.component, causeIds)))
        .limit(MAX_PRESERVED_OUTPUT_COUNT / tickCount)
        .filter(_ -> resolution.reserveCollection(tickCount))
        .toList();
  }

  /** Requests the recorded outputs, and returns true once the hosts that are up report them. */
  private boolean collectOutputs(List<RecomputationVote> votes) {
    boolean isCollected = true;
    for (RecomputationVote vote : votes) {
      isCollected &=
          !resolution.requestOutputs(vote.component)
              && vote.component.hosting().hosts().stream()
                  .filter(observation::isUp)
                  .allMatch(observation.currentNodes()::contains);
    }
    return isCollected;
  }

  /**
   * Logs the outputs of a component that has differed too, but is not failed. It may only have read
   * a cause, or be as unable to reproduce them. References would slow its replay down, and a replay
   * that contradicts the workers' recordings starts another dispute.
   */
  private void preserveOutputs(
      RecomputationVote vote, ComponentTrust.Dispute dispute, long failureTick) {
    long acceptedEndTick = LongStream.of(listDeliveredEndTicks(vote, dispute)).max().orElse(0);
    RecordedOutputs outputs =
        resolution.reserveOutputs(
            OutputVote.mergeRecordings(
                evidence,
                vote.component,
                Math.min(dispute.tick(), acceptedEndTick),
                Math.max(Math.min(dispute.tick(), failureTick), acceptedEndTick)));
    if (outputs != null && !outputs.hasReferences()) {
      resolution.updateTrust(
          vote.component,
          trust -> trust.withFailure(WorkerAssignment.ForcedFailure.ofOutputs(outputs), false));
    }
  }

  /** Returns the ticks before which gateways may have delivered what depends on the component. */
  private long[] listDeliveredEndTicks(RecomputationVote vote, ComponentTrust.Dispute dispute) {
    return LongStream.concat(
            listAcceptedEndTicks(vote.component),
            dispute.isOverSnapshots() || vote.hasUnvotedReplicas()
                ? listUnreportedEndTicks()
                : LongStream.empty())
        .toArray();
  }

  /** Returns the first tick at which consumers see the failure. */
  private long failComponent(RecomputationVote cause, ComponentTrust.Dispute dispute) {
    long[] acceptedEndTicks = listDeliveredEndTicks(cause, dispute);
    long acceptedEndTick = LongStream.of(acceptedEndTicks).max().orElse(0);
    RecordedOutputs outputs =
        OutputVote.mergeRecordings(
            evidence,
            cause.component,
            Math.min(dispute.tick(), acceptedEndTick),
            Math.max(dispute.tick(), acceptedEndTick));
    if (fixUnreadOutputs(cause.component, dispute, acceptedEndTick, outputs)) {
      return acceptedEndTick;
    }
    outputs = resolution.reserveOutputs(outputs);
    WorkerAssignment.ForcedFailure chosen =
        cause.chooseFailure(LongStream.of(acceptedEndTicks), outputs);
    // Replicas differ again if only some of them get a referenced payload. The dispute must end,
    // so the references are dropped once there is no further step to fail.
    boolean dropsReferences =
        cause.component.trust().hasOutputReferences()
            && !cause.isHistoryAgreed()
            && cause.component.trust().coversFailure(chosen);
    if (dropsReferences) {
      resolution.updateTrust(cause.component, ComponentTrust::withoutOutputReferences);
      outputs = outputs == null ? null : outputs.withoutReferences();
    }
    WorkerAssignment.ForcedFailure failure =
        dropsReferences ? cause.chooseFailure(LongStream.of(acceptedEndTicks), outputs) : chosen;
    resolution.updateTrust(cause.component, trust -> trust.withFailure(failure, false));
    String reason =
        cause.hasCrashed()
            ? "the steps of %s exhaust their workers again"
            : cause.isConfirmed()
                ? "the replicas of %s do not reproduce their outputs"
                : "the replicas of %s differ again";
    resolution.describe(
        Resolution.Kind.COMPONENT_FAILED,
        reason
            + "; every step from tick "
            + failure.getFirstVisibleTick()
            + " fails until a change replaces, resets or removes the component",
        cause.component.spec().name());
    return failure.getFirstVisibleTick();
  }

  /**
   * Keeps the steps whose outputs differed while no gateway read them, if gateways have accepted
   * later values that depend on those steps. It logs one replica's outputs, and fails only the
   * revision that differed, after the accepted values. Returns false if that does not apply.
   *
   * @param agreed the outputs before the first one without a quorum
   */
  private boolean fixUnreadOutputs(
      DeployedComponent component,
      ComponentTrust.Dispute dispute,
      long acceptedEndTick,
      @Nullable RecordedOutputs agreed) {
    Deployment deployment = evidence.layout.getDesired().deployment();
    GatewayReaders readers = new GatewayReaders(evidence);
    RecordedOutputs outputs =
        OutputVote.mergeRecordings(
            evidence,
            component,
            Math.min(dispute.tick(), acceptedEndTick),
            acceptedEndTick,
            tick -> !readers.isRead(component, tick));
    // A replay can differ at ticks whose recorded outputs agree. Those need not be replaced.
    long unsettledTick =
        agreed != null && agreed.firstTick() <= dispute.tick()
            ? Math.max(dispute.tick(), agreed.getEndTick())
            : dispute.tick();
    long differingTick;
    if (outputs != null && outputs.getEndTick() >= acceptedEndTick) {
      differingTick = agreed == null ? outputs.firstTick() : agreed.getEndTick();
    } else if (!dispute.isOverSnapshots() && !readers.isRead(component, unsettledTick)) {
      differingTick = dispute.tick();
      if (outputs == null
          || outputs.firstTick() > differingTick
          || outputs.getEndTick() < differingTick) {
        outputs = new RecordedOutputs(component.streamId(), differingTick, List.of(), List.of());
      }
      // Outputs that gateways read are voted on, so only unread ones need a replacement.
      if (!readers.isRead(component, outputs.getEndTick())) {
        // No running worker has recorded these outputs, but the state must keep their steps.
        outputs = outputs.appendFailures(acceptedEndTick);
      }
    } else {
      return false;
    }
    WorkerAssignment.Revision revision = deployment.findRevisionAt(component, differingTick);
    // The dispute must end, so outputs that differ in spite of the log are not logged again.
    if (differingTick >= acceptedEndTick
        || revision == null
        || component.trust().hasLoggedOutput(differingTick)) {
      return false;
    }
    WorkerAssignment.ForcedFailure failure =
        new WorkerAssignment.ForcedFailure(
            acceptedEndTick, revision.epoch(), resolution.reserveOutputs(outputs));
    resolution.updateTrust(component, trust -> trust.withFailure(failure, false));
    resolution.describe(
        Resolution.Kind.COMPONENT_FAILED,
        "the replicas of %s differ at tick "
            + differingTick
            + "; if that version still runs, every step from tick "
            + acceptedEndTick
            + " fails until a change replaces, resets or removes the component",
        component.spec().name());
    return true;
  }

  private boolean areGatewaysFenced() {
    Set<String> currentNodes = observation.currentNodes();
    return currentNodes.containsAll(observation.gateways().keySet())
        && region.groups().stream()
            .allMatch(
                group ->
                    observation.getMembers(group).size() >= group.getMajorityCount()
                        && group.gateways().stream()
                            .allMatch(
                                gateway ->
                                    currentNodes.contains(gateway)
                                        || observation.lostNodes().contains(gateway)));
  }

  /**
   * Commands flow while only states or unvoted replicas differ, so a gateway that cannot report may
   * have delivered any sealed tick.
   */
  private LongStream listUnreportedEndTicks() {
    return region.groups().stream()
        .filter(group -> observation.getVoters(group).size() < group.gateways().size())
        .flatMap(group -> observation.getMembers(group).values().stream())
        .mapToLong(member -> member.sealedTick() + 1);
  }

  /**
   * Returns how far each subscription of a gateway has accepted values that depend on {@code
   * cause}.
   */
  private LongStream listAcceptedEndTicks(DeployedComponent cause) {
    return findDependentIds(cause).stream()
        .flatMap(id -> evidence.getFencedEndTicks(id).stream())
        .mapToLong(tick -> tick);
  }

  /** Returns the streams of {@code cause} and of the components downstream of it. */
  private Set<Integer> findDependentIds(DeployedComponent cause) {
    Set<Integer> dependentIds = new HashSet<>(List.of(cause.streamId()));
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown =
          dependentIds.addAll(
              components.stream()
                  .filter(component -> readsAny(component, dependentIds))
                  .map(DeployedComponent::streamId)
                  .toList());
    }
    return dependentIds;
  }

  private void restartFromCut(ComponentTrust.@Nullable Dispute dispute) {
    long generation = evidence.layout.getDesired().version();
    components.forEach(
        component ->
            resolution.updateTrust(component, trust -> trust.withDispute(generation, dispute)));
  }

  static boolean readsAny(DeployedComponent component, Set<Integer> streamIds) {
    return component.revisions().stream()
        .anyMatch(revision -> !Collections.disjoint(streamIds, revision.inputStreamIds()));
  }
}
