package io.bumpless.gateway.delivery.session;

import io.bumpless.gateway.delivery.SubstationProbe;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.SubstationRequest.Binding;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The open sessions, indexed by client and by the substations whose results they receive. */
public final class SessionTable {
  static final int MAX_SESSIONS_PER_SUBSTATION = 16;
  private static final int MAX_SESSION_COUNT = 32_768;

  /** Seconds without a request after which a session closes. */
  private static final int MAX_IDLE_SECONDS = 5;

  record Receiver(Session session, int groupId, int handle) {}

  final UnhashedAnswers unhashedAnswers = new UnhashedAnswers();
  final HeldResults heldResults;

  private final Transport transport;
  private final Clock clock;
  private final DeferredResults deferredResults;
  private final PartialAttaches partialAttaches = new PartialAttaches();
  private final Map<String, Session> sessionsByClient = new LinkedHashMap<>();
  private final Map<String, List<Receiver>> receiversBySubstation = new HashMap<>();
  private final Int2IntCounterMap bindingCountsByGroup = new Int2IntCounterMap(0);
  private final FlushQueue flushQueue;
  private long version;

  public SessionTable(Transport transport, Environment environment) {
    deferredResults = new DeferredResults(transport, environment.scheduler());
    heldResults = new HeldResults(environment);
    flushQueue = new FlushQueue(environment);
    this.transport = transport;
    clock = environment.clock();
  }

  /**
   * Sends one batch to each client that has results. Some may wait for a later turn while {@code
   * areCommandsPending}.
   */
  public void flush(BooleanSupplier areCommandsPending) {
    if (!flushQueue.isEmpty()) {
      flushQueue.flushSessions(areCommandsPending.getAsBoolean());
    }
  }

  /** Returns the open session {@code sessionId} of {@code client}, and restarts its timeout. */
  @Nullable Session touchSession(String client, long sessionId) {
    Session session = sessionsByClient.get(client);
    if (session == null || session.sessionId != sessionId) {
      return null;
    }
    session.idleSeconds = 0;
    session.pingNs = Session.NO_PING;
    return session;
  }

  /** See {@link SubstationProbe#pingSubstation}. */
  public long pingSubstation(String substation) {
    List<Receiver> receivers = getReceivers(substation);
    long newestPingNs = receivers.isEmpty() ? SubstationProbe.UNKNOWN : Session.NO_PING;
    for (Receiver receiver : receivers) {
      Session session = receiver.session();
      if (!session.answersPings) {
        return SubstationProbe.UNKNOWN;
      }
      if (session.pingNs == Session.NO_PING) {
        session.pingNs = clock.getMonotonicNs();
        transport.send(session.client, new SubstationReply.Ping(session.sessionId));
      }
      newestPingNs = Math.max(newestPingNs, session.pingNs);
    }
    return newestPingNs;
  }

  /** Returns a number that changes with the bindings. */
  long getVersion() {
    return version;
  }

  List<Receiver> getReceivers(String substation) {
    return receiversBySubstation.getOrDefault(substation, List.of());
  }

  /** Returns the count of all sessions' bindings to a group. */
  public int getGroupBindingCount(int groupId) {
    return bindingCountsByGroup.get(groupId);
  }

  int getBindingCount(String client) {
    Session session = sessionsByClient.get(client);
    return Math.max(
        session == null ? 0 : session.bindingsByHandle.size(),
        partialAttaches.countBindings(client));
  }

  Collection<Session> getSessions() {
    return sessionsByClient.values();
  }

