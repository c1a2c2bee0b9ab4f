package io.bumpless.manager.migration;

import io.bumpless.manager.state.AuditRecord;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.ComponentTrust;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerAssignment.ForcedFailure;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Migrates the lost states of format 2, and their restore points. After the first cut, only the
 * audit record tells them from other failed components.
 */
public final class FormatTwoStateLosses {
  private static final String LOSS_PREFIX = "no worker has the state of ";

  /** The resolutions of format 2 that fail components, with their names and any omitted count. */
  private static final Pattern FAILURE_LINE =
      Pattern.compile(
          "(?:no worker has the state|the replicas|the steps) of (.+?)( and \\d+ more)?"
              + "(?: differ again| exhaust their workers again)?; every step .*");

  private FormatTwoStateLosses() {}

  public static void completeSnapshot(ClusterState state) {
    ClusterState.Snapshot stored = state.createSnapshot();
    DesiredState desired = stored.desired();
    Map<Integer, ComponentTrust> trusts = new TreeMap<>();
    for (DeployedComponent component : desired.deployment().components().values()) {
      if (!component.trust().failures().isEmpty()
          && (component.trust().isStateLost()
              || isLoggedAsLost(component.spec().name(), stored.administration().actions()))) {
        trusts.put(component.streamId(), markLosses(component.trust(), _ -> true));
      }
    }
    state.setDesired(
        desired
            .withDeployment(desired.version(), desired.deployment().withTrusts(trusts))
            .withSavedStates(desired.version(), discardLostRestorePoints(stored)));
  }

  /** Marks the losses of {@code entry}, which has just been applied to {@code before}. */
  static void convertEntry(ClusterState state, long index, LogEntry entry, Deployment before) {
    DesiredState desired = state.getDesired();
    if (desired.version() != index) {
      return;
    }
    if (entry instanceof LogEntry.Resolve resolve) {
      Map<Integer, ComponentTrust> trusts = new TreeMap<>(resolve.trusts());
      trusts.keySet().retainAll(before.components().keySet());
      trusts.replaceAll(
          (streamId, trust) -> keepLosses(before.getComponent(streamId).trust(), trust));
      state.setDesired(desired.withDeployment(index, desired.deployment().withTrusts(trusts)));
    } else if (entry instanceof LogEntry.Maintain maintain && !maintain.cuts().isEmpty()) {
      state.setDesired(
          desired.withSavedStates(
              index,
              discardRestorePointsAtCut(desired.savedStates(), before, desired.deployment())));
    }
  }

  /**
   * A resolution has only {@link ComponentTrust#isStateLost} for a loss, and that only until the
   * next cut.
   */
  private static ComponentTrust keepLosses(ComponentTrust previous, ComponentTrust trust) {
    boolean isNewLoss = trust.isStateLost() && !previous.isStateLost();
    return markLosses(
        trust,
        failure ->
            (isNewLoss && failure.equals(trust.failures().getLast()))
                || previous.failures().stream()
                    .anyMatch(
                        known ->
                            known.hasPlaceholderState()
                                && known.firstTick() == failure.firstTick()
                                && known.lastEpoch() >= failure.lastEpoch()));
  }

  private static ComponentTrust markLosses(ComponentTrust trust, Predicate<ForcedFailure> isLoss) {
    return trust.withFailures(
        trust.failures().stream()
            .map(
                failure ->
                    isLoss.test(failure)
                        ? new ForcedFailure(
                            failure.firstTick(),
                            failure.lastEpoch(),
                            ForcedFailure.Cause.LOST_STATE)
                        : failure)
            .toList());
  }

  /**
   * Discards the unconfirmed restore points of the placeholder states whose revisions a cut drops.
   * Only a format 2 cut can pass an unconfirmed restore point.
   */
  private static SavedStates discardRestorePointsAtCut(
      SavedStates saved, Deployment before, Deployment after) {
    return saved.discardRestorePoints(
        snapshot ->
            snapshot.digest() == null
                && hasPlaceholderSource(before, snapshot.id())
                && !hasPlaceholderSource(after, snapshot.id()));
  }

