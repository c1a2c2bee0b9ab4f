package io.bumpless.model.plan;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The rules for quorums and pipelines. The managers' routes and the schedulability analysis must
 * use the same ones.
 */
public final class Replication {
  /** Fewer replicas cannot outvote a wrong one. */
  public static final int MIN_VOTING_REPLICA_COUNT = 3;

  /** The hosts of one component. During a move, two of them have the same replica index. */
  public record Replicas(
      int count, Collection<String> hosts, ToIntFunction<String> indexesByHost) {}

  private Replication() {}

  /** Returns a majority of three or more replicas, and otherwise one. */
  public static int getQuorum(int replicaCount) {
    return replicaCount >= MIN_VOTING_REPLICA_COUNT ? replicaCount / 2 + 1 : 1;
  }

  /**
   * Returns true if a faulty worker can corrupt only one replica index of {@code region}, which a
   * quorum then outvotes.
   */
  public static boolean isPipelined(List<Replicas> region) {
    Map<String, Integer> indexesByWorker = new HashMap<>();
    for (Replicas replicas : region) {
      if (replicas.count() < MIN_VOTING_REPLICA_COUNT
          || replicas.count() != region.getFirst().count()) {
        return false;
      }
      for (String host : replicas.hosts()) {
        int index = replicas.indexesByHost().applyAsInt(host);
        if (indexesByWorker.computeIfAbsent(host, _ -> index) != index) {
          return false;
        }
      }
    }
    return true;
  }
}
