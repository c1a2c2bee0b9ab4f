package io.bumpless.manager.migration;

import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.LineageMessage;
import io.bumpless.runtime.Environment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a manager from writing to a log of format 2 or earlier, until the gateways have confirmed
 * that this release replays the ticks since the cuts exactly. Before semantics had versions, the
 * protection types changed, further keys of a derived cache began to cost a step, and some JDK
 * calls became cheaper. So no input may follow the cut of a component with one of the first two,
 * and no failed command that of any JAR.
 */
public final class ReplayCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayCheck.class);
  private static final long QUERY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Set<String> CHANGED_TYPES =
      Set.of("under-voltage", "under-frequency", "rocof", "breaker-dispatcher");

  private static final String CACHE_CLASS_NAME = "io/bumpless/sdk/DerivedCache";

  /** The components whose steps can have changed. */
  private final List<DeployedComponent> changedComponents;

  private final List<DeployedComponent> jarComponents;
  private final Collection<GroupPlan> groups;
  private final Set<String> confirmedGateways = new HashSet<>();

  private ReplayCheck(ClusterState state) {
    Deployment deployment = state.getDesired().deployment();
    Artifacts artifacts = state.getArtifacts();
    List<String> cachingSha256s =
        artifacts.listSha256s().stream()
            .filter(sha256 -> usesDerivedCache(artifacts.listInlineChunks(sha256)))
            .toList();
    changedComponents =
        selectComponents(
            deployment,
            definition ->
                definition.artifactSha256() == null
                    ? CHANGED_TYPES.contains(definition.type())
                    : cachingSha256s.contains(definition.artifactSha256()));
    jarComponents = selectComponents(deployment, definition -> definition.artifactSha256() != null);
    groups = deployment.groups().values();
  }

  /** Returns null if every component of {@code state} is replayed exactly. */
  public static @Nullable ReplayCheck fromState(ClusterState state) {
    ReplayCheck check = new ReplayCheck(state);
    return check.changedComponents.isEmpty() && check.jarComponents.isEmpty() ? null : check;
  }

  /** Runs {@code onPassed} once a majority of each input group has confirmed. */
  public void start(Environment environment, Runnable onPassed) {
    LOGGER.info("waiting for the last input ticks of {} before upgrading", listAwaitedGateways());
    queryGateways(environment, onPassed);
  }

  /**
   * Records a gateway's answer.
   *
   * @throws IllegalStateException if one of its ticks cannot be replayed; the message names the
   *     remedy
   */
  public void handleLastInput(String gateway, LineageMessage.LastInput reply) {
    checkCuts(changedComponents, gateway + " has an input", reply.tick());
    checkCuts(jarComponents, gateway + " has a failed command", reply.failedTick());
    confirmedGateways.add(gateway);
  }

  private static void checkCuts(List<DeployedComponent> components, String finding, long tick) {
    for (DeployedComponent component : components) {
      if (tick > component.cutTick()) {
        throw new IllegalStateException(
            "%s at tick=%d, after the checkpoint of %s at tick=%d, so this release cannot replay the last ticks exactly. No file was changed. Start the earlier release, stop the inputs of all substations, wait until every region has completed a checkpoint since, and then upgrade again"
                .formatted(finding, tick, component.spec().name(), component.cutTick()));
      }
    }
  }

  private void queryGateways(Environment environment, Runnable onPassed) {
    List<String> awaitedGateways = listAwaitedGateways();
    if (awaitedGateways.isEmpty()) {
      onPassed.run();
      return;
    }
    long cutTick =
        Stream.concat(changedComponents.stream(), jarComponents.stream())
            .mapToLong(DeployedComponent::cutTick)
            .min()
            .orElseThrow();
    for (String gateway : awaitedGateways) {
      environment.transport().send(gateway, new LineageMessage.QueryLastInput(cutTick));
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

  private static List<DeployedComponent> selectComponents(
      Deployment deployment, Predicate<ComponentDefinition> isSelected) {
    return deployment.components().values().stream()
        .filter(
            component ->
                component.revisions().stream()
                    .flatMap(revision -> Stream.ofNullable(revision.definition()))
                    .anyMatch(isSelected))
        .toList();
  }

  /** A class file names each class that it uses in its constant pool. */
  private static boolean usesDerivedCache(List<byte[]> jarChunks) {
    var chunks =
        Collections.enumeration(jarChunks.stream().map(ByteArrayInputStream::new).toList());
    try (ZipInputStream jar = new ZipInputStream(new SequenceInputStream(chunks))) {
      for (ZipEntry entry = jar.getNextEntry(); entry != null; entry = jar.getNextEntry()) {
        if (entry.getName().endsWith(".class")
            && !entry.getName().startsWith("io/bumpless/sdk/")
            && new String(jar.readAllBytes(), StandardCharsets.ISO_8859_1)
                .contains(CACHE_CLASS_NAME)) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      // No worker has loaded an unreadable JAR.
      return false;
    }
  }
}
