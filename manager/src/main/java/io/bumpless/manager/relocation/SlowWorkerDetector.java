package io.bumpless.manager.relocation;

import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.Relocation.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the busy workers that stay slower than the median busy worker. Where all are equally slow,
 * as on one overloaded host, it finds none. See journal/leaving-slow-workers.md.
 */
final class SlowWorkerDetector {
  /** A difference counts beyond this many standard errors. */
  private static final double ERROR_COUNT = 2;

  /** It must also exceed this fraction of the deadline. */
  private static final int DELAY_DEADLINE_DIVISOR = 256;

  /** Steps are slow once their excess time is over this fraction of the deadline, and of theirs. */
  private static final int STEPS_DEADLINE_DIVISOR = 32;

  private static final int STEPS_WORK_DIVISOR = 3;

  /** One stall or a cold compiler lengthens the mean step for as long as it is in the window. */
  private static final int SLOW_STEPS_SECONDS = 12;

  /**
   * A busy worker that is slow now.
   *
   * @param slowSeconds the seconds in which it was slow, less those in which it was not
   * @param maxSpareDelayUs the upper confidence bound of the delay of a spare that is worth a move
   */
  record SlowWorker(
      String name, Cause cause, long latenessUs, int slowSeconds, long maxSpareDelayUs) {
    boolean gainsFrom(NodeDelay spare) {
      return spare.meanUs() + spare.errorUs() <= maxSpareDelayUs;
    }
  }

  private Map<String, Integer> slowSecondsByWorker = Map.of();

  /** Call it once a second. Returns the slow workers, the slowest first. */
  List<SlowWorker> findSlowWorkers(Map<String, NodeDelay> delaysByBusyWorker, long deadlineUs) {
    long[] meansUs =
        delaysByBusyWorker.values().stream().mapToLong(NodeDelay::meanUs).sorted().toArray();
    Map<String, Integer> newSlowSeconds = new HashMap<>();
    List<SlowWorker> slowWorkers = new ArrayList<>();
    delaysByBusyWorker.forEach(
        (name, delay) -> {
          int slowSeconds = slowSecondsByWorker.getOrDefault(name, 0);
          Optional<SlowWorker> slow =
              judgeWorker(
                  name, delay, meansUs[(meansUs.length - 1) / 2], deadlineUs, slowSeconds + 1);
          newSlowSeconds.put(
              name, slow.isPresent() ? slowSeconds + 1 : Math.max(0, slowSeconds - 1));
          slow.filter(
                  worker ->
                      worker.cause == Cause.DELAYS || worker.slowSeconds >= SLOW_STEPS_SECONDS)
              .ifPresent(slowWorkers::add);
        });
    slowSecondsByWorker = newSlowSeconds;
    slowWorkers.sort(
        Comparator.comparingLong(SlowWorker::latenessUs)
            .reversed()
            .thenComparing(SlowWorker::name));
    return slowWorkers;
  }

  private static Optional<SlowWorker> judgeWorker(
      String name, NodeDelay delay, long medianUs, long deadlineUs, int slowSeconds) {
    long minGainUs = deadlineUs / DELAY_DEADLINE_DIVISOR;
    long provenUs = delay.meanUs() - (long) (ERROR_COUNT * delay.errorUs());
    if (provenUs > medianUs + minGainUs) {
      return Optional.of(
          new SlowWorker(
              name,
              Cause.DELAYS,
              delay.meanUs() - medianUs,
              slowSeconds,
              delay.meanUs() - delay.errorUs() - minGainUs));
    }
    // Stalls lengthen steps too, but those are judged above, where spares can be compared.
    boolean hasSlowSteps =
        delay.meanUs() <= medianUs + minGainUs
            && delay.taskUs()
                > Math.max(
                    deadlineUs / STEPS_DEADLINE_DIVISOR, delay.workUs() / STEPS_WORK_DIVISOR);
    return hasSlowSteps
        ? Optional.of(
            new SlowWorker(
                name, Cause.SLOW_STEPS, delay.taskUs(), slowSeconds, medianUs + minGainUs))
        : Optional.empty();
  }
}
