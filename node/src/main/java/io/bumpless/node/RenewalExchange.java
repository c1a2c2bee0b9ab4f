package io.bumpless.node;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.RenewalMessage;
import io.bumpless.protocol.api.Renewals;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.CredentialRenewal;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every manager for this node's next certificate. On a manager, it also holds the requests
 * until {@code credential renew} answers them. A lost message or a restart only delays a renewal,
 * because the node keeps asking (journal/certificate-renewal.md).
 */
final class RenewalExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenewalExchange.class);
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(10);

  /** A node that has not repeated its request for this long has a new certificate, or is down. */
  private static final Duration REQUEST_LIFETIME = Duration.ofMinutes(1);

  private record Request(String text, long expiryNs) {}

  private final RoleHost host;
  private final Environment environment;
  private final ClusterFileStore store;

  /** Confined to {@link Scheduler.Executor#DISK}. */
  private final CredentialRenewal renewal;

  private final Map<String, Request> requestsByNode = new ConcurrentHashMap<>();

  RenewalExchange(RoleHost host, ClusterFileStore store, Credential credential) {
    this.host = host;
    this.store = store;
    environment = host.getEnvironment();
    renewal = new CredentialRenewal(credential);
  }

  /** Call it on the event loop. */
  void startRequests() {
    Scheduler scheduler = environment.scheduler();
    scheduler.scheduleRepeating(
        REQUEST_INTERVAL.toNanos(),
        () ->
            scheduler.submit(
                Scheduler.Executor.DISK,
                () -> renewal.createRequestIfDue(Instant.now()),
                this::sendRequest));
  }

  /** Returns false for a message that the role must get. */
  boolean handleMessage(String sender, Message message) {
    if (!(message instanceof RenewalMessage own)) {
      return false;
    }
    switch (own) {
      case RenewalMessage.Request(String text) ->
          requestsByNode.put(
              sender,
              new Request(text, environment.clock().getMonotonicNs() + REQUEST_LIFETIME.toNanos()));
      case RenewalMessage.Certificate(String text) ->
          environment
              .scheduler()
              .execute(Scheduler.Executor.DISK, () -> adoptCertificate(text), () -> {});
    }
    return true;
  }

  /** Sends {@code certificates} to their nodes, and returns the other requests. Thread-safe. */
  Renewals relayCertificates(Renewals certificates) {
    certificates
        .textsByNode()
        .forEach(
            (node, text) -> {
              if (requestsByNode.remove(node) != null) {
                host.execute(
                    () -> environment.transport().send(node, new RenewalMessage.Certificate(text)));
              }
            });
    long nowNs = environment.clock().getMonotonicNs();
    requestsByNode.values().removeIf(request -> nowNs - request.expiryNs > 0);
    SortedMap<String, String> textsByNode = new TreeMap<>();
    requestsByNode.forEach((node, request) -> textsByNode.put(node, request.text));
    return new Renewals(textsByNode);
  }

  private void sendRequest(Optional<String> text) {
    if (text.isPresent()) {
      for (Member manager : store.getCluster().getMembers(NodeRole.MANAGER)) {
        environment.transport().send(manager.name(), new RenewalMessage.Request(text.get()));
      }
    }
  }

  private void adoptCertificate(String text) {
    try {
      renewal.adoptCertificate(text);
    } catch (IOException | GeneralSecurityException e) {
      LOGGER.error("Cannot adopt the renewed certificate: {}", e.toString());
    }
  }
}
