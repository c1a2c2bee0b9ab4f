package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.delivery.SealedTick;
import io.bumpless.gateway.delivery.SubstationProbe;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * A gateway without delivery. After each start, it passes every tick after the cut to a history.
 */
final class SealerRole implements Role {

  private static final GatewayReport.CycleStatistics NO_CYCLES =
      new GatewayReport.CycleStatistics(0, 0, 0, 0, GatewayReport.RecentCycles.NONE);

  private final Environment environment;
  private final SealHistory history;
  private final StreamHub hub;
  private final GroupSealer sealer;
  private final AssignmentStore<GatewayAssignment, GatewayAssignment> assignments;
  private final Map<Integer, GatewayAssignment.GroupPlan> plans = new TreeMap<>();
  private final Map<Integer, Long> readEndTicks = new TreeMap<>();

  SealerRole(Environment environment, GatewaySettings settings, SealHistory history) {
    this.environment = environment;
    this.history = history;
    hub = new StreamHub(environment, null);
    sealer = new GroupSealer(environment, hub, settings, _ -> SubstationProbe.UNKNOWN);
    assignments =
        new AssignmentStore<>(
            environment, new GatewayAssembler(), assignment -> assignment, this::applyAssignment);
  }

  GroupSealer getSealer() {
    return sealer;
  }

  boolean isVoter(int groupId) {
    return plans.containsKey(groupId) && getStatus(groupId).isVoter();
  }

  @Override
  public void start() throws IOException {
    hub.start();
    sealer.start();
    assignments.load();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case StreamMessage streamMessage -> hub.handleMessage(sender, streamMessage);
      case GatewayPeerMessage peerMessage -> sealer.handlePeerMessage(sender, peerMessage);
      case SubstationRequest.Inputs inputs -> submitInputs(inputs);
      case SubstationRequest.Attach attach ->
          attach
              .bindings()
              .forEach(binding -> sealer.recordHeartbeat(binding.groupId(), binding.substation()));
      case AssignmentMessage.Update update -> assignments.handleUpdate(sender, update);
      case GatewayCommand.Activate activate -> sealer.handleActivate(activate);
      case GatewayCommand.Poll poll -> {
        sealer.addReferenceTime(sender, poll.referenceUnixUs());
        var groups = plans.keySet().stream().map(this::getStatus).toList();
        long version = assignments.getAppliedVersion();
        environment
            .transport()
            .send(
                sender,
                new GatewayReport.Status(
                    poll.sequence(),
                    0,
                    version,
                    groups,
                    0,
                    0,
                    0,
                    StreamReport.EMPTY,
                    0,
                    HistoryStatus.EMPTY,
                    0,
                    sealer.getIncarnation()));
      }
      default -> throw new IllegalArgumentException("unexpected " + message);
    }
  }

  @Override
  public boolean finishTurn() {
    sealer.finishTurn(this::readReleasedTicks);
    return hub.flush() || sealer.hasPendingWork();
  }

  private GatewayReport.GroupStatus getStatus(int groupId) {
    return sealer.getStatus(groupId, readEndTicks.getOrDefault(groupId, 0L) - 1, NO_CYCLES);
  }

  private void submitInputs(SubstationRequest.Inputs inputs) {
    ByteBuffer batch = BatchBuffer.wrap(inputs.batch());
    InputEntry entry = new InputEntry();
    while (batch.hasRemaining()) {
      entry.readFrom(batch);
      int groupId = entry.handle() / InputFeed.SUBSTATIONS_PER_GROUP;
      sealer.submitInput(groupId, Integer.toString(entry.handle()), entry.tick(), entry.payload());
    }
  }

  private void applyAssignment(GatewayAssignment assignment) {
    hub.setRoutes(new RouteIndex(assignment.routes()));
    sealer.applyAssignment(assignment);
    plans.clear();
    readEndTicks
        .keySet()
        .retainAll(assignment.groups().stream().map(GatewayAssignment.GroupPlan::groupId).toList());
    for (GatewayAssignment.GroupPlan plan : assignment.groups()) {
      plans.put(plan.groupId(), plan);
      readEndTicks.merge(plan.groupId(), Math.max(plan.firstTick(), plan.cutTick() + 1), Math::max);
      readReleasedTicks(plan.groupId());
    }
  }

  private void readReleasedTicks(int groupId) {
    long firstEpoch = requireNonNull(plans.get(groupId)).revisions().getFirst().epoch().number();
    long tick = Math.max(requireNonNull(readEndTicks.get(groupId)), sealer.getFirstTick(groupId));
    for (SealedTick sealed;
        tick < sealer.getReleasedEndTick(groupId)
            && (sealed = sealer.readTick(groupId, tick)) != null;
        tick++) {
      history.addRelease(groupId, firstEpoch, tick, sealed);
    }
    readEndTicks.put(groupId, tick);
  }
}
