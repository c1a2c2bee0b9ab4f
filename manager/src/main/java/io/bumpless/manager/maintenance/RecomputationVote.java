package io.bumpless.manager.maintenance;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.ReplicaReport.Reproduction;
import io.bumpless.protocol.WorkerAssignment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the replicas of one component have recomputed from the cut up to a disputed tick.
 */
final class RecomputationVote {
  final DeployedComponent component;
  private final Evidence evidence;
  private final Deployment deployment;
  private final Hosting hosting;
  private final long disputedTick;
  private final Map<String, Map<Long, Integer>> histories = new TreeMap<>();
  private final Map<String, Integer> votes = new TreeMap<>();

  RecomputationVote(
      Evidence evidence, DeployedComponent component, ComponentTrust.Dispute dispute) {
    this.evidence = evidence;
    this.component = component;
    deployment = evidence.layout.getDesired().deployment();
    hosting = evidence.getOverlapHosting(component);
    disputedTick = dispute.tick();
    boolean needsDigest =
        dispute.isOverSnapshots() && deployment.findRevisionAt(component, disputedTick) != null;
    Map<String, Integer> digests =
        evidence.snapshots.getDigests(component.streamId(), disputedTick);
    evidence
        .getHaltChecksums(component)
        .forEach(
            (host, checksum) -> {
              histories.put(host, checksum.historiesByEpoch());
              Integer digest = needsDigest ? digests.get(host) : Integer.valueOf(0);
              if (digest != null) {
                votes.put(
                    host,
                    Objects.hash(
                        hashHistories(checksum.historiesByEpoch()), checksum.value(), digest));
              }
            });
  }

  /** Returns true if a quorum agrees, or the component has no step to recompute. */
  boolean isConfirmed() {
    return findLastRevision(disputedTick) == null
        || (SnapshotVote.isAgreed(hosting, votes)
            && (!hasUnvotedReplicas()
                || isComplete(host -> !evidence.canRecompute(host) || isLost(host))));
  }

  /**
   * Returns true if the replicas have recorded one output that they did not reproduce from the same
   * inputs. Gateways may have delivered it, however well the replicas agree now. That needs a
   * quorum of at least two, or all replicas that have recorded that tick.
   */
  boolean contradictsRecordings() {
    Map<String, Reproduction> reports = new TreeMap<>();
    evidence
        .getHaltChecksums(component)
        .forEach((host, checksum) -> reports.put(host, checksum.reproduction()));
    for (Reproduction report : reports.values()) {
      Predicate<String> isSupporting =
          host ->
              reports.getOrDefault(host, Reproduction.NONE).contradictedHash()
                  == report.contradictedHash();
      Predicate<String> isAbstaining =
          host -> requireNonNull(reports.get(host)).abstainsOn(report.contradictedTick());
      if (report.contradictedHash() != 0
          && (reports.keySet().stream().allMatch(isSupporting.or(isAbstaining))
              || (hosting.hasQuorum(isSupporting)
                  && reports.keySet().stream().filter(isSupporting).count() > 1))) {
        return true;
      }
    }
    return false;
  }

  /** Returns true if the component's own workers record its outputs. */
  boolean isRecorded() {
    return hasUnvotedReplicas() || hasArtifact();
  }

  private boolean hasArtifact() {
    return component.revisions().stream()
        .flatMap(revision -> Stream.ofNullable(revision.definition()))
        .anyMatch(definition -> definition.artifactSha256() != null);
  }

  /** The built-in probe is nondeterministic on request. */
  private boolean hasInjectedNondeterminism() {
    return component.revisions().stream()
        .flatMap(revision -> Stream.ofNullable(revision.definition()))
        .anyMatch(
            definition -> "nondeterministic".equalsIgnoreCase(definition.params().get("fault")));
  }

  boolean hasUnvotedReplicas() {
    return hosting.createRoute(false, 0).hasUnvotedReplicas();
  }

