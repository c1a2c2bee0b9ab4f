package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerCommand.Candidate;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates one network off the event loop, and has a worker load its new code. */
final class InspectionJob {
  private static final long INSPECTION_RETRY_NS = 500_000_000;
  private static final long INSPECTION_TIMEOUT_NS = 60_000_000_000L;

  /** No further worker is asked while this many fetch a JAR. One alone may have a slow link. */
  private static final int MAX_DOWNLOAD_COUNT = 2;

  private static final long DOWNLOAD_STALL_NS = 10_000_000_000L;

  private record Validation(List<String> errors, NetworkDiff diff, List<Candidate> candidates) {}

  private final LeaderContext context;
  private final PlanningCache cache;
  private final DesiredState desired;
  private final Observation observation;
  private final long requestId;
  private final Set<String> downloadingWorkers = new HashSet<>();

  private final Network network;
  private final Map<String, Long> replacedStateBytes;
  private final Consumer<Inspection> onInspection;
  private @Nullable Validation validation;
  private long lastProgressNs;
  private long nextRequestNs;
  private int requestCount;

  InspectionJob(
      LeaderContext context,
      PlanningCache cache,
      long requestId,
      Network network,
      Map<String, Long> replacedStateBytes,
      Consumer<Inspection> onInspection) {
    this.context = context;
    this.cache = cache;
    this.requestId = requestId;
    this.network = network;
    this.replacedStateBytes = replacedStateBytes;
    this.onInspection = onInspection;
    desired = context.getState().getDesired();
    observation = context.monitor().observe();
    lastProgressNs = context.environment().clock().getMonotonicNs();
  }

  void start() {
    context
        .environment()
        .scheduler()
        .submit(Scheduler.Executor.COMPUTE, this::validateOrRefuse, this::startInspection);
  }

  private Validation validateOrRefuse() {
    try {
      return validate();
    } catch (RuntimeException e) {
      return new Validation(
          new ArrayList<>(List.of(Refusals.reportInternalError(e))),
          new NetworkDiff(network.timing(), network.timing(), List.of(), List.of()),
          List.of());
    }
  }

  private Validation validate() {
    NetworkDiff diff = NetworkDiff.compute(desired.deployment().network(), network);
    RunningComponents running = cache.getRunningComponents(desired.deployment());
    List<Candidate> candidates = new ArrayList<>();
    for (NetworkDiff.ComponentEdit edit : diff.components()) {
      if (edit.after() != null
          && edit.changesDefinition()
          && !replacedStateBytes.containsKey(edit.name())) {
        candidates.add(
            createCandidate(edit.after().definition(), running.findComponent(edit.name())));
      }
    }
    for (ComponentSpec component : network.components()) {
      if (replacedStateBytes.containsKey(component.name())) {
        candidates.add(createCandidate(component.definition(), null));
      }
    }
    return new Validation(
        ChangeValidator.validate(context.topology(), desired.deployment(), network, diff),
        diff,
        candidates);
  }

  private Candidate createCandidate(
      ComponentDefinition definition, @Nullable DeployedComponent previous) {
    if (previous == null) {
      return new Candidate(definition, null, "", List.of());
    }
    return new Candidate(
        definition,
        previous.spec().definition(),
        observation.getStateFormat(previous),
        observation
            .findStateSize(previous)
            .map(WorkerReport.StateSize::recordCounts)
            .orElse(List.of()));
  }

  private void startInspection(Validation result) {
    validation = result;
    for (Candidate candidate : result.candidates()) {
      String sha256 = candidate.definition().artifactSha256();
      if (sha256 != null && !context.getState().getArtifacts().isComplete(sha256)) {
        result
            .errors()
            .add(
                "component "
                    + candidate.definition().name()
                    + ": the JAR "
                    + sha256
                    + " has not been uploaded");
      }
    }
    if (result.errors().isEmpty() && !result.candidates().isEmpty()) {
      requestInspection();
    } else {
      finishInspection(List.of());
    }
  }

  /** Asks the next worker, once the validation has ended and no earlier request is recent. */
  void requestInspection() {
    long nowNs = context.environment().clock().getMonotonicNs();
    if (validation == null || nowNs < nextRequestNs) {
      return;
    }
    nextRequestNs = nowNs + INSPECTION_RETRY_NS * (requestCount + 1);
    List<String> workers = List.copyOf(context.monitor().observe().workers().keySet());
    if (nowNs - lastProgressNs > INSPECTION_TIMEOUT_NS) {
      requireNonNull(validation)
          .errors()
          .add(
              "no worker loaded the new code within "
                  + INSPECTION_TIMEOUT_NS / 1_000_000_000
                  + " s");
      finishInspection(List.of());
    } else if (!workers.isEmpty()) {
      context
          .environment()
          .transport()
          .send(
              workers.get(requestCount++ % workers.size()),
              Transport.TrafficClass.BULK,
              new WorkerCommand.Inspect(requestId, requireNonNull(validation).candidates()));
    }
  }

  /** Records that the JAR is still arriving at {@code worker}. */
  void recordProgress(String worker) {
    lastProgressNs = context.environment().clock().getMonotonicNs();
    downloadingWorkers.add(worker);
    if (downloadingWorkers.size() >= MAX_DOWNLOAD_COUNT) {
      nextRequestNs = lastProgressNs + DOWNLOAD_STALL_NS;
    }
  }

  void finishInspection(List<WorkerReport.InspectionResult> results) {
    Validation result = requireNonNull(validation);
    Map<String, ComponentProfile> profiles = new LinkedHashMap<>();
    Map<String, SortedMap<String, Long>> droppedTables = new HashMap<>();
    for (int index = 0; index < results.size(); index++) {
      String name = result.candidates().get(index).definition().name();
      WorkerReport.InspectionResult inspected = results.get(index);
      if (inspected.profile() != null) {
        droppedTables.put(name, inspected.droppedTables());
        profiles.put(
            name, inspected.profile().withMinStateBytes(replacedStateBytes.getOrDefault(name, 0L)));
      } else {
        result.errors().add("component " + name + ": " + inspected.error());
      }
    }
    onInspection.accept(
        new Inspection(
            network,
            result.diff(),
            result.errors(),
            profiles,
            droppedTables,
            replacedStateBytes.keySet()));
  }
}
