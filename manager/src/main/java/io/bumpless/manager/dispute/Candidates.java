package io.bumpless.manager.dispute;

import io.bumpless.protocol.ReplicaHistory.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of one component among which a resolution selects.
 *
 * @param digests those of their snapshots, the best first
 * @param continuingCount how many of the first are not known to contradict the delivered outputs
 * @param deliveredStep the last step behind those outputs, which deterministic code computes again;
 *     null if that is unknown
 */
public record Candidates(List<Integer> digests, int continuingCount, @Nullable Step deliveredStep) {
  boolean continuesHistory(@Nullable Integer digest) {
    return digest == null || digests.subList(0, continuingCount).contains(digest);
  }

  boolean hasLostHistory() {
    return continuingCount == 0 && !digests.isEmpty();
  }
}