  /** Returns true if the replicas have recomputed equal outputs before the disputed tick. */
  boolean isHistoryAgreed() {
    return areHistoriesAgreed(RecomputationVote::hashHistories);
  }

  private boolean areHistoriesAgreed(ToIntFunction<Map<Long, Integer>> toChecksum) {
    Map<String, Integer> checksums = new TreeMap<>();
    histories.forEach((host, byEpoch) -> checksums.put(host, toChecksum.applyAsInt(byEpoch)));
    return SnapshotVote.isAgreed(hosting, checksums);
  }

  private static int hashHistories(Map<Long, Integer> historiesByEpoch) {
    return List.copyOf(new TreeMap<>(historiesByEpoch).entrySet()).hashCode();
  }

  boolean hasCrashed() {
    return !evidence.getCrashTicks(component).isEmpty();
  }

  /** Returns true if a quorum has voted, and {@code isExcused} accepts the other hosts. */
  boolean isComplete(Predicate<String> isExcused) {
    Predicate<String> hasVoted =
        host -> votes.containsKey(host) || evidence.getCrashTicks(component).containsKey(host);
    return hosting.hasQuorum(hasVoted) && hosting.hosts().stream().allMatch(hasVoted.or(isExcused));
  }

  /** Returns true if {@code host} has been unable to vote for the repair delay. */
  boolean isLost(String host) {
    return evidence.observation.lostNodes().contains(host)
        || evidence.hasLostInputs(host, component);
  }

  boolean isAbsent(String host) {
    return !evidence.observation.isUp(host) || isLost(host);
  }

  /**
   * Returns true if a machine is more likely to be wrong than the code, and the missing votes can
   * show which. Built-in types are deterministic, and so is code whose delivered output one replica
   * has reproduced while another has contradicted it. A value in a field can look the same, so a
   * JAR is blamed once a change has replaced it.
   */
  boolean needsMissingVotes() {
    if (isConfirmed() || isRefuted() || hasCrashed()) {
      return false;
    }
    List<Reproduction> reports =
        evidence.getHaltChecksums(component).values().stream()
            .map(ReplicaReport.Checksum::reproduction)
            .toList();
    List<Reproduction> reproducing =
        reports.stream().filter(report -> report.contradictedHash() == 0).toList();
    if (!hasArtifact() && !hasInjectedNondeterminism()) {
      return true;
    }
    return !isReplaced()
        && reports.stream()
            .filter(report -> report.contradictedHash() != 0)
            .mapToLong(Reproduction::contradictedTick)
            .anyMatch(
                tick ->
                    reproducing.stream().anyMatch(report -> !report.abstainsOn(tick))
                        && new GatewayReaders(evidence).hasDeliveredStep(component, tick));
  }

  private boolean isReplaced() {
    return !Objects.equals(
        findLastRevision(disputedTick),
        deployment.findRevisionAt(component, Epoch.NOT_ACTIVATED - 1));
  }

  /**
   * Returns true if every host that is not absent has voted, and the others cannot complete a
   * quorum.
   */
  boolean isRefuted() {
    return isComplete(this::isAbsent)
        && (votes.keySet().containsAll(hosting.hosts())
            || votes.values().stream()
                .noneMatch(
                    vote ->
                        hosting.hasQuorum(host -> votes.getOrDefault(host, vote).equals(vote))));
  }

