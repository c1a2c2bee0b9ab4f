package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.runtime.simulation.Simulation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sends signals to every manager, and repeats each request until it has a final answer. */
final class SimulatedDispatcher {
  static final String USER = "dispatcher";

  private static final long RETRY_INTERVAL_NS = 300_000_000;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final RunLog log;
  private final Set<String> unansweredIds = new TreeSet<>();
  private final Map<String, SignalStatus> statusesById = new LinkedHashMap<>();
  private final List<String> violations = new ArrayList<>();
  private int valueCount;

  SimulatedDispatcher(Simulation simulation, SimulatedCluster cluster, RunLog log) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.log = log;
  }

  /** Sends the next integer, and returns the id of the request. */
  String sendValue(String signal) {
    String id = "value-" + ++valueCount;
    unansweredIds.add(id);
    repeatRequest(signal, new SignalRequest(id, Integer.toString(valueCount), "", 0));
    return id;
  }

  @Nullable SignalStatus findStatus(String id) {
    return statusesById.get(id);
  }

  /** Runs the simulation until each value has its outcome, and returns those. */
  List<SignalStatus> drainValues() {
    if (!simulation.runUntil(unansweredIds::isEmpty, SimulationRun.PROGRESS_TIMEOUT)) {
      throw new AssertionError("no progress: no outcome for the signals " + unansweredIds);
    }
    if (!violations.isEmpty()) {
      throw new AssertionError("P4: " + violations.getFirst());
    }
    return List.copyOf(statusesById.values());
  }

  /** The request is repeated once more after its answer, as if that were lost. */
  private void repeatRequest(String signal, SignalRequest request) {
    if (unansweredIds.contains(request.id())) {
      simulation.schedule(RETRY_INTERVAL_NS, () -> repeatRequest(signal, request));
    } else if (!statusesById.containsKey(request.id())) {
      return;
    }
    cluster.callManagers(
        service -> {
          var _ =
              service
                  .getSignalService()
                  .sendSignal(USER, signal, request)
                  .whenComplete((status, failure) -> handleAnswer(request.id(), status, failure));
        });
  }

  private void handleAnswer(String id, @Nullable SignalStatus status, @Nullable Throwable failure) {
    if (failure != null) {
      if (!(failure.getCause() instanceof ApiException refusal)) {
        violations.add("the signal " + id + " has failed with " + failure);
      } else if (refusal.getCode() == ApiException.Code.NOT_FOUND) {
        unansweredIds.remove(id);
      }
    } else if (requireNonNull(status).state() != SignalStatus.State.PENDING) {
      unansweredIds.remove(id);
      SignalStatus first = statusesById.putIfAbsent(id, status);
      if (first == null) {
        log.addEvent("The signal has the outcome " + status);
        log.incrementCounter("signal " + status.state());
      } else if (!first.equals(status)) {
        violations.add("the outcome " + first + " has changed to " + status);
      }
    }
  }
}
