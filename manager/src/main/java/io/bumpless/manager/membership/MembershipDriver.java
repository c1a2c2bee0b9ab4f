package io.bumpless.manager.membership;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.relocation.RelocationDriver;
import io.bumpless.manager.relocation.SlowNodeDetector;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the edits of the {@link MembershipPlanner}. None is part of an epoch or waits for a change.
 */
public final class MembershipDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipDriver.class);

  private final LeaderContext context;
  private final GatewayAvailability availability;
  private final SlowNodeDetector detector = new SlowNodeDetector();

  public MembershipDriver(LeaderContext context) {
    this.context = context;
    availability = new GatewayAvailability(context.settings().repairDelay());
  }

  /** Call it about once a second. */
  public void advance() {
    Observation observation = context.monitor().observe();
    DesiredState desired = context.getState().getDesired();
    long nowNs = context.environment().clock().getMonotonicNs();
    SlowGateways slowGateways =
        SlowGateways.detectGateways(
            detector, context.traces().getDelays(), observation, desired.getTiming().deadlineUs());
    var states = availability.updateStates(context.topology(), observation, slowGateways, nowNs);
    GatewayPool pool = new GatewayPool(context.topology(), desired, states);
    List<LogEntry.MemberEdit> edits =
        new ArrayList<>(
            new MembershipPlanner(desired, observation, pool)
                .planEdits(
                    RelocationDriver.isPermitted(context) ? slowGateways : SlowGateways.NONE));
    edits.addAll(new EndedGroupPlanner(desired, observation, pool).planEdits());
    for (LogEntry.MemberEdit edit : edits) {
      LOGGER.info(
          "Changing the gateways of groupId={} to {}: step={}",
          edit.groupId(),
          edit.target().gateways(),
          edit.step());
      context.environment().pathCounter().countPath(edit.step());
    }
    if (!edits.isEmpty()) {
      context.propose(
          new LogEntry.ChangeMembers(edits, context.createOrigin(LogEntry.Origin.MANAGER)));
    }
  }
}
