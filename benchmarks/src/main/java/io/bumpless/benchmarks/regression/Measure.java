package io.bumpless.benchmarks.regression;

import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.verify.Verdict;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A figure of a run, of which less is better. It is infinite if the run could not produce it. */
enum Measure {
  MISSED_CYCLES("Missed in the worst change", 1),
  TAIL_LATENCY("p99.9 inside changes, ms", 1.5),
  APPLY_TIME("Longest submit to applied, ms", 1.25),
  CPU_TIME("CPU time per cycle, us", 1.15);

  private final String label;

  /** A smaller ratio of medians is within the drift of an idle virtual machine. */
  private final double toleratedRatio;

  Measure(String label, double toleratedRatio) {
    this.label = label;
    this.toleratedRatio = toleratedRatio;
  }

  String getLabel() {
    return label;
  }

  Samples collectSamples(List<Verdict> verdicts) {
    return new Samples(verdicts.stream().map(this::readValue).toList());
  }

  /** A regression must exceed both the tolerated ratio and the baseline's own variation. */
  boolean isRegression(Samples baseline, Samples candidate) {
    return candidate.getMedian()
        > Math.max(toleratedRatio * baseline.getMedian(), baseline.values().getLast());
  }

  private double readValue(Verdict verdict) {
    return switch (this) {
      case MISSED_CYCLES -> findMaximum(verdict, change -> change.window().missed());
      case TAIL_LATENCY -> getValueOrInfinity(verdict.insideChanges().p999Ms());
      case APPLY_TIME ->
          findMaximum(
              verdict,
              change ->
                  change.state() == ChangeState.APPLIED
                      ? change.durationMs()
                      : Double.POSITIVE_INFINITY);
      case CPU_TIME -> {
        Long cycleCount = verdict.cyclesPerCpuSecond();
        yield cycleCount == null ? Double.POSITIVE_INFINITY : 1e6 / cycleCount;
      }
    };
  }

  private static double findMaximum(Verdict verdict, ToDoubleFunction<Verdict.ChangeWindow> value) {
    return verdict.changes().stream().mapToDouble(value).max().orElse(0);
  }

  private static double getValueOrInfinity(@Nullable Double value) {
    return value == null ? Double.POSITIVE_INFINITY : value;
  }
}
