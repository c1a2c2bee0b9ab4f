package io.bumpless.model.analysis;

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
 * @param margins one or more for each substation, of which the least counts
 * @param loadsUs by worker, the stepping time per tick
 * @param isConverged false if the bounds kept growing; like those of an overloaded worker, they
 *     then cover only the first ticks
 * @param criticalPath of the substation with the least margin; null without substations
 */
record ResponseTimes(
    Timing timing,
    List<Margin> margins,
    SortedMap<String, Long> loadsUs,
    boolean isConverged,
    @Nullable CriticalPath criticalPath) {
  /** The deadline minus the bound on the cycles of {@code substations}. */
  record Margin(List<String> substations, long marginUs) {}

  /** Returns the least margin of each substation. */
  Map<String, Long> indexMarginsUs() {
    Map<String, Long> marginsUs = new HashMap<>();
    for (Margin margin : margins) {
      margin.substations.forEach(name -> marginsUs.merge(name, margin.marginUs, Math::min));
    }
    return marginsUs;
  }

  /** Returns the least margin of any cycle, or an overloaded worker's deficit if that is less. */
  long getMarginUs() {
    long idleUs = CostModel.getPeriodUs(timing) - getMaxLoadUs();
    return idleUs < 0 ? Math.min(idleUs, getPathMarginUs()) : getPathMarginUs();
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
        worse.criticalPath);
  }
}
