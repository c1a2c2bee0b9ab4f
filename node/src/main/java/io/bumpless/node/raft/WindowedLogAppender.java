package io.bumpless.node.raft;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Sends entries to one follower without delaying its heartbeats. Ratis sends both from one thread,
 * which blocks while the stream of entries is full. So no entries follow large ones until the
 * follower has answered them. Confined to that thread.
 */
final class WindowedLogAppender extends GrpcLogAppender {
  /** Below the 32 KiB of queued data at which a gRPC stream is full. */
  private static final int WINDOW_BYTES = 24 << 10;

  /**
   * After this time Ratis sends entries again, although they may still be arriving. {@link
   * KeepaliveExtension} detects a dead connection instead.
   */
  private static final TimeDuration APPEND_TIMEOUT = TimeDuration.valueOf(10, TimeUnit.MINUTES);

  /** The bytes sent since the follower last had answered all entries. */
  private long sentBytes;

  private WindowedLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    super(division, leader, follower);
  }

  static WindowedLogAppender createAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    // Votes share this setting, and keep the default that the server has read at its start.
    RaftServerConfigKeys.Rpc.setRequestTimeout(
        division.getRaftServer().getProperties(), APPEND_TIMEOUT);
    return new WindowedLogAppender(division, leader, follower);
  }

  @Override
  public long getWaitTimeMs() {
    return isWindowFull() ? getHeartbeatWaitTimeMs() : super.getWaitTimeMs();
  }

  @Override
  public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
      long callId, boolean isHeartbeat) throws RaftLogIOException {
    if (isWindowFull()) {
      return getHeartbeatWaitTimeMs() > 0 ? null : super.newAppendEntriesRequest(callId, true);
    }
    AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, isHeartbeat);
    if (request != null && request.getEntriesCount() > 0) {
      sentBytes = (hasPendingDataRequests() ? sentBytes : 0) + request.getSerializedSize();
    }
    return request;
  }

  private boolean isWindowFull() {
    return sentBytes >= WINDOW_BYTES && hasPendingDataRequests();
  }
}