  private static boolean hasPlaceholderSource(Deployment deployment, SavedStateId id) {
    DeployedComponent component = deployment.components().get(id.getComponentStreamId());
    return component != null
        && component.revisions().stream()
            .filter(revision -> revision.epoch() < id.tick())
            .reduce((_, later) -> later)
            .filter(revision -> component.trust().hasPlaceholderState(revision.epoch()))
            .isPresent();
  }

  /**
   * Discards each snapshot whose component may have lost its state between the start of the
   * replaced version and the first cut after the change. The replay then saved a placeholder.
   */
  private static SavedStates discardLostRestorePoints(ClusterState.Snapshot stored) {
    Map<String, Change.Result> resultsById = new HashMap<>();
    stored.changes().forEach(change -> resultsById.put(change.getId(), change.result()));
    SavedStates saved = stored.desired().savedStates();
    Set<SavedStateId> lostIds = new HashSet<>();
    for (SavedStates.RestorePoint point : saved.restorePoints()) {
      Change.Result result = resultsById.get(point.changeId());
      if (result == null) {
        continue;
      }
      Map<Integer, Long> startUsByStream = new HashMap<>();
      for (ComponentVersion version : stored.history().components()) {
        Change.Result start = resultsById.get(version.changeId());
        if (start != null && version.endTick() == result.epoch().activationTick()) {
          startUsByStream.put(version.streamId(), start.finishedUs());
        }
      }
      point
          .snapshotsByComponent()
          .forEach(
              (name, snapshot) -> {
                long startUs =
                    startUsByStream.getOrDefault(snapshot.id().getComponentStreamId(), 0L);
                long lossCount =
                    stored.administration().actions().stream()
                        .filter(action -> action.unixUs() >= startUs)
                        .filter(action -> isLoggedAsLost(name, List.of(action)))
                        .count();
                if (lossCount > (isLastLossAfterCut(stored, name, snapshot, result) ? 1 : 0)) {
                  lostIds.add(snapshot.id());
                }
              });
    }
    return saved.discardRestorePoints(snapshot -> lostIds.contains(snapshot.id()));
  }

  /**
   * Returns true if a cut has separated the change from the component's last loss. Only the failure
   * of a loss shows that, because it starts at the tick after the cut.
   */
  private static boolean isLastLossAfterCut(
      ClusterState.Snapshot stored,
      String name,
      SavedStates.Snapshot snapshot,
      Change.Result change) {
    DeployedComponent component =
        stored.desired().deployment().components().get(snapshot.id().getComponentStreamId());
    return component != null
        && !component.trust().failures().isEmpty()
        && component.trust().failures().getLast().firstTick() > change.epoch().activationTick()
        && isLoggedAsLost(name, stored.administration().actions());
  }

  /** Tells whether a resolution of format 2 had failed the component when it was backed up. */
  public static AuditRecord.Failure findFailure(String name, AuditRecord record) {
    long lastChangeUs =
        record.changes().stream()
            .filter(change -> change.state() == ChangeState.APPLIED)
            .mapToLong(change -> change.result().finishedUs())
            .max()
            .orElse(0);
    AuditRecord.Failure failure = AuditRecord.Failure.NONE;
    for (Administration.Action action : record.actions()) {
      Matcher line = FAILURE_LINE.matcher(action.description());
      if (!line.matches()) {
        continue;
      }
      boolean isNamed = isNamed(name, line);
      if (isNamed && action.unixUs() > lastChangeUs) {
        return AuditRecord.Failure.CERTAIN;
      }
      if (isNamed || line.group(2) != null) {
        failure = AuditRecord.Failure.POSSIBLE;
      }
    }
    return failure;
  }

  private static boolean isNamed(String name, Matcher line) {
    return List.of(line.group(1).split(", ")).contains(name);
  }

  /** Returns true if the last failure that names the component, or may omit it, is a loss. */
  private static boolean isLoggedAsLost(String name, List<Administration.Action> actions) {
    for (Administration.Action action : actions.reversed()) {
      Matcher line = FAILURE_LINE.matcher(action.description());
      boolean isLoss = action.description().startsWith(LOSS_PREFIX);
      if (line.matches() && (isNamed(name, line) || (isLoss && line.group(2) != null))) {
        return isLoss;
      }
    }
    return false;
  }
}
