package io.bumpless.model.plan;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import java.math.BigDecimal;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An increase of a {@code breaker-dispatcher}'s {@code reset_count} is an operator's command to
 * release a latched breaker. A revert must not issue it by undoing a decrease.
 */
public final class ResetCounts {
  private static final String TYPE = "breaker-dispatcher";
  private static final String PARAMETER = "reset_count";

  private ResetCounts() {}

  /** Returns {@code reverted}, with the counts of {@code running} wherever those are lower. */
  public static Network removeIncreases(Network running, Network reverted) {
    Map<String, ComponentSpec> runningByName =
        NetworkDiff.indexByName(running.components(), ComponentSpec::name);
    return new Network(
        reverted.timing(),
        reverted.substations(),
        reverted.components().stream()
            .map(spec -> removeIncrease(runningByName.get(spec.name()), spec))
            .toList());
  }

  private static ComponentSpec removeIncrease(
      @Nullable ComponentSpec running, ComponentSpec reverted) {
    if (running == null
        || !isDispatcher(running.definition())
        || !isDispatcher(reverted.definition())
        || parseCount(reverted).compareTo(parseCount(running)) <= 0) {
      return reverted;
    }
    SortedMap<String, String> params = new TreeMap<>(reverted.definition().params());
    params.compute(PARAMETER, (_, _) -> running.definition().params().get(PARAMETER));
    return new ComponentSpec(
        reverted.definition().withParams(params), reverted.replicas(), reverted.nodes());
  }

  private static boolean isDispatcher(ComponentDefinition definition) {
    return definition.artifactSha256() == null && definition.type().equals(TYPE);
  }

  /** Both counts come from applied networks, whose components have accepted them. */
  private static BigDecimal parseCount(ComponentSpec spec) {
    return new BigDecimal(spec.definition().params().getOrDefault(PARAMETER, "0"));
  }
}
