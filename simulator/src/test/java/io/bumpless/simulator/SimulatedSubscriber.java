package io.bumpless.simulator;

import io.bumpless.client.subscription.SubscriptionEvent;
import io.bumpless.client.subscription.SubscriptionRole;
import io.bumpless.model.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Plays a historian through the production client, and records its events. */
final class SimulatedSubscriber implements SubscriptionRole.Listener {
  private final List<SubscriptionEvent> events = new ArrayList<>();
  private boolean isReading = true;

  SimulatedSubscriber(Testbed testbed, String node, List<String> components, Duration every) {
    testbed
        .simulation
        .addNode(
            node,
            environment ->
                new SubscriptionRole(
                    environment, () -> testbed.getNames(NodeRole.GATEWAY), components, every, this))
        .start();
  }

  /** While it does not read, its queue is full. */
  void setReading(boolean isReading) {
    this.isReading = isReading;
  }

  <T extends SubscriptionEvent> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  @Override
  public boolean offerEvents(List<SubscriptionEvent> offered) {
    return isReading && events.addAll(offered);
  }
}
