package io.bumpless.client.substation;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.LoggedCycle;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Finds one past cycle in the result logs. It asks every gateway, because any may have hosted it.
 */
public final class CycleLookup implements Role {
  private static final long RETRY_INTERVAL_NS = 500_000_000;

  private final Environment environment;
  private final SubstationRequest.Explain request;
  private final Set<String> silentGateways = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Optional<LoggedCycle>> result = new CompletableFuture<>();

  private CycleLookup(
      Environment environment, List<String> gateways, SubstationRequest.Explain request) {
    this.environment = environment;
    this.request = request;
    silentGateways.addAll(gateways);
  }

  /**
   * Returns the cycle, or nothing if every gateway says that it does not have it.
   *
   * @throws IOException if the request is rejected, or a gateway that may have the cycle is silent
   */
  public static Optional<LoggedCycle> findCycle(
      Cluster cluster, Credential credential, String substation, long tick, Duration timeout)
      throws IOException, InterruptedException {
    List<String> gateways = cluster.getTopology().getNames(NodeRole.GATEWAY);
    try (RoleHost host = RoleHost.createClient(cluster, credential)) {
      var lookup =
          new CycleLookup(
              host.getEnvironment(), gateways, new SubstationRequest.Explain(substation, tick));
      host.start(lookup);
      return lookup.waitForResult(timeout);
    }
  }

  @Override
  public void start() {
    for (String gateway : silentGateways) {
      environment.transport().send(gateway, Transport.TrafficClass.BULK, request);
    }
    environment.scheduler().schedule(RETRY_INTERVAL_NS, this::start);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    if (message instanceof SubstationReply.Rejected(String reason)) {
      result.completeExceptionally(new IOException(sender + " rejected the request: " + reason));
    } else if (message instanceof SubstationReply.Explanation explanation) {
      silentGateways.remove(sender);
      if (explanation.cycle() != null || silentGateways.isEmpty()) {
        result.complete(Optional.ofNullable(explanation.cycle()));
      }
    }
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  private Optional<LoggedCycle> waitForResult(Duration timeout)
      throws IOException, InterruptedException {
    try {
      return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException(
          "the cycle was not found, and %s did not answer within %d ms"
              .formatted(new TreeSet<>(silentGateways), timeout.toMillis()),
          e);
    }
  }
}
