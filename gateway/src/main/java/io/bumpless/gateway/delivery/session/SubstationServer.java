package io.bumpless.gateway.delivery.session;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.log.ResultLog;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.SubstationRequest.Binding;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.runtime.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Handles the requests of substation clients: authorization, limits, then dispatch. */
public final class SubstationServer {
  private static final int MAX_NAME_LENGTH = 256;

  private final Transport transport;
  private final SessionTable sessions;
  private final HostedGroups groups;
  private final ResultQueries queries;
  private final OutputServer outputs;
  private final Directory directory = new Directory();
  private final RateLimiter limiter = new RateLimiter();
  private final EarlyReports earlyReports = new EarlyReports();
  private final InputEntry input = new InputEntry();
  private int rateHz;
  private long secondCount;

  public SubstationServer(
      Transport transport,
      SessionTable sessions,
      ResultLog log,
      HostedGroups groups,
      OutputServer outputs) {
    this.outputs = outputs;
    this.transport = transport;
    this.sessions = sessions;
    this.groups = groups;
    this.queries = new ResultQueries(transport, log, groups, sessions.unhashedAnswers);
  }

  /** Takes the directory of {@code assignment}, and tells the clients if a location changed. */
  public void applyAssignment(GatewayAssignment assignment, long assignmentVersion) {
    for (GatewayAssignment.GroupPlan plan : assignment.groups()) {
      for (GatewayAssignment.GroupRevision revision : plan.revisions()) {
        rateHz = revision.timing().rateHz();
      }
    }
    transport.scaleClientFrameRate(RateLimiter.getRateFactor(rateHz));
    // Bytes share their budget with frames, so the largest inputs may take only half of it.
    transport.scaleClientByteRate(RateLimiter.getRateFactor(2 * rateHz));
    if (directory.applyAssignment(assignment, assignmentVersion)) {
      for (Session session : sessions.getSessions()) {
        sendStatus(session.client, session.sessionId, session);
      }
    }
  }

  /** Returns the cluster's tick rate, or 0 before this gateway has hosted a group. */
  public int getRateHz() {
    return rateHz;
  }

  /** Renews the rate limits and closes idle sessions. Call it once a second. */
  public void startNextSecond() {
    secondCount++;
    limiter.startNextSecond();
    earlyReports.startNextSecond();
    sessions.closeIdleSessions();
    sessions.retryDeferredBindings();
  }

  public void handleRequest(String client, SubstationRequest request) {
    RateLimiter.Usage usage = limiter.getUsage(client);
    long budget = RateLimiter.getBudget(sessions.getBindingCount(client), rateHz);
    // Without a session, a large client exceeds its budget at once. Only an attach ends that.
    boolean isFirstAttach = request instanceof SubstationRequest.Attach && usage.attachCount++ == 0;
    try {
      if (usage.units < budget || isFirstAttach) {
        usage.units += dispatchRequest(client, request, budget - usage.units);
      } else if (!usage.isNotified) {
        usage.isNotified = true;
        throw new RequestRejectedException(
            "the limit of " + budget + " request units per second is exceeded");
      }
    } catch (RequestRejectedException e) {
      usage.units += RateLimiter.QUERY_UNITS;
      // A client that only reads logged results has no cycle connection.
      boolean hasCycleConnection = transport.isWritable(client, Transport.TrafficClass.CYCLE);
      transport.send(
          client,
          hasCycleConnection ? Transport.TrafficClass.CYCLE : Transport.TrafficClass.BULK,
          new SubstationReply.Rejected(requireNonNull(e.getMessage())));
    }
  }

  /** Returns the cost of the request, in the units of {@link RateLimiter}. */
  private long dispatchRequest(String client, SubstationRequest request, long maxUnits)
      throws RequestRejectedException {
    switch (request) {
      case SubstationRequest.Inputs inputs -> {
        return submitInputs(client, inputs, maxUnits);
      }
      case SubstationRequest.ReportLate report -> {
        return countLateCycles(client, report, false);
      }
      case SubstationRequest.ReportAlarms report -> {
        return recordAlarms(client, report);
      }
      case SubstationRequest.Heartbeat(long sessionId) -> {
        Session session = sessions.touchSession(client, sessionId);
        recordHeartbeat(session);
        sendStatus(client, sessionId, session);
        return 1;
      }
      case SubstationRequest.Pong(long sessionId) -> {
        Session session = sessions.touchSession(client, sessionId);
        if (session != null) {
          session.answersPings = true;
        }
        return 1;
      }
      case SubstationRequest.Locate(List<String> substations) -> {
        checkSubstations(client, substations);
        transport.send(client, directory.locateSubstations(substations));
      }
      case SubstationRequest.Attach attach -> {
        checkBindings(client, attach.bindings());
        sessions.attachSession(client, attach);
        recordHeartbeat(sessions.touchSession(client, attach.sessionId()));
        earlyReports
            .takeReports(client, attach.sessionId())
            .forEach(report -> countLateCycles(client, report, true));
      }
      case SubstationRequest.ReadCycles read -> {
        checkBindings(client, read.bindings());
        queries.readCycles(client, read);
      }
      case SubstationRequest.ReadAbsentLinks read -> {
        checkReader(client);
        queries.readAbsentLinks(client, read);
      }
      case SubstationRequest.RetrieveHistory retrieval -> {
        checkReader(client);
        queries.retrieveHistory(client, retrieval);
      }
      case SubstationRequest.Subscribe subscription -> {
        checkReader(client);
        outputs.subscribe(client, subscription);
        return 1L + subscription.components().size() / RateLimiter.SUBSCRIPTIONS_PER_UNIT;
      }
      case SubstationRequest.Explain explain -> {
        checkReader(client);
        queries.explainCycle(client, explain);
      }
    }
    return RateLimiter.QUERY_UNITS;
  }

