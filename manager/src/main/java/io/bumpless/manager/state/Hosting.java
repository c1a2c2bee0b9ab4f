package io.bumpless.manager.state;

import io.bumpless.model.Since;
import io.bumpless.model.plan.Replication;
import io.bumpless.protocol.StreamRoute;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a component runs. A move or repair first adds {@code targets} to {@code hosts}, and drops
 * the other hosts once every target has recovered.
 *
 * @param targets the host of each replica index
 * @param snapshotReplicas workers without a replica that hold its snapshots
 * @param formerIndexes the replica index of each host that is no longer a target
 * @param voters unless it is empty, the only hosts whose outputs count, so that the quorum is
 *     lower. They are the survivors that a resolution has named, the hosts of a new component that
 *     has too few, or those before replicas or {@link #hasUnconfirmedHosts unconfirmed hosts} were
 *     added
 * @param maxQuorum the quorum of the {@code voters} when they were named, which new replica indexes
 *     do not raise
 * @param replicaCount the declared replicas, of which fewer may have a host
 * @param plannedFinishUs when its fragment ends in the planned schedule, which gives the fragments
 *     and their priorities
 */
public record Hosting(
    List<String> hosts,
    List<String> targets,
    List<String> snapshotReplicas,
    @Since(2) Map<String, Integer> formerIndexes,
    @Since(2) List<String> voters,
    @Since(2) int maxQuorum,
    @Since(2) int replicaCount,
    @Since(4) long plannedFinishUs) {
  public static final Hosting NONE =
      new Hosting(List.of(), List.of(), List.of(), Map.of(), List.of(), 0, 0, 0);

  /** Starts replicas on {@code newTargets}, and stops none. */
  public Hosting addTargets(List<String> newTargets) {
    return addTargets(newTargets, replicaCount);
  }

  /** Like the other overload, for a change that declares {@code newReplicaCount} replicas. */
  public Hosting addTargets(List<String> newTargets, int newReplicaCount) {
    Hosting extended =
        new Hosting(
            unite(hosts, newTargets),
            newTargets,
            subtract(snapshotReplicas, newTargets),
            renumberFormerHosts(newTargets),
            voters,
            maxQuorum,
            newReplicaCount,
            plannedFinishUs);
    if (hosts.isEmpty()) {
      return extended.hasQuorum(_ -> true) ? extended : extended.withVoters(newTargets);
    }
    // The quorum rises only once the new replicas can vote.
    return voters.isEmpty() && extended.getHostQuorum() > getHostQuorum()
        ? extended.withVoters(hosts, getHostQuorum())
        : extended;
  }

  /**
   * A host that stays may get another index. Hosts with distinct votes keep distinct votes, or one
   * fault could stop the quorum.
   */
  private Map<String, Integer> renumberFormerHosts(List<String> newTargets) {
    Map<Integer, Integer> newIndexesByOld = new HashMap<>();
    Set<Integer> usedIndexes = new HashSet<>();
    for (String host : hosts) {
      if (newTargets.contains(host)) {
        newIndexesByOld.put(getReplicaIndex(host), newTargets.indexOf(host));
        usedIndexes.add(newTargets.indexOf(host));
      }
    }
    Map<String, Integer> indexes = new TreeMap<>();
    for (String host : subtract(hosts, newTargets)) {
      indexes.put(
          host,
          newIndexesByOld.computeIfAbsent(
              getReplicaIndex(host),
              oldIndex ->
                  IntStream.concat(IntStream.of(oldIndex), IntStream.range(0, Long.SIZE))
                      .filter(usedIndexes::add)
                      .findFirst()
                      .orElseThrow()));
    }
    return indexes;
  }

  /**
   * Stops the replicas outside the targets. Their workers keep their snapshots until the next cut.
   */
  public Hosting removeNonTargetHosts() {
    List<String> removed = subtract(hosts, targets);
    return new Hosting(
        subtract(hosts, removed),
        targets,
        unite(snapshotReplicas, removed),
        Map.of(),
        subtract(voters, removed),
        maxQuorum,
        replicaCount,
        plannedFinishUs);
  }

  public Hosting withSnapshotReplicas(List<String> newSnapshotReplicas) {
    return new Hosting(
        hosts,
        targets,
        newSnapshotReplicas,
        formerIndexes,
        voters,
        maxQuorum,
        replicaCount,
        plannedFinishUs);
  }

  public Hosting withPlannedFinish(long finishUs) {
    return new Hosting(
        hosts, targets, snapshotReplicas, formerIndexes, voters, maxQuorum, replicaCount, finishUs);
  }

  public Hosting withVoters(List<String> newVoters) {
    return withVoters(newVoters, getMajority(newVoters));
  }

  /** Lets only {@code confirmedHosts} vote, unless they are too few for the full quorum. */
  Hosting withConfirmedHosts(List<String> confirmedHosts) {
    Hosting restricted = withVoters(confirmedHosts, getHostQuorum());
    return restricted.hasUnconfirmedHosts() ? restricted : this;
  }

  /** Returns true if the quorum is not lowered, but new hosts have no vote yet. */
  public boolean hasUnconfirmedHosts() {
    return !voters.isEmpty()
        && getHostQuorum() > 1
        && createRoute(false, 0).quorum() == getHostQuorum();
  }

  /** Returns true if fewer replicas must agree than the declared count asks for, or only one. */
  public boolean isQuorumLowered() {
    return !voters.isEmpty()
        && createRoute(false, 0).quorum() < Math.max(2, Replication.getQuorum(replicaCount));
  }

  private Hosting withVoters(List<String> newVoters, int quorum) {
    return new Hosting(
        hosts,
        targets,
        snapshotReplicas,
        formerIndexes,
        newVoters,
        newVoters.isEmpty() ? 0 : quorum,
        replicaCount,
        plannedFinishUs);
  }

  /** Returns true if {@code other} has the same hosts with the same replica indexes. */
  boolean hasSameReplicas(Hosting other) {
    return hosts.equals(other.hosts)
        && targets.equals(other.targets)
        && formerIndexes.equals(other.formerIndexes);
  }

  /** Returns the hosts, then the snapshot replicas. */
  public List<String> getHolders() {
    return unite(hosts, snapshotReplicas);
  }

  public int getReplicaIndex(String host) {
    int index = targets.indexOf(host);
    return index >= 0 ? index : formerIndexes.getOrDefault(host, hosts.indexOf(host));
  }

  /** Returns the hosts whose outputs count, with their votes and quorum. */
  public StreamRoute createRoute(boolean isPipelined, long generation) {
    List<String> publishers = voters.isEmpty() ? hosts : voters;
    return new StreamRoute(
        publishers,
        publishers.stream().map(this::getReplicaIndex).toList(),
        voters.isEmpty() ? getHostQuorum() : Math.min(maxQuorum, getMajority(voters)),
        isPipelined,
        generation,
        List.of());
  }

  /** Returns true if the hosts that {@code isVoting} accepts are a quorum of those that count. */
  public boolean hasQuorum(Predicate<String> isVoting) {
    return createRoute(false, 0).hasQuorum(isVoting);
  }

  /** A majority of three or more replicas, whether or not each has a host, and otherwise one. */
  public int getHostQuorum() {
    return Replication.getQuorum(Math.max(replicaCount, countIndexes(hosts)));
  }

  private int getMajority(List<String> publishers) {
    return countIndexes(publishers) / 2 + 1;
  }

  private int countIndexes(List<String> publishers) {
    long indexMask = 0;
    for (String publisher : publishers) {
      indexMask |= 1L << getReplicaIndex(publisher);
    }
    return Long.bitCount(indexMask);
  }

  private static List<String> unite(List<String> first, List<String> second) {
    return second.isEmpty() || first.containsAll(second)
        ? first
        : Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private static List<String> subtract(List<String> names, List<String> removed) {
    return names.stream().filter(name -> !removed.contains(name)).toList();
  }
}
