package io.bumpless.client.substation;

import io.bumpless.protocol.AlarmText;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logic of a substation client, for one substation or thousands. Call it on its event loop; an
 * application on other threads uses {@code SubstationClient}.
 */
public final class SubstationRole implements Role {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubstationRole.class);
  private static final long HEARTBEAT_INTERVAL_NS = 1_000_000_000;
  private static final long QUERY_INTERVAL_NS = 250_000_000;
  private static final long REPORT_INTERVAL_NS = 100_000_000;

  final InputQueue inputQueue;

  private final Environment environment;
  private final SubstationOptions options;
  private final SubstationListener listener;
  private final long sessionId;
  private final SubstationRoutes routes;
  private final CycleResolver resolver;
  private final CycleTracker tracker;
  private final List<AbsentLinkQuery> linkQueries = new ArrayList<>();
  private final ResultEntry entry = new ResultEntry();
  private long rejectionCount;
  private boolean isReporting;

  public SubstationRole(
      Environment environment, SubstationOptions options, SubstationListener listener) {
    this.environment = environment;
    this.options = options;
    this.listener = listener;
    this.sessionId = InputHasher.createSessionId(environment.random().nextLong());
    this.routes = new SubstationRoutes(environment, options, listener, sessionId);
    this.resolver = new CycleResolver(sessionId, environment.random());
    this.tracker = new CycleTracker(environment, options, listener, resolver);
    this.inputQueue =
        new InputQueue(environment.clock(), tracker::getNewestDeadlineUs, this::sendInput);
  }

  @Override
  public void start() {
    Scheduler scheduler = environment.scheduler();
    scheduler.scheduleRepeating(HEARTBEAT_INTERVAL_NS, routes::sendHeartbeats);
    scheduler.scheduleRepeating(QUERY_INTERVAL_NS, this::sendQueries);
    scheduler.scheduleRepeating(REPORT_INTERVAL_NS, this::startReporting);
  }

  /**
   * Locates {@code substation} and receives its commands, from now or from when a change adds it.
   * The first input does this too, but may then reach the gateways too late.
   */
  public void addSubstation(String substation) {
    routes.getSubstation(substation);
  }

  /** Adds {@code substation}, and returns true if the client knows the gateways that serve it. */
  public boolean isLocated(String substation) {
    return routes.getSubstation(substation).route != null;
  }

  /**
   * Sends {@code input} to every gateway of its group at the end of this turn. Sending an equal
   * input again only repeats the transmission; a different one for the same tick is rejected, as is
   * any after the final result.
   */
  public void sendInput(SensorInput input) {
    sendInput(input, 0);
  }

  /**
   * Like {@link #sendInput(SensorInput)}, for an input that has waited {@code queuedUs} for the
   * event loop. If that exceeds the deadline, its cycle is reported, but it is not transmitted.
   */
  public void sendInput(SensorInput input, long queuedUs) {
    Substation substation = routes.getSubstation(input.substation());
    if (substation.finishedTicks.findMissingTick(input.tick()) != input.tick()) {
      reportRejection(
          environment.nodeName(),
          "substation=%s already has the final result of tick=%d"
              .formatted(input.substation(), input.tick()));
    } else if (!tracker.sendInput(substation, input.tick(), input.payload(), queuedUs)) {
      reportRejection(
          environment.nodeName(),
          "substation=%s already has a different input for tick=%d"
              .formatted(input.substation(), input.tick()));
    }
  }

  /**
   * Shows {@code description} as a problem of {@code substation} in the cluster's status, from the
   * next heartbeat on and for as long as this client runs. An empty one ends that.
   */
  public void setAlarm(String substation, String description) {
    routes.getSubstation(substation).alarm = AlarmText.normalizeDescription(description);
  }

  /** Returns the count of sent cycles whose final result has not been reported. */
  public int getOutstandingCount() {
    return tracker.getOutstandingCount() + inputQueue.getSize();
  }

  /**
   * Reads the absent delayed links from {@code firstTick} until before {@code endTick}, in every
   * group that has served one of this client's substations. It retries until it has them all.
   */
  public void readAbsentLinks(
      long firstTick, long endTick, Consumer<List<SubstationReply.AbsentLink>> onCompletion) {
    linkQueries.add(new AbsentLinkQuery(routes.getGroups(), firstTick, endTick, onCompletion));
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (!(message instanceof SubstationReply reply)) {
      return;
    }
    switch (reply) {
      case SubstationReply.Results results -> handleResults(results);
      case SubstationReply.SessionStatus status -> handleStatus(sender, status);
      case SubstationReply.Ping _ -> routes.getSession(sender).sendPong();
      case SubstationReply.Locations locations -> {
        if (routes.applyLocations(locations, tracker.getComparisonEndUs())) {
          tracker.retransmitInputs();
        }
      }
      case SubstationReply.AbsentLinks page -> linkQueries.forEach(query -> query.handlePage(page));
      case SubstationReply.Rejected(String reason) -> reportRejection(sender, reason);
      case SubstationReply.Explanation _,
          SubstationReply.StoredHistory _,
          SubstationReply.Subscribed _,
          SubstationReply.Outputs _ -> {}
    }
  }

  @Override
  public boolean finishTurn() {
    boolean hasInputs = inputQueue.finishTurn();
    isReporting = isReporting && tracker.reportResults();
    routes.flush();
    return isReporting || hasInputs;
  }

  private void handleResults(SubstationReply.Results results) {
    if (results.sessionId() != sessionId) {
      return;
    }
    ByteBuffer batch = BatchBuffer.wrap(results.batch());
    while (batch.hasRemaining()) {
      entry.readFrom(batch);
      Substation.Route route = routes.findRoute(entry.handle());
      if (route != null) {
        // The clock is read per entry, so that a slow listener cannot make a late command pass.
        tracker.handleEntry(route, entry, environment.clock().getUnixUs());
      }
    }
  }

  private void handleStatus(String gateway, SubstationReply.SessionStatus status) {
    if (status.sessionId() != sessionId) {
      return;
    }
    if (status.rateHz() != 0 && status.rateHz() != options.timing().rateHz()) {
      reportRejection(
          gateway,
          "client rateHz=%d differs from the cluster's rateHz=%d"
              .formatted(options.timing().rateHz(), status.rateHz()));
    }
    GatewaySession session = routes.getSession(gateway);
    if (session.checkGeneration(status.generation())) {
      tracker.retransmitInputs();
      if (session.refusesAttachParts(status.generation())) {
        reportRejection(
            gateway,
            "the gateway does not confirm an Attach in several parts, which the names of this"
                + " client's substations need; upgrade the gateway, or use several clients");
      }
    }
    if (session.isAttached(status.generation())) {
      routes.sendDeferredReports(session);
    }
    routes.refreshLocations(session, status);
  }

  private void startReporting() {
    routes.checkSilence(tracker::getOverdueTick);
    // An overloaded event loop has too few turns for one slice in each.
    while (isReporting) {
      isReporting = tracker.reportResults();
    }
    isReporting = true;
  }

  private void sendQueries() {
    resolver.sendRequests();
    for (AbsentLinkQuery query : List.copyOf(linkQueries)) {
      if (query.isComplete()) {
        linkQueries.remove(query);
        query.reportLinks();
      } else {
        query.retryRequests();
      }
    }
  }

  private void reportRejection(String gateway, String reason) {
    if (Long.bitCount(++rejectionCount) == 1) {
      LOGGER.warn("Request rejected by {}: {} (count={})", gateway, reason, rejectionCount);
    }
    listener.handleRejection(gateway, reason);
  }
}
