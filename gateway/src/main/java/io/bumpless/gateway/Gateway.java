package io.bumpless.gateway;

import io.bumpless.gateway.delivery.Delivery;
import io.bumpless.gateway.sealing.GroupSealer;
import io.bumpless.gateway.sealing.SealingCounters;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway role. Gateways agree once, at the edge, on what each tick contains and which epoch
 * runs it; everything after that is a deterministic function. They also answer substations and
 * deliver their commands.
 */
public final class Gateway implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);

  /** Lets the groups that reach one activation tick share a status. */
  private static final long STATUS_DELAY_NS = 5_000_000;

  /** An assignment with the index of its routes. Both are built off the event loop. */
  private record IndexedAssignment(GatewayAssignment assignment, RouteIndex routes) {}

  private final Environment environment;
  private final GatewaySettings settings;
  private final StreamHub hub;
  private final GroupSealer sealer;
  private final Delivery delivery;
  private final HistoryRetention retention;
  private final AssignmentStore<GatewayAssignment, IndexedAssignment> assignments;
  private List<GatewayAssignment.GroupPlan> groups = List.of();
  private @Nullable String manager;
  private long pollSequence;
  private boolean isStatusScheduled;
  private Set<Integer> stoppedStreamIds = Set.of();
  private volatile boolean isPauseMasked = true;

  public Gateway(Environment environment, GatewaySettings settings) {
    this.environment = environment;
    this.settings = settings;
    hub = new StreamHub(environment, null);
    sealer = new GroupSealer(environment, hub, settings, this::pingSubstation);
    delivery = new Delivery(environment, hub, sealer, settings.resultRetention());
    retention =
        new HistoryRetention(
            environment,
            delivery.getResultLog(),
            sealer.getInputHistory(),
            () -> delivery.countMissingHistoryTicks() > 0);
    RouteIndex.Cache routeIndexes = new RouteIndex.Cache();
    assignments =
        new AssignmentStore<>(
            environment,
            new GatewayAssembler(),
            assignment ->
                new IndexedAssignment(assignment, routeIndexes.getIndex(assignment.routes())),
            this::applyAssignment);
  }

  @Override
  public void start() throws IOException {
    hub.start();
    sealer.start();
    delivery.start();
    retention.start();
    assignments.load();
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch (message) {
      case StreamMessage streamMessage -> {
        if (streamMessage instanceof StreamMessage.Controls controls) {
          sealer.addReferenceTime(sender, controls.unixUs());
        }
        hub.handleMessage(sender, streamMessage);
      }
      case GatewayPeerMessage peerMessage -> sealer.handlePeerMessage(sender, peerMessage);
      case SubstationRequest request -> delivery.handleRequest(sender, request);
      case ResultPeerMessage resultMessage -> delivery.handlePeerMessage(sender, resultMessage);
      case AssignmentMessage.Update update -> assignments.handleUpdate(sender, update);
      case GatewayCommand command -> handleCommand(sender, command);
      default ->
          LOGGER.warn(
              "Ignoring {} from {}: it is not for a gateway", message.getClass().getName(), sender);
    }
  }

  @Override
  public boolean finishTurn() {
    sealer.finishTurn(delivery::handleReleasedTicks);
    boolean hasDeliveries = delivery.finishTurn();
    boolean hasBacklog = hub.flush();
    if (sealer.takeStatusChange()) {
      scheduleStatus();
    }
    return hasDeliveries || hasBacklog || sealer.hasPendingWork();
  }

  @Override
  public boolean isPauseMasked() {
    return isPauseMasked;
  }

  @Override
  public boolean isWarm() {
    return hub.isWarm();
  }

  public SealingCounters getCounters() {
    return sealer.getCounters();
  }

  private long pingSubstation(String substation) {
    return delivery.pingSubstation(substation);
  }

  private void handleCommand(String sender, GatewayCommand command) {
    switch (command) {
      case GatewayCommand.TrustDisk(long incarnation) -> sealer.trustDisk(incarnation);
      case GatewayCommand.OfferSignal offer -> sealer.handleOffers(sender, offer);
      case GatewayCommand.OutputLocations locations ->
          delivery.getOutputServer().handleLocations(sender, locations);
      case GatewayCommand.Activate activate -> sealer.handleActivate(activate);
      case GatewayCommand.Poll(long sequence, boolean isMasked, long referenceUnixUs) -> {
        sealer.addReferenceTime(sender, referenceUnixUs);
        isPauseMasked = isMasked;
        manager = sender;
        delivery.getOutputServer().setLeader(sender);
        pollSequence = sequence;
        sendStatus();
      }
    }
  }

  private void applyAssignment(IndexedAssignment indexed) {
    GatewayAssignment assignment = indexed.assignment();
    groups = assignment.groups();
    hub.setRoutes(indexed.routes());
    sealer.applyAssignment(assignment);
    delivery.applyAssignment(assignment, assignments.getAppliedVersion());
    stoppedStreamIds = Set.copyOf(assignment.stoppedStreamIds());
    sendStatus();
  }

  private void scheduleStatus() {
    if (!isStatusScheduled) {
      isStatusScheduled = true;
      environment
          .scheduler()
          .schedule(
              STATUS_DELAY_NS,
              () -> {
                isStatusScheduled = false;
                sendStatus();
              });
    }
  }

  private void sendStatus() {
    if (manager == null) {
      return;
    }
    List<GatewayReport.GroupStatus> statuses = new ArrayList<>(groups.size());
    for (GatewayAssignment.GroupPlan group : groups) {
      int groupId = group.groupId();
      statuses.add(
          sealer.getStatus(
              groupId, delivery.getResultTick(groupId), delivery.getStatistics(groupId)));
    }
    environment
        .transport()
        .send(
            manager,
            new GatewayReport.Status(
                pollSequence,
                environment.clock().getUnixUs(),
                assignments.getAppliedVersion(),
                statuses,
                sealer.getRetainedBytes(),
                settings.sealLogLimitBytes(),
                hub.getDivergenceCount(),
                createStreamReport(),
                environment.transport().getClusterRevision(),
                retention.getStatus(),
                delivery.countMissingHistoryTicks(),
                sealer.getIncarnation()));
  }

  private StreamReport createStreamReport() {
    StreamReport report = hub.getReport();
    List<StreamReport.Position> disputes = new ArrayList<>(report.disputes());
    List<StreamReport.Delivery> deliveries = new ArrayList<>();
    for (GatewayAssignment.GroupPlan group : groups) {
      disputes.addAll(delivery.listForks(group.groupId()));
      if (!stoppedStreamIds.isEmpty()) {
        deliveries.addAll(delivery.listDeliveries(group.groupId()));
        deliveries.addAll(sealer.listDeliveries(group.groupId()));
      }
    }
    deliveries.removeIf(last -> !stoppedStreamIds.contains(last.streamId()));
    return new StreamReport(disputes, deliveries, report.suspects(), report.silentPublishers());
  }
}
