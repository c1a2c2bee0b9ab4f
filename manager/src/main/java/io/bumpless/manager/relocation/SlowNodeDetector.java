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
 * Finds the nodes that stay slower than the median of their peers. Where all are equally slow, as
 * on one overloaded host, it finds none. See journal/leaving-slow-workers.md.
 */
public final class SlowNodeDetector {
  /** A node is slower than the median only beyond this many standard errors. */
  private static final int ERROR_COUNT = 2;

  /** The difference must also exceed this fraction of the deadline. */
  private static final int DELAY_DEADLINE_DIVISOR = 256;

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
      return spare.meanUs() + spare.errorUs() <= maxSpareDelayUs;
    }

    /** Slowness predicts about as far ahead as it has lasted, so a large copy must wait longer. */
    public boolean justifiesCopying(long sizeBytes) {
      return sizeBytes <= slowSeconds * BYTES_PER_SLOW_SECOND;
    }
  }

  private Map<String, Integer> slowSecondsByNode = Map.of();

  /** Call it once a second. Returns the slow ones of {@code delaysByNode}, the slowest first. */
  public List<SlowNode> findSlowNodes(Map<String, NodeDelay> delaysByNode, long deadlineUs) {
    long[] meansUs = delaysByNode.values().stream().mapToLong(NodeDelay::meanUs).sorted().toArray();
    Map<String, Integer> newSlowSeconds = new HashMap<>();
    List<SlowNode> slowNodes = new ArrayList<>();
    delaysByNode.forEach(
        (name, delay) -> {
          int slowSeconds = slowSecondsByNode.getOrDefault(name, 0);
          long medianUs = meansUs[(meansUs.length - 1) / 2];
          Optional<SlowNode> slow = judgeNode(name, delay, medianUs, deadlineUs, slowSeconds + 1);
          newSlowSeconds.put(name, Math.max(0, slowSeconds + (slow.isPresent() ? 1 : -1)));
          slow.filter(node -> node.cause == Cause.DELAYS || node.slowSeconds >= SLOW_STEPS_SECONDS)
              .ifPresent(slowNodes::add);
        });
    slowSecondsByNode = newSlowSeconds;
    slowNodes.sort(
        Comparator.comparingLong(SlowNode::latenessUs).reversed().thenComparing(SlowNode::name));
    return slowNodes;
  }

  private static Optional<SlowNode> judgeNode(
      String name, NodeDelay delay, long medianUs, long deadlineUs, int slowSeconds) {
    long minGainUs = deadlineUs / DELAY_DEADLINE_DIVISOR;
    long excessUs = delay.meanUs() - medianUs;
    if (excessUs > minGainUs + ERROR_COUNT * delay.errorUs()) {
      long maxSpareDelayUs = delay.meanUs() - delay.errorUs() - minGainUs;
      return Optional.of(new SlowNode(name, Cause.DELAYS, excessUs, slowSeconds, maxSpareDelayUs));
    }
    // Stalls lengthen steps too, but those are judged above, where spares can be compared.
    long maxTaskUs =
        Math.max(deadlineUs / STEPS_DEADLINE_DIVISOR, delay.workUs() / STEPS_WORK_DIVISOR);
    return excessUs <= minGainUs && delay.taskUs() > maxTaskUs
        ? Optional.of(
            new SlowNode(name, Cause.SLOW_STEPS, delay.taskUs(), slowSeconds, medianUs + minGainUs))
        : Optional.empty();
  }
}
