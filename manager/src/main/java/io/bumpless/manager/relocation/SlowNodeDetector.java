package io.bumpless.manager.relocation;

import io.bumpless.manager.tracing.NodeDelay;
import io.bumpless.protocol.api.Relocation.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Finds the nodes that stay slower than the median of their peers. Where all are equally slow, as
 * on one overloaded host, it finds none. See journal/leaving-slow-workers.md.
 */
public final class SlowNodeDetector {
  /** A node is slower than the median only beyond this many standard errors. */
  private static final int ERROR_COUNT = 2;

  /** The difference must also exceed this fraction of the deadline, and of the median. */
  private static final int DELAY_DEADLINE_DIVISOR = 256;

  private static final int DELAY_MEDIAN_DIVISOR = 2;

  /** Steps are slow once their excess time is over this fraction of the deadline, and of theirs. */
  private static final int STEPS_DEADLINE_DIVISOR = 32;

  private static final int STEPS_WORK_DIVISOR = 3;

  /** One stall or a cold compiler lengthens the mean step for as long as it is in the window. */
  private static final int SLOW_STEPS_SECONDS = 12;

  /** About a tenth of the rate of a transfer. */
  private static final long BYTES_PER_SLOW_SECOND = 4 << 20;

  /**
   * A node that is slow now.
   *
   * @param slowSeconds the seconds in which it was slow, less those in which it was not
   * @param maxSpareDelayUs the upper confidence bound of the delay of a spare that is worth a move
   */
  public record SlowNode(
      String name, Cause cause, long latenessUs, int slowSeconds, long maxSpareDelayUs) {
    public boolean gainsFrom(NodeDelay spare) {
      return spare.computeUpperBoundUs() <= maxSpareDelayUs;
    }

    /** Slowness predicts about as far ahead as it has lasted, so a large copy must wait longer. */
    public boolean justifiesCopying(long sizeBytes) {
      return sizeBytes <= slowSeconds * BYTES_PER_SLOW_SECOND;
    }
  }

  /** The medians of the nodes, and the least excesses that count. */
  private record Norm(long meanUs, long errorUs, long minGainUs, long maxTaskUs) {}

  private Map<String, Integer> slowSecondsByNode = Map.of();

  /** Returns false if a node with {@code delay} is not slow, whatever its peers are. */
  static boolean mayBeSlow(NodeDelay delay, long deadlineUs) {
    return delay.meanUs() > deadlineUs / DELAY_DEADLINE_DIVISOR
        || delay.taskUs() > deadlineUs / STEPS_DEADLINE_DIVISOR;
  }

  /** Call it once a second. Returns the slow ones of {@code delaysByNode}, the slowest first. */
  public List<SlowNode> findSlowNodes(Map<String, NodeDelay> delaysByNode, long deadlineUs) {
    long medianUs = findMedian(delaysByNode, NodeDelay::meanUs);
    long medianErrorUs = findMedian(delaysByNode, NodeDelay::errorUs);
    long minGainUs = Math.max(deadlineUs / DELAY_DEADLINE_DIVISOR, medianUs / DELAY_MEDIAN_DIVISOR);
    Norm norm = new Norm(medianUs, medianErrorUs, minGainUs, deadlineUs / STEPS_DEADLINE_DIVISOR);
    Map<String, Integer> newSlowSeconds = new HashMap<>();
    List<SlowNode> slowNodes = new ArrayList<>();
    delaysByNode.forEach(
        (name, delay) -> {
          int slowSeconds = slowSecondsByNode.getOrDefault(name, 0);
          Optional<SlowNode> slow = judgeNode(name, delay, norm, slowSeconds + 1);
          newSlowSeconds.put(name, Math.max(0, slowSeconds + (slow.isPresent() ? 1 : -1)));
          slow.filter(node -> node.cause == Cause.DELAYS || node.slowSeconds >= SLOW_STEPS_SECONDS)
              .ifPresent(slowNodes::add);
        });
    slowSecondsByNode = newSlowSeconds;
    slowNodes.sort(
        Comparator.comparingLong(SlowNode::latenessUs).reversed().thenComparing(SlowNode::name));
    return slowNodes;
  }

  private static long findMedian(Map<String, NodeDelay> delays, ToLongFunction<NodeDelay> getter) {
    long[] values = delays.values().stream().mapToLong(getter).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }

  private static Optional<SlowNode> judgeNode(
      String name, NodeDelay delay, Norm norm, int slowSeconds) {
    long excessUs = delay.meanUs() - norm.meanUs;
    // A few seconds can agree by chance, so no node's error counts less than the usual one.
    long errorUs = Math.max(delay.errorUs(), norm.errorUs);
    if (excessUs > norm.minGainUs + ERROR_COUNT * errorUs) {
      long maxSpareDelayUs = delay.meanUs() - errorUs - norm.minGainUs;
      return Optional.of(new SlowNode(name, Cause.DELAYS, excessUs, slowSeconds, maxSpareDelayUs));
    }
    // Stalls lengthen steps too, but those are judged above, where spares can be compared.
    long maxTaskUs = Math.max(norm.maxTaskUs, delay.workUs() / STEPS_WORK_DIVISOR);
    return excessUs <= norm.minGainUs && delay.taskUs() > maxTaskUs
        ? Optional.of(
            new SlowNode(
                name, Cause.SLOW_STEPS, delay.taskUs(), slowSeconds, norm.meanUs + norm.minGainUs))
        : Optional.empty();
  }
}