  /**
   * Returns the latest failure that can make the replicas agree. If they cannot reproduce the ticks
   * before an earlier one, it starts earlier, and at last at the cut. So every dispute ends.
   *
   * @param acceptedEndTicks the ticks before which gateways may have delivered results
   * @param outputs what the component need not reproduce
   */
  WorkerAssignment.ForcedFailure chooseFailure(
      LongStream acceptedEndTicks, @Nullable RecordedOutputs outputs) {
    long replayTick =
        Math.max(
            component.cutTick() + 1,
            deployment.getActivationTick(component.revisions().getFirst().epoch()));
    long recordedEndTick =
        outputs != null && outputs.firstTick() <= replayTick ? outputs.getEndTick() : 0;
    WorkerAssignment.Revision replaced = findDifferingReplacedRevision();
    if (replaced != null && !hasCrashed() && recordedEndTick >= disputedTick) {
      // This fails no step, but fixes the outputs. A successor that differs too is failed next.
      var failure = new WorkerAssignment.ForcedFailure(recordedEndTick, replaced.epoch(), outputs);
      if (!component.trust().coversFailure(failure)) {
        return failure;
      }
    }
    boolean isHistoryConfirmed =
        hasCrashed() || isHistoryAgreed() || recordedEndTick >= disputedTick;
    SuspectTicks suspect =
        isHistoryConfirmed
            ? new SuspectTicks(disputedTick, Long.MAX_VALUE)
            : findSuspectTicks(recordedEndTick);
    long limitTick =
        component.trust().failures().stream()
            .mapToLong(WorkerAssignment.ForcedFailure::firstTick)
            .filter(tick -> tick > suspect.afterTick())
            .reduce(suspect.endTick(), Math::min);
    WorkerAssignment.Revision revision = findLastRevision(Math.min(disputedTick, limitTick - 1));
    if (revision == null) {
      return new WorkerAssignment.ForcedFailure(
          component.cutTick() + 1, requireNonNull(findLastRevision(disputedTick)).epoch(), outputs);
    }
    long firstTick =
        LongStream.concat(
                acceptedEndTicks,
                LongStream.of(
                    disputedTick, recordedEndTick, deployment.getActivationTick(revision.epoch())))
            .filter(tick -> tick < limitTick)
            .reduce(component.cutTick() + 1, Math::max);
    return new WorkerAssignment.ForcedFailure(firstTick, revision.epoch(), outputs);
  }

  /** Returns the last revision that ended before the disputed tick and whose outputs differ. */
  private WorkerAssignment.@Nullable Revision findDifferingReplacedRevision() {
    WorkerAssignment.Revision current = findLastRevision(disputedTick);
    return component.revisions().reversed().stream()
        .filter(revision -> current != null && revision.epoch() < current.epoch())
        .filter(
            revision -> !areHistoriesAgreed(byEpoch -> byEpoch.getOrDefault(revision.epoch(), 0)))
        .findFirst()
        .orElse(null);
  }

  /** Only failures after {@code afterTick} limit a new one, which starts before {@code endTick}. */
  private record SuspectTicks(long afterTick, long endTick) {}

  /**
   * Returns the ticks of the oldest revision whose outputs differ and are not all recorded. Returns
   * all recomputed ticks if there is none, or if all steps of that revision are already failed.
   */
  private SuspectTicks findSuspectTicks(long recordedEndTick) {
    List<WorkerAssignment.Revision> revisions = component.revisions();
    for (int index = 0; index < revisions.size(); index++) {
      long epoch = revisions.get(index).epoch();
      long firstTick = Math.max(component.cutTick() + 1, deployment.getActivationTick(epoch));
      long endTick =
          index + 1 < revisions.size()
              ? Math.min(
                  disputedTick, deployment.getActivationTick(revisions.get(index + 1).epoch()))
              : disputedTick;
      if (endTick > Math.max(firstTick, recordedEndTick)
          && !areHistoriesAgreed(byEpoch -> byEpoch.getOrDefault(epoch, 0))) {
        if (deployment.isFailedAt(component, firstTick)) {
          break;
        }
        return new SuspectTicks(firstTick, endTick);
      }
    }
    return new SuspectTicks(component.cutTick(), disputedTick);
  }

  /** Returns the last revision that steps after the cut and by {@code lastTick}, or null. */
  private WorkerAssignment.@Nullable Revision findLastRevision(long lastTick) {
    WorkerAssignment.Revision newest = component.revisions().getLast();
    long tick =
        newest.definition() == null
            ? Math.min(lastTick, deployment.getActivationTick(newest.epoch()) - 1)
            : lastTick;
    return tick > component.cutTick() ? deployment.findRevisionAt(component, tick) : null;
  }
}
