package io.bumpless.client.subscription;

import io.bumpless.model.NodeRole;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.host.RoleHost;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/**
 * Receives the voted outputs of components from a real cluster. Events wait in a bounded queue, so
 * a slow reader loses outputs, and then gets a {@link SubscriptionEvent.Loss}.
 */
public final class SubscriptionClient implements AutoCloseable {
  private final RoleHost host;
  private final EventQueue events = new EventQueue(EventQueue.DEFAULT_CAPACITY_BYTES);

  /**
   * Starts a client. It connects in the background, and reconnects for as long as it is open.
   *
   * @param every only the first output in each such period of Unix time is delivered; zero for all
   */
  public SubscriptionClient(
      Cluster cluster, Credential credential, Collection<String> components, Duration every)
      throws IOException {
    checkArguments(components, every);
    host = RoleHost.createClient(cluster, credential);
    Environment environment = host.getEnvironment();
    host.start(
        new SubscriptionRole(
            environment,
            () -> environment.transport().getNodeNames(NodeRole.GATEWAY),
            components,
            every,
            events));
    var _ =
        host.getTermination()
            .whenComplete((_, cause) -> events.fail("the subscription client has stopped", cause));
  }

  /** Follows this file and the gateways' copies of it, to reach added and replaced gateways. */
  public void followClusterFile(Path file) {
    host.followClusterFile(file);
  }

  /**
   * Returns the next event, or nothing if there is none within {@code timeout}.
   *
   * @throws IOException if every gateway has rejected the subscription, or the client has stopped
   */
  public Optional<SubscriptionEvent> pollEvent(Duration timeout)
      throws IOException, InterruptedException {
    return events.pollEvent(timeout);
  }

  @Override
  public void close() {
    host.close();
  }

  private static void checkArguments(Collection<String> components, Duration every) {
    if (components.isEmpty()
        || components.size() > SubstationRequest.Subscribe.MAX_COMPONENT_COUNT) {
      throw new IllegalArgumentException(
          "the subscription names %d components; expected 1 to %d"
              .formatted(components.size(), SubstationRequest.Subscribe.MAX_COMPONENT_COUNT));
    }
    for (String component : components) {
      if (component.length() > NetworkLimits.MAX_NAME_LENGTH) {
        throw new IllegalArgumentException(
            "component %s has more than %d characters"
                .formatted(component, NetworkLimits.MAX_NAME_LENGTH));
      }
    }
    if (every.isNegative() || every.toMillis() > SubstationRequest.Subscribe.MAX_EVERY_MS) {
      throw new IllegalArgumentException("every=" + every + " is outside 0 to 24 hours");
    }
  }
}
