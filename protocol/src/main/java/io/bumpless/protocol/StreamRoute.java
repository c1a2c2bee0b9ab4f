package io.bumpless.protocol;

import io.bumpless.model.Since;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The nodes that publish each of {@code streamIds}, and how many of them must agree.
 *
 * @param publishers a component's hosts or a group's gateways; empty while a resolution fences the
 *     streams
 * @param replicaIndexes the replica index of each publisher; each index has one vote
 * @param quorum the count of votes for equal frames that makes them trusted
 * @param isPipelined true if no worker has two replica indexes in the region, so that a consumer
 *     may trust the publisher of its own index alone
 * @param generation rises when a resolution invalidates what the publishers have computed so far
 * @param isLocalCopyVoted true if a consumer needs a quorum even for its own worker's frames
 */
public record StreamRoute(
    List<String> publishers,
    List<Integer> replicaIndexes,
    int quorum,
    boolean isPipelined,
    long generation,
    List<Integer> streamIds,
    @Since(3) boolean isLocalCopyVoted) {
  /** The pipeline of a node that is in none. */
  public static final int NO_PIPELINE = -1;

  public StreamRoute(
      List<String> publishers,
      List<Integer> replicaIndexes,
      int quorum,
      boolean isPipelined,
      long generation,
      List<Integer> streamIds) {
    this(publishers, replicaIndexes, quorum, isPipelined, generation, streamIds, false);
  }

  public StreamRoute withLocalCopyVoted(boolean isVoted) {
    return new StreamRoute(
        publishers, replicaIndexes, quorum, isPipelined, generation, streamIds, isVoted);
  }

  /** Returns a route on which the first copy counts. */
  public static StreamRoute createUnvoted(List<String> publishers, List<Integer> streamIds) {
    return new StreamRoute(
        publishers, IntStream.range(0, publishers.size()).boxed().toList(), 1, false, 0, streamIds);
  }

  public StreamRoute withStreamIds(List<Integer> newStreamIds) {
    return new StreamRoute(
        publishers,
        replicaIndexes,
        quorum,
        isPipelined,
        generation,
        newStreamIds,
        isLocalCopyVoted);
  }

  /** Returns a route on which nothing is accepted. */
  public StreamRoute withoutPublishers() {
    return new StreamRoute(List.of(), List.of(), quorum, false, generation, streamIds);
  }

  /** Returns the pipeline in which {@code node} publishes, or {@link #NO_PIPELINE}. */
  public int getPipeline(String node) {
    int index = isPipelined ? publishers.indexOf(node) : -1;
    return index < 0 ? NO_PIPELINE : replicaIndexes.get(index);
  }

  /**
   * Returns the vote of {@code node} as a set of replica indexes; it is empty for a non-publisher.
   */
  public long getVoteMask(String node) {
    int index = publishers.indexOf(node);
    return index < 0 ? 0 : 1L << replicaIndexes.get(index);
  }

  /** Returns true if several replicas publish, and the first copy counts. */
  public boolean hasUnvotedReplicas() {
    return quorum == 1 && replicaIndexes.stream().distinct().count() > 1;
  }

  /** The trust rule: returns true if the replica indexes in {@code voteMask} are a quorum. */
  public boolean isQuorum(long voteMask) {
    return Long.bitCount(voteMask) >= quorum;
  }

  /** Returns true if the publishers that {@code isVoting} accepts are a quorum. */
  public boolean hasQuorum(Predicate<String> isVoting) {
    long voteMask = 0;
    for (String publisher : publishers) {
      voteMask |= isVoting.test(publisher) ? getVoteMask(publisher) : 0;
    }
    return isQuorum(voteMask);
  }
}