  private long submitInputs(String client, SubstationRequest.Inputs inputs, long maxUnits)
      throws RequestRejectedException {
    Session session = sessions.touchSession(client, inputs.sessionId());
    ByteBuffer batch = BatchBuffer.wrap(inputs.batch());
    boolean hasUnboundHandle = session == null;
    long units = 1;
    while (session != null && batch.hasRemaining() && units < maxUnits) {
      readInput(batch);
      units += 1 + input.payload().length() / RateLimiter.BYTES_PER_UNIT;
      Binding binding = session.bindingsByHandle.get(input.handle());
      if (!InputHasher.requestsHashes(session.sessionId)) {
        long digest = sessions.unhashedAnswers.recordInput(client, session.sessionId, input);
        if (binding != null) {
          sessions.heldResults.recordInput(session, input.handle(), input.tick(), digest);
        }
      }
      if (binding == null) {
        hasUnboundHandle = true;
      } else {
        groups.submitInput(binding.groupId(), binding.substation(), input.tick(), input.payload());
      }
    }
    if (hasUnboundHandle) {
      sendStatus(client, inputs.sessionId(), session);
    }
    return units;
  }

  /** Visits a session's bindings at most once a second, however many heartbeats it sends. */
  private void recordHeartbeat(@Nullable Session session) {
    if (session != null && session.heartbeatSecond != secondCount) {
      session.heartbeatSecond = secondCount;
      for (Binding binding : session.bindingsByHandle.values()) {
        groups.recordHeartbeat(binding.groupId(), binding.substation());
      }
    }
  }

  private void readInput(ByteBuffer batch) throws RequestRejectedException {
    try {
      input.readFrom(batch);
    } catch (IllegalArgumentException e) {
      throw new RequestRejectedException("malformed input batch: " + e.getMessage());
    }
    if (input.payload().length() > SubstationRequest.MAX_INPUT_BYTES) {
      throw new RequestRejectedException(
          "the input for tick=%d has %d bytes; the limit is %d"
              .formatted(
                  input.tick(), input.payload().length(), SubstationRequest.MAX_INPUT_BYTES));
    }
  }

  /** Returns the cost of {@code report}, which is higher if it takes memory in the buffer. */
  private long countLateCycles(
      String client, SubstationRequest.ReportLate report, boolean wasBuffered) {
    Session session = sessions.touchSession(client, report.sessionId());
    if (session == null) {
      earlyReports.addReport(client, report);
      sendStatus(client, report.sessionId(), null);
      return 1L + report.handles().length;
    }
    for (int handle : report.handles()) {
      Binding binding = session.bindingsByHandle.get(handle);
      if (binding != null) {
        groups.countLateCycle(binding.groupId(), binding.substation(), wasBuffered);
      }
    }
    return 1L + report.handles().length / RateLimiter.LATE_CYCLES_PER_UNIT;
  }

  private long recordAlarms(String client, SubstationRequest.ReportAlarms report) {
    Session session = sessions.touchSession(client, report.sessionId());
    for (SubstationRequest.Alarm alarm : report.alarms()) {
      Binding binding = session == null ? null : session.bindingsByHandle.get(alarm.handle());
      if (binding != null) {
        groups.recordAlarm(binding.groupId(), binding.substation(), client, alarm.description());
      }
    }
    return 1L + report.alarms().size();
  }

  private void sendStatus(String client, long sessionId, @Nullable Session session) {
    long generation = session == null ? 0 : session.generation;
    transport.send(
        client,
        new SubstationReply.SessionStatus(
            sessionId, generation, directory.getChangeVersion(), rateHz));
  }

  private void checkBindings(String client, List<Binding> bindings)
      throws RequestRejectedException {
    checkSubstations(client, bindings.stream().map(Binding::substation).toList());
  }

  private void checkSubstations(String client, List<String> substations)
      throws RequestRejectedException {
    if (substations.size() > SubstationRequest.MAX_SUBSTATION_COUNT) {
      throw new RequestRejectedException(
          "the request names %d substations; the limit is %d"
              .formatted(substations.size(), SubstationRequest.MAX_SUBSTATION_COUNT));
    }
    for (String substation : substations) {
      if (substation.length() > MAX_NAME_LENGTH) {
        throw new RequestRejectedException(
            "a substation name has %d characters; the limit is %d"
                .formatted(substation.length(), MAX_NAME_LENGTH));
      }
      if (!transport.mayActFor(client, substation)) {
        throw new RequestRejectedException(
            "the client's certificate does not authorize substation=" + substation);
      }
    }
  }

  private void checkReader(String client) throws RequestRejectedException {
    if (!transport.mayReadResults(client)) {
      throw new RequestRejectedException(
          "the client's certificate does not authorize reading the results of a whole group, or the outputs of components");
    }
  }
}
