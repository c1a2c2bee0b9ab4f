package io.bumpless.node.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.Timestamp;

/**
 * The time in which no other manager can be elected. A follower refuses to elect one for the
 * minimum election timeout after it accepts a request. The lease counts from when that request was
 * sent, because its reply can wait in the network or in the socket of a paused leader.
 */
final class LeaderLease {
  private final Map<RaftPeerId, Timestamp> sendTimesByFollower = new ConcurrentHashMap<>();

  void recordAcceptedRequest(RaftPeerId follower, Timestamp sendTime) {
    sendTimesByFollower.merge(follower, sendTime, Timestamp::latest);
  }

  boolean isValid(int managerCount) {
    long followerCount =
        sendTimesByFollower.values().stream()
            .filter(sendTime -> sendTime.elapsedTimeMs() < RatisSettings.MIN_ELECTION_TIMEOUT_MS)
            .count();
    return 1 + followerCount > managerCount / 2;
  }
}
