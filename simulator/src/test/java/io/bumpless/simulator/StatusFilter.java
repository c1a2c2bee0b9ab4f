package io.bumpless.simulator;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StatusDecoder;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import java.util.function.BiPredicate;

/**
 * Filters the workers' statuses by their complete content. It drops a delta whose base precedes the
 * filter, so that the worker sends a complete status.
 */
final class StatusFilter implements SimulatedNetwork.Filter {
  private final StatusDecoder decoder = new StatusDecoder();
  private final BiPredicate<String, WorkerReport.Status> isAccepted;

  StatusFilter(BiPredicate<String, WorkerReport.Status> isAccepted) {
    this.isAccepted = isAccepted;
  }

  @Override
  public boolean acceptMessage(String sender, String receiver, Message message) {
    WorkerReport.Status status = decoder.decodeStatus(sender, message);
    return status == null
        ? !(message instanceof WorkerReport.StatusDelta)
        : isAccepted.test(sender, status);
  }
}
