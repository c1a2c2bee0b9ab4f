package io.bumpless.manager.planning;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkValidator;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans changes: it validates off the event loop, has a worker inspect the new code, and then
 * places.
 */
public final class PlanningService {

  private final LeaderContext context;
  private final PlanningCache cache = new PlanningCache();
  private final Map<Long, InspectionJob> inspections = new LinkedHashMap<>();

  public PlanningService(LeaderContext context) {
    this.context = context;
  }

  /**
   * Validates {@code network}, and has a worker load its new code. It changes nothing.
   *
   * @param replacedStateBytes the components that do not keep their state, each with the size of
   *     its new state if that is a saved one
   */
  public void inspectNetwork(
      Network network, Map<String, Long> replacedStateBytes, Consumer<Inspection> onInspection) {
    long requestId = context.environment().random().nextLong();
    InspectionJob job =
        new InspectionJob(
            context,
            cache,
            requestId,
            network,
            addStatelessComponents(network, replacedStateBytes),
            inspection -> {
              inspections.remove(requestId);
              onInspection.accept(inspection);
            });
    inspections.put(requestId, job);
    job.start();
  }

  /**
   * Places an inspected change beside the transitions in flight, and passes the plan to {@code
   * onPlan}. It changes nothing.
   *
   * @param change null for a revert
   * @param network the change's edits in the network that runs now
   * @param targetTasks the {@link Plan#targetTasks} of the previous plan of this change, or none
   */
  @SuppressWarnings("ReferenceEquality")
  public void placeChange(
      String changeId,
      @Nullable ChangeRequest change,
      Inspection inspection,
      Network network,
      Map<String, Mode.Task> targetTasks,
      Consumer<Plan> onPlan) {
    Observation observation = context.monitor().observe();
    PlanRequest request =
        new PlanRequest(
            context.topology(),
            context.getState().getDesired(),
            observation,
            context.traces().getSlowNodes(),
            network,
            inspection.diff(),
            inspection.profiles(),
            inspection.droppedTables(),
            inspection.resetNames(),
            observation.getMedianUnixUs(context.environment().clock().getUnixUs()),
            change == null || change.base() == null
                ? Set.of()
                : NetworkDiff.compute(change.base(), change.network()).collectConnectedNames(),
            change == null || change.allowsUnproven(),
            targetTasks);
    long baseEpoch = request.desired().deployment().getEpoch().number();
    computeOffLoop(
        () -> {
          List<String> errors =
              inspection.errors().isEmpty() && network != inspection.network()
                  ? NetworkValidator.validateEdited(network, inspection.diff())
                  : inspection.errors();
          return errors.isEmpty()
              ? new TransitionPlanner(request, cache).createPlan(changeId)
              : Plan.createRefusal(baseEpoch, errors);
        },
        error -> Plan.createRefusal(baseEpoch, List.of(error)),
        onPlan);
  }

  /** Runs {@code check} off the event loop. */
  public void checkCommit(CommitCheck check, Consumer<Optional<CommitCheck.Refusal>> onResult) {
    Observation observation = context.monitor().observe();
    computeOffLoop(
        () -> check.findRefusal(context.topology(), observation, cache),
        error -> Optional.of(new CommitCheck.Refusal(error, false)),
        onResult);
  }

  /** An exception in {@code task} refuses only its change, instead of stopping the manager. */
  private <T> void computeOffLoop(
      Supplier<T> task, Function<String, T> createRefusal, Consumer<T> onResult) {
    Callable<T> guardedTask =
        () -> {
          try {
            return task.get();
          } catch (RuntimeException e) {
            return createRefusal.apply(Refusals.reportInternalError(e));
          }
        };
    context.environment().scheduler().submit(Scheduler.Executor.COMPUTE, guardedTask, onResult);
  }

  /** Passes what {@code request} of {@code user} would do now to {@code onPreview}. */
  public void previewChange(String user, ChangeRequest request, Consumer<ChangePreview> onPreview) {
    attemptPreview(user, request, new PlacementRetry(context), onPreview);
  }

