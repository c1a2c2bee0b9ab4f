package io.bumpless.engine.binding;

import io.bumpless.engine.loader.IdentityHashes;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which steps of one component object are repeated. An identity hash counts the step's
 * earlier allocations, so a scratch object that is allocated on first use shifts the hashes of the
 * others. The repetition finds that object in its field, as the steps of older replicas do.
 */
final class AllocationHistory {
  /** Bounds the added work for a component whose allocations vary with its inputs. */
  private static final int MAX_NEEDLESS_REPETITION_COUNT = 32;

  /** Those of repetitions, which had no scratch object left to allocate. */
  private final Set<Long> settledDigests = new HashSet<>();

  private int needlessRepetitionCount;

  /** Takes the result of {@link IdentityHashes#computeAllocationDigest}. */
  boolean isRepetitionDue(long digest) {
    return needlessRepetitionCount < MAX_NEEDLESS_REPETITION_COUNT
        && !settledDigests.contains(digest);
  }

  void recordRepetition(long firstDigest, long repeatedDigest) {
    if (settledDigests.size() < MAX_NEEDLESS_REPETITION_COUNT) {
      settledDigests.add(repeatedDigest);
    }
    needlessRepetitionCount += firstDigest == repeatedDigest ? 1 : 0;
  }
}
