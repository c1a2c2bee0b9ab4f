package io.bumpless.manager.maintenance;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs replicas and records cuts. Placement is not part of an epoch, so neither waits for a
 * change.
 */
public final class Maintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Maintainer.class);

  private record Round(
      LogEntry.Maintain entry, Map<String, List<WorkerCommand.Cut>> instructions) {}

  private final LeaderContext context;
  private boolean isRunning;

  public Maintainer(LeaderContext context) {
    this.context = context;
  }

  /** Starts one round off the event loop, unless one is running. */
  public void startRound(Layout layout) {
    if (isRunning) {
      return;
    }
    isRunning = true;
    Observation observation = context.monitor().observe();
    // A committed change may have started components whose activation tick is not in the log yet.
    Change head = context.getState().getChanges().getHead();
    boolean allowsCuts = head == null || !head.isCommitted();
    context
        .environment()
        .scheduler()
        .submit(
            Scheduler.Lane.BULK,
            () -> planRound(layout, observation, allowsCuts),
            this::finishRound);
  }

  private Round planRound(Layout layout, Observation observation, boolean allowsCuts) {
    DesiredState desired = layout.getDesired();
    CutPlanner cuts =
        new CutPlanner(
            context.topology(), layout, observation, context.settings().checkpointInterval());
    Map<Integer, Hosting> hostings =
        new RepairPlanner(context.topology(), observation, desired)
            .planHostings(layout);
    return new Round(
        hostings.isEmpty() && allowsCuts
            ? cuts.planCuts()
            : new LogEntry.Maintain(desired.version(), hostings, List.of()),
        cuts.createInstructions());
  }

  private void finishRound(Round round) {
    isRunning = false;
    context.monitor().pollWorkers(round.instructions());
    if (!round.entry().hostings().isEmpty()) {
      LOGGER.info(
          "Changing the hosts or archives of {} components", round.entry().hostings().size());
    }
    if (!round.entry().hostings().isEmpty() || !round.entry().cuts().isEmpty()) {
      context.propose(round.entry());
    }
  }
}
