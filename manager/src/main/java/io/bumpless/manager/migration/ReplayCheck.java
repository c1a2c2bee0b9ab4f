package io.bumpless.manager.migration;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.runtime.Environment;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a manager from writing to a log of format 2 or earlier, until the gateways have confirmed
 * that no input follows the cut of a protection component. Those types changed before semantics had
 * versions, so a replay could latch a trip that was never delivered.
 */
public final class ReplayCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayCheck.class);
  private static final long QUERY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Set<String> CHANGED_TYPES =
      Set.of("under-voltage", "under-frequency", "rocof", "breaker-dispatcher");

  private final DeployedComponent component;
  private final Collection<GroupPlan> groups;
  private final Set<String> confirmedGateways = new HashSet<>();

  private ReplayCheck(DeployedComponent component, Collection<GroupPlan> groups) {
    this.component = component;
    this.groups = groups;
  }

  /** Returns null if {@code deployment} has no component of a changed type. */
  static @Nullable ReplayCheck fromDeployment(Deployment deployment) {
    return deployment.components().values().stream()
        .filter(component -> component.revisions().stream().anyMatch(ReplayCheck::hasChangedType))
        .min(Comparator.comparingLong(DeployedComponent::cutTick))
        .map(component -> new ReplayCheck(component, deployment.groups().values()))
        .orElse(null);
  }

  /** Runs {@code onPassed} once a majority of each input group has confirmed. */
  public void start(Environment environment, Runnable onPassed) {
    LOGGER.info("waiting for the last input ticks of {} before upgrading", listAwaitedGateways());
    queryGateways(environment, onPassed);
  }

  /**
   * Records a gateway's answer.
   *
   * @throws IllegalStateException if {@code lastInputTick} would be replayed; the message names the
   *     remedy
   */
  public void handleLastInput(String gateway, long lastInputTick) {
    if (lastInputTick > component.cutTick()) {
      throw new IllegalStateException(
          "%s has an input at tick=%d, after the checkpoint of %s at tick=%d, so this release cannot replay the last ticks exactly. No file was changed. Start the earlier release, stop the inputs of all substations, wait until every region has completed a checkpoint since, and then upgrade again"
              .formatted(gateway, lastInputTick, component.spec().name(), component.cutTick()));
    }
    confirmedGateways.add(gateway);
  }

  private void queryGateways(Environment environment, Runnable onPassed) {
    List<String> awaitedGateways = listAwaitedGateways();
    if (awaitedGateways.isEmpty()) {
      onPassed.run();
      return;
    }
    for (String gateway : awaitedGateways) {
      environment.transport().send(gateway, new LineageMessage.QueryLastInput());
    }
    environment.scheduler().schedule(QUERY_INTERVAL_NS, () -> queryGateways(environment, onPassed));
  }

  /** A sealed input is stored by a majority of its group, so every majority knows of it. */
  private List<String> listAwaitedGateways() {
    return groups.stream()
        .filter(
            group ->
                group.gateways().stream().filter(confirmedGateways::contains).count()
                    < group.getMajorityCount())
        .flatMap(group -> group.gateways().stream())
        .filter(gateway -> !confirmedGateways.contains(gateway))
        .distinct()
        .toList();
  }

  private static boolean hasChangedType(Revision revision) {
    ComponentDefinition definition = revision.definition();
    return definition != null
        && definition.artifactSha256() == null
        && CHANGED_TYPES.contains(definition.type());
  }
}
