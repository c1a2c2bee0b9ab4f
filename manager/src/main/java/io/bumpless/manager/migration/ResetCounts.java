package io.bumpless.manager.migration;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import java.math.BigDecimal;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Networks from before signals release a latched breaker by an increase of a {@code
 * breaker-dispatcher}'s {@code reset_count}. A revert must not release it by undoing a decrease.
 */
public final class ResetCounts {
  private static final String TYPE = "breaker-dispatcher";
  private static final String PARAMETER = "reset_count";

  private ResetCounts() {}

  /** Returns {@code reverted}, with the counts of {@code running} wherever those are lower. */
  public static Network removeIncreases(Network running, Network reverted) {
    Map<String, ComponentSpec> runningByName =
        NetworkDiff.indexByName(running.components(), ComponentSpec::name);
    return reverted.withComponents(
        reverted.components().stream()
            .map(spec -> removeIncrease(runningByName.get(spec.name()), spec))
            .toList());
  }

  private static ComponentSpec removeIncrease(
      @Nullable ComponentSpec running, ComponentSpec reverted) {
    if (running == null || !canShareLatch(running.definition(), reverted.definition())) {
      return reverted;
    }
    Integer runningCount = parseCount(running);
    Integer revertedCount = parseCount(reverted);
    if (runningCount == null || revertedCount == null || revertedCount <= runningCount) {
      return reverted;
    }
    SortedMap<String, String> params = new TreeMap<>(reverted.definition().params());
    // A type from a JAR may have no default, or another one.
    String defaultCount = reverted.definition().artifactSha256() == null ? null : "0";
    params.compute(
        PARAMETER, (_, _) -> running.definition().params().getOrDefault(PARAMETER, defaultCount));
    return new ComponentSpec(
        reverted.definition().withParams(params), reverted.replicas(), reverted.nodes());
  }

  /** A type from a JAR can exchange its state with a dispatcher, whatever its name. */
  private static boolean canShareLatch(ComponentDefinition first, ComponentDefinition second) {
    return first.type().equals(TYPE)
        ? second.type().equals(TYPE) || second.artifactSha256() != null
        : second.type().equals(TYPE) && first.artifactSha256() != null;
  }

  /** Returns null for a value that only a type from a JAR can have accepted. */
  private static @Nullable Integer parseCount(ComponentSpec spec) {
    try {
      int count =
          new BigDecimal(spec.definition().params().getOrDefault(PARAMETER, "0")).intValueExact();
      return count < 0 ? null : count;
    } catch (NumberFormatException | ArithmeticException _) {
      return null;
    }
  }
}
