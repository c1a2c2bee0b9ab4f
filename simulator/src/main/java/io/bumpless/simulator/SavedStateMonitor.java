package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StatusDecoder;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares the saved states that workers are assigned with those that they report. */
final class SavedStateMonitor implements SimulatedNetwork.Filter {
  private final AssignmentFilter assignments = new AssignmentFilter();
  private final Map<String, WorkerReport.Status> reports = new TreeMap<>();
  private final StatusDecoder decoder = new StatusDecoder();

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    WorkerReport.Status status = decoder.decodeStatus(sender, message);
    if (status != null) {
      reports.put(sender, status);
    }
    return assignments.acceptMessage(sender, receiver, message);
  }

  /** Describes the saved states that lack a logged digest, or a copy on one of their holders. */
  List<String> listMissingCopies() {
    List<String> descriptions = new ArrayList<>();
    assignments
        .buildWorkerAssignments()
        .forEach(
            (worker, assignment) -> {
              for (WorkerAssignment.SavedStatePlan state : assignment.savedStates()) {
                TransferMessage.Selector selector = state.selector();
                Integer digest =
                    requireNonNull(reports.get(worker))
                        .findDigest(selector.streamId(), selector.minTick());
                if (digest == null || !digest.equals(selector.digest())) {
                  descriptions.add(worker + " lacks " + selector);
                }
              }
            });
    return descriptions;
  }
}
