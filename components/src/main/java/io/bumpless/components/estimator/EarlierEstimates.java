package io.bumpless.components.estimator;

import static java.util.Objects.requireNonNull;

import io.bumpless.components.phasor.EarlierFrames;
import io.bumpless.components.phasor.FrameView;
import io.bumpless.components.phasor.PhasorFrame;
import io.bumpless.components.phasor.Quality;
import io.bumpless.sdk.Input;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.WritableBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * Estimates the instants between two ticks, with the factorization of the newest. It skips an
 * instant that lacks one of those measurements, because less redundancy could hide an error. It is
 * scratch space, and changes no state.
 */
final class EarlierEstimates {
  /** An input with a measurement in use, and its earlier frames that have all of those. */
  private record Source(int firstIndex, SortedMap<Integer, FrameView> framesByAgeUs) {}

  private final MeasurementModel model;
  private final Readings newest;
  private final Readings earlier;
  private final List<Source> sources = new ArrayList<>();
  private final List<Integer> agesUs = new ArrayList<>();

  EarlierEstimates(MeasurementModel model, Readings newest) {
    this.model = model;
    this.newest = newest;
    this.earlier = new Readings(model);
  }

  /** Selects the instants, and allocates an output with space for them after the newest. */
  WritableBytes allocateOutput(Step step) {
    selectInstants(step);
    return EarlierFrames.allocatePayload(
        step.getOutput(),
        model.busCount(),
        agesUs.size(),
        newest.getFrequency().computeValue(),
        newest.getRocof().computeValue());
  }

  /** Completes {@code output}, and overwrites the last solution of {@code equations}. */
  void writeEstimates(
      WritableBytes output, LeastSquares equations, Predicate<LeastSquares> isTrusted) {
    for (int frameIndex = 0; frameIndex < agesUs.size(); frameIndex++) {
      int ageUs = agesUs.get(frameIndex);
      earlier.clear();
      for (Source source : sources) {
        earlier.readFrame(requireNonNull(source.framesByAgeUs.get(ageUs)), source.firstIndex);
      }
      equations.solveVoltages(earlier.getWeightedValues());
      int firstIndex = EarlierFrames.getFirstIndex(model.busCount(), frameIndex);
      EarlierFrames.setHeader(
          output,
          firstIndex,
          ageUs,
          earlier.getFrequency().computeValue(newest.getFrequency().getValueCount()),
          earlier.getRocof().computeValue(newest.getRocof().getValueCount()));
      int quality = Quality.EARLIER | (isTrusted.test(equations) ? Quality.GOOD : Quality.SUSPECT);
      for (int busIndex = 0; busIndex < model.busCount(); busIndex++) {
        PhasorFrame.setPhasor(
            output,
            firstIndex + busIndex,
            equations.getReal(busIndex),
            equations.getImaginary(busIndex),
            quality | (equations.isObservable(busIndex) ? Quality.GOOD : Quality.MISSING));
      }
    }
    EarlierFrames.finishPayload(output, model.busCount());
  }

  private void selectInstants(Step step) {
    sources.clear();
    agesUs.clear();
    int firstIndex = 0;
    for (int inputIndex = 0; inputIndex < model.phasorCounts().size(); inputIndex++) {
      int phasorCount = model.phasorCounts().get(inputIndex);
      if (isAnyUsed(firstIndex, phasorCount)) {
        Input input = step.getInput(inputIndex);
        Source source = new Source(firstIndex, EarlierFrames.readFrames(input));
        if (source.framesByAgeUs.isEmpty() || !EarlierFrames.isIntact(input)) {
          agesUs.clear();
          return;
        }
        source.framesByAgeUs.values().removeIf(frame -> !isComplete(frame, source.firstIndex));
        if (sources.isEmpty()) {
          agesUs.addAll(source.framesByAgeUs.keySet());
        }
        agesUs.retainAll(source.framesByAgeUs.keySet());
        sources.add(source);
      }
      firstIndex += phasorCount;
    }
    int maxCount = Math.min(agesUs.size(), EarlierFrames.getMaxFrameCount(model.busCount()));
    agesUs.subList(maxCount, agesUs.size()).clear();
  }

  private boolean isAnyUsed(int firstIndex, int count) {
    for (int index = firstIndex; index < firstIndex + count; index++) {
      if (newest.isUsed(index)) {
        return true;
      }
    }
    return false;
  }

  private boolean isComplete(FrameView frame, int firstIndex) {
    for (int index = 0; index < frame.phasorCount(); index++) {
      if (newest.isUsed(firstIndex + index) && !frame.isGood(index)) {
        return false;
      }
    }
    return true;
  }
}
