package io.bumpless.manager.change;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.AdministrationLog;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.RevertRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reverts a change if a component that it defined, or a consumer of one, shows a defect within its
 * automatic revert period. A change whose migration has failed is reverted without such a period.
 */
public final class AutomaticReverter {
  /** A revert that a fault rolls back is submitted again, up to this count. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The findings of one call of {@link #revertDefects}. */
  private static final class Round {
    final Map<DefectDetector.Defect, List<Change>> candidatesByDefect = new LinkedHashMap<>();
    final Set<String> revertedIds = new HashSet<>();

    /** These components count against no other change while their migration can be reverted. */
    final Set<String> migratingNames = new HashSet<>();
  }

  private final LeaderContext context;
  private final RemainingEdits remainingEdits = new RemainingEdits();

  /** The partial reverts for {@link #indexedNetwork}. They take too long to find at every poll. */
  private final Map<String, List<String>> selectionsByComponent = new HashMap<>();

  private @Nullable Network indexedNetwork;

  public AutomaticReverter(LeaderContext context) {
    this.context = context;
  }

  /**
   * Proposes each revert that is due. Its id follows from the log, so a repetition has no effect.
   *
   * @return by change id, a defect that began within that change's period
   */
  public Map<String, String> revertDefects() {
    Observation observation = context.monitor().observe();
    boolean isWatching =
        context.getState().getChanges().getRevertible().stream()
            .anyMatch(change -> change.submission().autoRevertMs() > 0);
    if (!isWatching
        && observation.workers().values().stream()
            .allMatch(status -> status.replicas().unmigratedFormats().isEmpty())) {
      return Map.of();
    }
    remainingEdits.updateIndex(context.getState().getChanges());
    Deployment deployment = context.getState().getDesired().deployment();
    DefectDetector detector = new DefectDetector(deployment, observation);
    Round round = new Round();
    for (DefectDetector.Defect defect : detector.findFailedMigrations()) {
      findMigratingChange(defect).ifPresent(change -> revertMigration(change, defect, round));
    }
    if (isWatching) {
      addWatchedChanges(detector, deployment.network(), round);
    }
    Map<String, String> defectsByChange = new HashMap<>();
    round.candidatesByDefect.forEach(
        (defect, candidates) -> {
          candidates.forEach(
              change -> defectsByChange.putIfAbsent(change.getId(), defect.description()));
          // If this revert fails, or the defect outlasts it, the next candidate follows.
          candidates.stream()
              .filter(_ -> !round.migratingNames.contains(defect.component().name()))
              .filter(change -> !hasFailedRevert(change, List.of()))
              .findFirst()
              .filter(change -> round.revertedIds.add(change.getId()))
              .ifPresent(change -> proposeRevert(change, defect, List.of()));
        });
    return defectsByChange;
  }

  /**
   * Reverts the whole {@code change}, or after that has failed, the edits that {@code defect}
   * needs.
   */
  private void revertMigration(Change change, DefectDetector.Defect defect, Round round) {
    round.candidatesByDefect.put(defect, List.of(change));
    List<String> names =
        hasFailedRevert(change, List.of()) ? selectDependentEdits(change, defect) : List.of();
    if (!hasFailedRevert(change, names)) {
      round.migratingNames.add(defect.component().name());
      if (!round.revertedIds.contains(change.getId()) && proposeRevert(change, defect, names)) {
        round.revertedIds.add(change.getId());
      }
    }
  }

  /** Adds the changes in whose automatic revert period a defect began. */
  private void addWatchedChanges(DefectDetector detector, Network network, Round round) {
    for (DefectDetector.Defect defect : detector.findDefects()) {
      List<Change> watching = findWatchingChanges(defect);
      if (!watching.isEmpty()) {
        round.candidatesByDefect.merge(
            defect,
            watching,
            (first, more) -> Stream.concat(first.stream(), more.stream()).toList());
      }
    }
    NetworkGraph graph = null;
    for (DefectDetector.Defect defect : detector.findSustainedFailures()) {
      graph = graph == null ? new NetworkGraph(network) : graph;
      findProducerChange(defect, graph)
          .filter(change -> !hasFailedBefore(defect, change, detector))
          .ifPresent(change -> round.candidatesByDefect.putIfAbsent(defect, List.of(change)));
    }
  }

