package io.bumpless.model.analysis;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link ResponseTimeAnalysis}.
 *
 * @param margins one or more for each substation and slow component, of which the least counts
 * @param loadsUs by worker, the stepping time per tick
 * @param isConverged false if the bounds kept growing; like those of an overloaded worker, they
 *     then cover only the first ticks
 * @param criticalPath of the substation with the least margin; null without substations
 * @param slowBound that of the slow component with the least margin; null without any
 */
record ResponseTimes(
    Timing timing,
    List<Margin> margins,
    SortedMap<String, Long> loadsUs,
    boolean isConverged,
    @Nullable CriticalPath criticalPath,
    @Nullable SlowBound slowBound) {

  /** The time from the start of a release tick until the gateways have a slow output. */
  record SlowBound(ComponentDefinition component, String worker, long arrivalUs, long marginUs) {
    static @Nullable SlowBound chooseWorse(@Nullable SlowBound first, @Nullable SlowBound second) {
      return first == null || (second != null && second.marginUs < first.marginUs) ? second : first;
    }
  }

  /** The deadline minus the bound on the cycles of substations, or on a slow output. */
  record Margin(List<String> names, long marginUs) {}

  /** Returns the least margin of each substation and slow component. */
  Map<String, Long> indexMarginsUs() {
    Map<String, Long> marginsUs = new HashMap<>();
    for (Margin margin : margins) {
      margin.names.forEach(name -> marginsUs.merge(name, margin.marginUs, Math::min));
    }
    return marginsUs;
  }

  /**
   * Returns the least margin of any cycle, or the deficit of a worker or slow component if that is
   * less.
   */
  long getMarginUs() {
    long idleUs = CostModel.getPeriodUs(timing) - getMaxLoadUs();
    long spareUs = slowBound == null ? idleUs : Math.min(idleUs, slowBound.marginUs);
    return spareUs < 0 ? Math.min(spareUs, getPathMarginUs()) : getPathMarginUs();
  }

  long getPathMarginUs() {
    return criticalPath == null ? 0 : timing.deadlineUs() - criticalPath.deliveredUs();
  }

  long getMaxLoadUs() {
    return loadsUs.isEmpty() ? 0 : Collections.max(loadsUs.values());
  }

  boolean isProven() {
    return isConverged && getMarginUs() >= 0;
  }

  /** Returns true if every deadline or period that this exceeds, {@code other} exceeds as much. */
  boolean isNoWorseThan(ResponseTimes other) {
    long periodUs = CostModel.getPeriodUs(timing);
    Map<String, Long> otherMarginsUs = other.indexMarginsUs();
    return (isConverged || !other.isConverged)
        && loadsUs.entrySet().stream()
            .allMatch(
                load ->
                    load.getValue()
                        <= Math.max(periodUs, other.loadsUs.getOrDefault(load.getKey(), 0L)))
        && indexMarginsUs().entrySet().stream()
            .allMatch(
                margin ->
                    margin.getValue()
                        >= Math.min(0, otherMarginsUs.getOrDefault(margin.getKey(), 0L)));
  }

  /** Returns the worse value of this and {@code other} for each substation and worker. */
  ResponseTimes mergeWorst(ResponseTimes other) {
    SortedMap<String, Long> worstLoadsUs = new TreeMap<>(loadsUs);
    other.loadsUs.forEach((name, loadUs) -> worstLoadsUs.merge(name, loadUs, Math::max));
    boolean isOtherWorse =
        criticalPath == null
            || (other.criticalPath != null && other.getPathMarginUs() < getPathMarginUs());
    ResponseTimes worse = isOtherWorse ? other : this;
    return new ResponseTimes(
        worse.timing,
        Stream.concat(margins.stream(), other.margins.stream()).toList(),
        worstLoadsUs,
        isConverged && other.isConverged,
        worse.criticalPath,
        SlowBound.chooseWorse(slowBound, other.slowBound));
  }
}