  /**
   * Opens a session or replaces its bindings. A rejected request closes the session, unless only
   * some of its substations have reached their limit of bindings.
   */
  void attachSession(String client, SubstationRequest.Attach request)
      throws RequestRejectedException {
    Session previous = touchSession(client, request.sessionId());
    if (request.generation() < 0) {
      SubstationRequest.Attach whole = partialAttaches.addPart(client, request).orElse(null);
      if (whole != null) {
        attachSession(client, whole);
      }
      return;
    }
    if (previous != null && previous.generation >= request.generation()) {
      return;
    }
    closeSession(client);
    if (sessionsByClient.size() == MAX_SESSION_COUNT) {
      throw new RequestRejectedException(
          "the gateway has reached its limit of " + MAX_SESSION_COUNT + " sessions");
    }
    Session session =
        new Session(
            transport, unhashedAnswers, deferredResults, flushQueue, client, request.sessionId());
    session.generation = request.generation();
    sessionsByClient.put(client, session);
    addBindings(session, request.bindings());
  }

  private void addBindings(Session session, List<Binding> bindings)
      throws RequestRejectedException {
    Binding deferred = null;
    try {
      for (Binding binding : bindings) {
        checkBinding(session, binding);
        if (!tryAddBinding(session, binding)) {
          session.deferredBindingsByHandle.put(binding.handle(), binding);
          deferred = binding;
        }
      }
    } catch (RequestRejectedException e) {
      closeSession(session.client);
      throw e;
    }
    if (deferred != null) {
      String substation = deferred.substation();
      if (session.bindingsByHandle.values().stream()
          .allMatch(binding -> binding.substation().equals(substation))) {
        closeSession(session.client);
      }
      throw new RequestRejectedException(
          "substation=%s has reached its limit of %d bindings"
              .formatted(substation, MAX_SESSIONS_PER_SUBSTATION));
    }
  }

  void closeIdleSessions() {
    partialAttaches.dropIdleParts(MAX_IDLE_SECONDS);
    for (Session session : List.copyOf(sessionsByClient.values())) {
      if (++session.idleSeconds > MAX_IDLE_SECONDS) {
        closeSession(session.client);
      }
    }
  }

  void retryDeferredBindings() {
    for (Session session : sessionsByClient.values()) {
      session
          .deferredBindingsByHandle
          .values()
          .removeIf(binding -> tryAddBinding(session, binding));
    }
  }

  private static void checkBinding(Session session, Binding binding)
      throws RequestRejectedException {
    if (session.bindingsByHandle.containsKey(binding.handle())
        || session.deferredBindingsByHandle.containsKey(binding.handle())) {
      throw new RequestRejectedException("handle=" + binding.handle() + " is bound twice");
    }
    if (session.bindingsByHandle.size() + session.deferredBindingsByHandle.size()
        == SubstationRequest.MAX_SUBSTATION_COUNT) {
      throw new RequestRejectedException(
          "the session has reached its limit of "
              + SubstationRequest.MAX_SUBSTATION_COUNT
              + " bindings");
    }
  }

  private boolean tryAddBinding(Session session, Binding binding) {
    List<Receiver> receivers =
        receiversBySubstation.computeIfAbsent(binding.substation(), _ -> new ArrayList<>(1));
    if (receivers.size() == MAX_SESSIONS_PER_SUBSTATION) {
      return false;
    }
    version++;
    bindingCountsByGroup.incrementAndGet(binding.groupId());
    receivers.add(new Receiver(session, binding.groupId(), binding.handle()));
    // The sealer's index has the same instance of the name, so a lookup compares no characters.
    session.bindingsByHandle.put(
        binding.handle(),
        new Binding(binding.handle(), binding.groupId(), binding.substation().intern()));
    return true;
  }

  private void closeSession(String client) {
    Session session = sessionsByClient.remove(client);
    if (session == null) {
      return;
    }
    version++;
    for (Binding binding : session.bindingsByHandle.values()) {
      bindingCountsByGroup.decrementAndGet(binding.groupId());
      receiversBySubstation.computeIfPresent(
          binding.substation(),
          (_, receivers) -> {
            receivers.removeIf(receiver -> receiver.session == session);
            return receivers.isEmpty() ? null : receivers;
          });
    }
  }
}
