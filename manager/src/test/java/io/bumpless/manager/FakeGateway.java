package io.bumpless.manager;

import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A gateway that seals every tick on time. All gateways share the activation decisions. */
final class FakeGateway implements Role {
  private static final int ACTIVATION_LEAD_TICKS = 4;

  boolean activates = true;
  boolean isVoter = true;
  long missingHistoryTickCount;
  long lateCount;
  StreamReport streams = StreamReport.EMPTY;
  GatewayReport.RecentCycles recent = GatewayReport.RecentCycles.NONE;
  long clusterRevision;
  long maxResultTick = Long.MAX_VALUE;
  GatewayAssignment assignment =
      new GatewayAssignment(0, List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

  private final Map<Long, Epoch> decisions;
  private Environment environment;
  final FakeReceiver<GatewayAssignment> receiver = new FakeReceiver<>(new GatewayAssembler());

  FakeGateway(Map<Long, Epoch> decisions) {
    this.decisions = decisions;
  }

  FakeGateway attachTo(Environment newEnvironment) {
    environment = newEnvironment;
    return this;
  }

  @Override
  public void start() {}

  @Override
  public boolean finishTurn() {
    return false;
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case AssignmentMessage.Update update -> {
        if (receiver.applyUpdate(environment, sender, update)) {
          assignment = receiver.buildAssignment();
        }
      }
      case GatewayCommand.Activate request when activates -> {
        long tick = Math.max(request.minimumTick(), getTick() + ACTIVATION_LEAD_TICKS);
        request
            .earlierEpochs()
            .forEach(epoch -> decisions.putIfAbsent(epoch, new Epoch(epoch, tick)));
        decisions.putIfAbsent(request.epoch(), new Epoch(request.epoch(), tick));
      }
      case GatewayCommand.Poll poll -> {
        var groups = assignment.groups().stream().map(this::createStatus).toList();
        long unixUs = environment.clock().getUnixUs();
        environment
            .transport()
            .send(
                sender,
                new GatewayReport.Status(
                    poll.sequence(),
                    unixUs,
                    receiver.version,
                    groups,
                    0,
                    1,
                    0,
                    streams,
                    clusterRevision,
                    HistoryStatus.EMPTY,
                    missingHistoryTickCount,
                    0));
      }
      default -> {}
    }
  }

  private GatewayReport.GroupStatus createStatus(GroupPlan group) {
    List<Epoch> unappliedEpochs =
        group.revisions().stream()
            .map(GatewayAssignment.GroupRevision::epoch)
            .filter(epoch -> epoch.activationTick() == Epoch.NOT_ACTIVATED)
            .flatMap(epoch -> Stream.ofNullable(decisions.get(epoch.number())))
            .toList();
    return new GatewayReport.GroupStatus(
        group.groupId(),
        isVoter,
        group.targetMembership().version(),
        getTick(),
        unappliedEpochs,
        Math.min(maxResultTick, getTick() - 1),
        GatewayReport.Refusal.NONE,
        List.of(),
        List.of(),
        new GatewayReport.CycleStatistics(lateCount, 0, 0, 0, recent));
  }

  private long getTick() {
    return TestNetwork.TIMING.getTickAt(environment.clock().getUnixUs());
  }
}
