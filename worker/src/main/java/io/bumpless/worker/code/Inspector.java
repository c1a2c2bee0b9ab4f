package io.bumpless.worker.code;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Tells a manager what proposed definitions declare, because managers never load component code.
 */
public final class Inspector {
  private static final long PROGRESS_INTERVAL_NS = 400_000_000;

  private final Transport transport;
  private final Scheduler scheduler;
  private final CodeCache codeCache;
  private final Set<Long> runningRequestIds = new HashSet<>();

  public Inspector(Environment environment, CodeCache codeCache) {
    transport = environment.transport();
    scheduler = environment.scheduler();
    this.codeCache = codeCache;
  }

  public void handleInspect(String manager, WorkerCommand.Inspect request) {
    if (runningRequestIds.add(request.requestId())) {
      inspectRemaining(manager, request, new ArrayList<>());
      scheduleProgressReport(manager, request.requestId());
    }
  }

  private void scheduleProgressReport(String manager, long requestId) {
    long previousBytes = codeCache.getReceivedBytes();
    scheduler.schedule(
        PROGRESS_INTERVAL_NS,
        () -> {
          if (runningRequestIds.contains(requestId)) {
            if (codeCache.getReceivedBytes() != previousBytes) {
              transport.send(manager, new WorkerReport.InspectionProgress(requestId));
            }
            scheduleProgressReport(manager, requestId);
          }
        });
  }

  /** Inspects the next run of candidates that share a JAR, in one background task. */
  private void inspectRemaining(
      String manager, WorkerCommand.Inspect request, List<WorkerReport.InspectionResult> results) {
    List<WorkerCommand.Candidate> remaining =
        request.candidates().subList(results.size(), request.candidates().size());
    if (remaining.isEmpty()) {
      runningRequestIds.remove(request.requestId());
      transport.send(manager, new WorkerReport.Inspection(request.requestId(), results));
      return;
    }
    ComponentDefinition first = remaining.getFirst().definition();
    codeCache.submit(
        first,
        code ->
            remaining.stream()
                .takeWhile(
                    candidate ->
                        Objects.equals(
                            candidate.definition().artifactSha256(), first.artifactSha256()))
                .map(candidate -> inspect(code, candidate))
                .toList(),
        outcome -> {
          switch (outcome) {
            case Outcome.Success<List<WorkerReport.InspectionResult>>(var inspected) ->
                results.addAll(inspected);
            case Outcome.Failure<List<WorkerReport.InspectionResult>>(String reason) ->
                results.add(WorkerReport.InspectionResult.createRefusal(reason));
          }
          inspectRemaining(manager, request, results);
        });
  }

  private static WorkerReport.InspectionResult inspect(
      ComponentCode code, WorkerCommand.Candidate candidate) {
    try {
      Instance instance = Instance.createForCurrentThread(code, candidate.definition());
      if (candidate.previous() != null) {
        instance.checkSuccessorOf(candidate.previous());
      }
      long migratedBytes =
          instance.computeMigratedBytes(
              candidate.previousStateFormat(), candidate.previousRecordCounts());
      return new WorkerReport.InspectionResult(
          instance.getProfile().withMinStateBytes(migratedBytes),
          instance.findDroppedTables(candidate.previousStateFormat()),
          null);
    } catch (ComponentException e) {
      return WorkerReport.InspectionResult.createRefusal(e.getMessage());
    }
  }
}
