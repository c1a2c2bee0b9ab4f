package io.bumpless.node.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.server.RaftServer;

/** Tells a leader which followers answer it, and which of them also store what it commits. */
final class FollowerTracker {
  /** A follower learns and reports the commit index with heartbeats, which are 0.5 s apart. */
  private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(3);

  private final RaftServer.Division division;
  private final NavigableMap<Long, Long> commitIndexesByTimeNs = new ConcurrentSkipListMap<>();

  FollowerTracker(RaftServer.Division division) {
    this.division = division;
  }

  /** Records the commit index that followers must soon have. Call it periodically. */
  void sampleCommitIndex(long nowNs) {
    commitIndexesByTimeNs.put(nowNs, division.getRaftLog().getLastCommittedIndex());
    commitIndexesByTimeNs.headMap(nowNs - MAX_LAG_NS).clear();
  }

  /** Returns true if this node leads, and a majority has answered it within {@code timeoutMs}. */
  boolean hasMajority(long timeoutMs) {
    return division.getInfo().isLeader()
        && 1 + getResponsiveFollowers(timeoutMs).size()
            > division.getRaftConf().getCurrentPeers().size() / 2;
  }

  /** Returns this node, and the followers that have answered it recently and do not lag. */
  List<String> getActiveVoters() {
    List<String> responsive = getResponsiveFollowers(RatisSettings.MIN_ELECTION_TIMEOUT_MS);
    long requiredIndex = commitIndexesByTimeNs.values().stream().findFirst().orElse(-1L);
    List<String> voters = new ArrayList<>(List.of(division.getId().toString()));
    for (CommitInfoProto commit : division.getCommitInfos()) {
      String name = commit.getServer().getId().toStringUtf8();
      if (responsive.contains(name) && commit.getCommitIndex() >= requiredIndex) {
        voters.add(name);
      }
    }
    return List.copyOf(voters);
  }

  boolean hasLaggingFollower() {
    return !getActiveVoters()
        .containsAll(getResponsiveFollowers(RatisSettings.MIN_ELECTION_TIMEOUT_MS));
  }

  private List<String> getResponsiveFollowers(long timeoutMs) {
    return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
        .filter(follower -> follower.getLastRpcElapsedTimeMs() < timeoutMs)
        .map(follower -> follower.getId().getId().toStringUtf8())
        .toList();
  }
}