  private void attemptPreview(
      String user, ChangeRequest request, PlacementRetry retry, Consumer<ChangePreview> onPreview) {
    Deployment deployment = context.getState().getDesired().deployment();
    Network network = request.applyTo(deployment.network());
    List<String> conflicts = EditConflicts.findRefusals(context.getState(), request);
    if (!conflicts.isEmpty()) {
      onPreview.accept(
          new ChangePreview(
              Plan.createRefusal(deployment.getEpoch().number(), conflicts).report(),
              NetworkDiff.compute(deployment.network(), network),
              List.of()));
      return;
    }
    Runnable repeatAttempt = () -> attemptPreview(user, request, retry, onPreview);
    inspectNetwork(
        network,
        findImportedBytes(request, network),
        inspection -> {
          if (!context
              .getState()
              .getDesired()
              .deployment()
              .getEpoch()
              .equals(deployment.getEpoch())) {
            repeatAttempt.run();
            return;
          }
          List<String> undoneEdits =
              request.base() != null
                  ? List.of()
                  : EditConflicts.findUndoneEdits(context.getState(), user, inspection.diff());
          retry.recordAttempt(inspection);
          Consumer<Plan> onPlan =
              plan -> {
                if (retry.isRetryRequired(plan)) {
                  context
                      .environment()
                      .scheduler()
                      .schedule(PlacementRetry.INTERVAL_NS, repeatAttempt);
                } else {
                  onPreview.accept(createPreview(plan, network, inspection, undoneEdits));
                }
              };
          placeChange(request.id(), request, inspection, network, Map.of(), onPlan);
        });
  }

  private ChangePreview createPreview(
      Plan plan, Network network, Inspection inspection, List<String> undoneEdits) {
    NetworkDiff diff = inspection.diff();
    var report =
        inspection.errors().isEmpty()
            ? PlanAdvice.addWarnings(
                plan.report(), context.topology(), network, diff, listUnloadableNames())
            : plan.report();
    return new ChangePreview(report, diff, undoneEdits);
  }

  /**
   * Adds the redefined components that have no state to pass on: none is stored yet, and no host
   * can load the code that would compute one.
   */
  private Map<String, Long> addStatelessComponents(
      Network network, Map<String, Long> replacedStateBytes) {
    DesiredState desired = context.getState().getDesired();
    Observation observation = context.monitor().observe();
    Map<String, Long> sizesByName = new TreeMap<>(replacedStateBytes);
    if (observation.workers().values().stream().allMatch(status -> status.failures().isEmpty())) {
      return sizesByName;
    }
    for (DeployedComponent component : desired.deployment().listRunningComponents()) {
      ComponentSpec running = component.spec();
      if (observation.isUnloadable(component, component.creationEpoch())
          && desired.deployment().hasNoCheckpoint(component)
          && !desired.savedStates().originsByStream().containsKey(component.streamId())
          && network.components().stream()
              .anyMatch(
                  spec ->
                      spec.name().equals(running.name())
                          && !spec.definition().equals(running.definition()))) {
        sizesByName.putIfAbsent(running.name(), 0L);
      }
    }
    return sizesByName;
  }

  /** Returns the components with a checkpoint whose running version no host can load. */
  private Set<String> listUnloadableNames() {
    Deployment deployment = context.getState().getDesired().deployment();
    Observation observation = context.monitor().observe();
    if (observation.workers().values().stream().allMatch(status -> status.failures().isEmpty())) {
      return Set.of();
    }
    return deployment.listRunningComponents().stream()
        .filter(component -> !deployment.hasNoCheckpoint(component))
        .filter(
            component ->
                observation.isUnloadable(component, component.revisions().getLast().epoch()))
        .map(component -> component.spec().name())
        .collect(Collectors.toSet());
  }

  /** An unknown import or component is refused once the change is submitted. */
  private Map<String, Long> findImportedBytes(ChangeRequest request, Network network) {
    Map<String, Long> sizesByName = new TreeMap<>();
    for (SavedStates.Import stored : context.getState().getDesired().savedStates().imports()) {
      Map<String, SavedStates.Snapshot> parts = stored.splitParts();
      for (ComponentSpec component : network.components()) {
        if (Objects.equals(request.importedStates().get(component.name()), stored.request().id())) {
          sizesByName.put(
              component.name(),
              parts.getOrDefault(component.name(), stored.snapshot()).sizeBytes());
        }
      }
    }
    return sizesByName;
  }

  public void handleInspection(WorkerReport.Inspection inspection) {
    InspectionJob job = inspections.get(inspection.requestId());
    if (job != null) {
      job.finishInspection(inspection.results());
    }
  }

  public void handleProgress(String worker, WorkerReport.InspectionProgress progress) {
    InspectionJob job = inspections.get(progress.requestId());
    if (job != null) {
      job.recordProgress(worker);
    }
  }

  /** Asks another worker for each inspection that is overdue. */
  public void retryInspections() {
    List.copyOf(inspections.values()).forEach(InspectionJob::requestInspection);
  }
}