  /**
   * Returns the change whose migration has failed after its commit. A restore has no version to
   * return to, and reverting an automatic revert could alternate between two versions.
   */
  private Optional<Change> findMigratingChange(DefectDetector.Defect defect) {
    return context.getState().getChanges().getRevertible().stream()
        .filter(
            change ->
                change.result().epoch().number() == defect.revisionEpoch()
                    && !change.isAutomaticRevert())
        .findFirst()
        .filter(
            change ->
                findEditInEffect(change, defect).filter(edit -> edit.before() != null).isPresent());
  }

  /**
   * Returns the edits on which a failed migration depends, because another component may be what
   * has refused the whole revert. The result is empty if that is all of them.
   */
  private List<String> selectDependentEdits(Change change, DefectDetector.Defect defect) {
    ChangeQueue changes = context.getState().getChanges();
    NetworkDiff edits = requireNonNull(changes.findDiff(change.getId()));
    Network running = context.getState().getDesired().deployment().network();
    if (!running.equals(indexedNetwork)) {
      selectionsByComponent.clear();
    }
    indexedNetwork = running;
    return selectionsByComponent.computeIfAbsent(
        defect.component().name(),
        name -> {
          List<String> dependent = DependentEdits.findNames(edits, running, name);
          return dependent.size() < edits.collectNames().size() ? dependent : List.of();
        });
  }

  /** Workers forget a failure when they restart, so the change has logged those that it saw. */
  private static boolean hasFailedBefore(
      DefectDetector.Defect defect, Change change, DefectDetector detector) {
    String name = defect.component().name();
    return requireNonNull(change.result().details()).failingNames().contains(name)
        || detector.findNamesFailingBefore(change.result().epoch().activationTick()).contains(name);
  }

  /**
   * Returns the last change that redefined the failing component or anything upstream of it before
   * {@code defect} began, if that change is watched. Earlier ones have run without the defect.
   */
  private Optional<Change> findProducerChange(DefectDetector.Defect defect, NetworkGraph graph) {
    ChangeQueue changes = context.getState().getChanges();
    List<String> names = new ArrayList<>(defect.component().definition().delayedInputs());
    names.add(defect.component().name());
    Set<String> producers = graph.findUpstream(names);
    return changes.getRevertible().stream()
        .filter(
            change ->
                change.result().epoch().activationTick() <= defect.firstTick()
                    && requireNonNull(changes.findDiff(change.getId())).components().stream()
                        .anyMatch(
                            edit -> edit.changesDefinition() && producers.contains(edit.name())))
        .max(Comparator.comparingLong(change -> change.result().epoch().activationTick()))
        .filter(
            change ->
                isInPeriod(change, defect.firstTick())
                    // An earlier release watched no consumers, and logged none that already failed.
                    && requireNonNull(change.result().details()).keepsLaterEdits()
                    && changes.findEffectiveRevert(change.getId()).isEmpty()
                    && !hasDroppedSuccessor(change, producers));
  }

  /**
   * Returns true if a later change, whose edits are no longer kept, has created or last revised one
   * of {@code names}.
   */
  private boolean hasDroppedSuccessor(Change change, Set<String> names) {
    Set<Long> keptEpochs = new HashSet<>();
    context
        .getState()
        .getChanges()
        .getRevertible()
        .forEach(kept -> keptEpochs.add(kept.result().epoch().number()));
    return context.getState().getDesired().deployment().listRunningComponents().stream()
        .filter(component -> names.contains(component.spec().name()))
        .flatMap(
            component ->
                Stream.of(component.creationEpoch(), component.revisions().getLast().epoch()))
        .anyMatch(epoch -> epoch > change.result().epoch().number() && !keptEpochs.contains(epoch));
  }

