package io.bumpless.manager.dispute;

import io.bumpless.protocol.GatewayAssignment.CommandGap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One component's current dispute, and what its past ones have left.
 *
 * @param generation that of its route. Publishers serve only the subscribers that have the same,
 *     which fences all others
 * @param restartGeneration the generation in which its replicas last had to start again from the
 *     cut
 * @param firstCutTick no cut precedes this tick, because the snapshots before it may be candidates
 *     that were not selected
 * @param gaps its commands that no worker computes again, until a cut of its region covers them
 */
public record DisputeRecord(
    @Nullable Dispute current,
    long generation,
    long restartGeneration,
    long firstCutTick,
    List<CommandGap> gaps) {
  public static final DisputeRecord EMPTY = new DisputeRecord(null, 0, 0, 0, List.of());

  /** Drops the gaps whose results a majority of the gateways has logged by the cut. */
  public DisputeRecord withCut(long cutTick) {
    return gaps.isEmpty()
        ? this
        : new DisputeRecord(
            current,
            generation,
            restartGeneration,
            firstCutTick,
            gaps.stream().filter(gap -> gap.lastTick() > cutTick).toList());
  }

  DisputeRecord withState(@Nullable Dispute next) {
    return new DisputeRecord(next, generation, restartGeneration, firstCutTick, gaps);
  }

  DisputeRecord withFence(long newGeneration) {
    return new DisputeRecord(current, newGeneration, restartGeneration, firstCutTick, gaps);
  }

  DisputeRecord withRestart(long newGeneration) {
    return new DisputeRecord(current, newGeneration, newGeneration, firstCutTick, gaps);
  }

  DisputeRecord finishDispute(long newFirstCutTick, List<CommandGap> newGaps) {
    return new DisputeRecord(
        null,
        generation,
        restartGeneration,
        newFirstCutTick,
        Stream.concat(gaps.stream(), newGaps.stream()).toList());
  }
}