  /**
   * Returns the changes in whose period {@code defect} began, and of which the component still has
   * an edit, newest first.
   */
  private List<Change> findWatchingChanges(DefectDetector.Defect defect) {
    return context.getState().getChanges().getRevertible().reversed().stream()
        .filter(
            change ->
                isInPeriod(change, defect.firstTick())
                    && findEditInEffect(change, defect).isPresent()
                    && (requireNonNull(change.result().details()).keepsLaterEdits()
                        || !hasDroppedSuccessor(change, Set.of(defect.component().name()))))
        .toList();
  }

  private Optional<NetworkDiff.ComponentEdit> findEditInEffect(
      Change change, DefectDetector.Defect defect) {
    return remainingEdits
        .findEdit(change.getId(), defect.component().name())
        .filter(edit -> edit.isInEffect(defect.component()));
  }

  private boolean isInPeriod(Change change, long tick) {
    return change.submission().autoRevertMs() > 0
        && tick >= change.result().epoch().activationTick()
        && change.result().countRunTicks(tick)
            < context
                .getState()
                .getDesired()
                .getTiming()
                .countTicks(1000 * change.submission().autoRevertMs());
  }

  private Stream<Change> streamReverts(Change change, List<String> selectedNames) {
    return context.getState().getChanges().findReverts(change.getId()).stream()
        .filter(
            revert ->
                revert.isAutomaticRevert()
                    && revert.submission().selectedNames().equals(selectedNames));
  }

  /** A revert whose wait for a dispute has timed out does not count. */
  private List<Change> listAttempts(Change change, List<String> selectedNames) {
    return streamReverts(change, selectedNames)
        .filter(revert -> revert.result().disputedRegion() == null)
        .toList();
  }

  /** Another attempt would again overtake the changes that can end the dispute. */
  private boolean isPostponed(Change change, List<String> selectedNames) {
    return streamReverts(change, selectedNames)
        .flatMap(revert -> Stream.ofNullable(revert.result().disputedRegion()))
        .anyMatch(this::isDisputed);
  }

  private boolean isDisputed(String regionName) {
    return Region.findAll(context.getState().getDesired().deployment()).stream()
        .anyMatch(region -> region.findDispute() != null && region.getName().equals(regionName));
  }

  private boolean hasFailedRevert(Change change, List<String> selectedNames) {
    List<ChangeState> states =
        listAttempts(change, selectedNames).stream().map(Change::state).toList();
    return states.contains(ChangeState.REFUSED)
        || Collections.frequency(states, ChangeState.ROLLED_BACK) >= MAX_ATTEMPT_COUNT;
  }

  /** Returns true if an attempt is due. Empty {@code selectedNames} select the whole change. */
  private boolean proposeRevert(
      Change change, DefectDetector.Defect defect, List<String> selectedNames) {
    ChangeQueue changes = context.getState().getChanges();
    List<Change> attempts = listAttempts(change, selectedNames);
    if (attempts.size() >= MAX_ATTEMPT_COUNT
        || attempts.stream().anyMatch(attempt -> attempt.state() != ChangeState.ROLLED_BACK)
        || isPostponed(change, selectedNames)
        || !changes.hasCapacity(true)) {
      return false;
    }
    String id =
        Stream.iterate(1, number -> number + 1)
            .map(number -> change.getId() + "-revert-" + number)
            .filter(candidate -> changes.find(candidate) == null)
            .findFirst()
            .orElseThrow();
    String scope =
        selectedNames.isEmpty()
            ? ""
            : "reverts only " + AdministrationLog.formatNames(selectedNames) + ": ";
    context.propose(
        new LogEntry.Revert(
            new RevertRequest(id, change.getId(), false, scope + defect.description()),
            context.createOrigin(LogEntry.Origin.MANAGER),
            FormatVersions.MANAGER_LOG,
            selectedNames));
    return true;
  }
}
