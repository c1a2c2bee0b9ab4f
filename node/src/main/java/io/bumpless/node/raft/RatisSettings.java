package io.bumpless.node.raft;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ListenAddress;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The configuration of a manager's Ratis server. */
final class RatisSettings {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  /** An entry can hold the largest request of the HTTP API. */
  static final SizeInBytes MAX_ENTRY_SIZE =
      SizeInBytes.valueOf(ApiLimits.MAX_BODY_BYTES + (1L << 20));

  static final int ENTRY_FRAMING_BYTES = 64;
  static final SizeInBytes PREALLOCATED_SIZE = SizeInBytes.valueOf(256L << 10);

  /** Above Ratis's default, so that a busy machine does not start elections. */
  static final long MIN_ELECTION_TIMEOUT_MS = 1000;

  private static final long MIN_FIRST_ELECTION_TIMEOUT_MS = 300;
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 256;

  private RatisSettings() {}

  /** Returns a builder that lacks only the state machine. */
  static RaftServer.Builder createBuilder(
      Cluster cluster,
      PeerResolverProvider peerResolver,
      Credential credential,
      Path directory,
      DurabilityInterceptor durability)
      throws IOException {
    Member self = cluster.getMember(credential.identity().name());
    KeepaliveExtension.enableExtension();
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new LeaseRpcType());
    // Ratis splits its storage directories at commas, and has no escape for one.
    if (directory.toAbsolutePath().toString().contains(",")) {
      throw new IOException(
          "a manager's directory=" + directory.toAbsolutePath() + " must not contain a comma");
    }
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    GrpcConfigKeys.Server.setHost(
        properties, ListenAddress.resolveHost(self.host()).getHostAddress());
    GrpcConfigKeys.Server.setPort(properties, self.raftPort());
    // Heartbeats that queue behind a large entry would start an election.
    GrpcConfigKeys.Server.setHeartbeatChannel(properties, true);
    GrpcConfigKeys.setMessageSizeMax(properties, SizeInBytes.valueOf(2 * MAX_ENTRY_SIZE.getSize()));
    RaftServerConfigKeys.LeaderElection.setPreVote(properties, true);
    configureTimeouts(properties);
    configureLog(properties);
    List<String> managerNames = cluster.getTopology().getNames(NodeRole.MANAGER);
    if (managerNames.size() == 1) {
      // A power loss can then tear only the last entry, which TornEntryDetector relies on.
      Log.setForceSyncNum(properties, 1);
    }

    // Ratis does no authorization, so only a listed manager's certificate completes the handshake.
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        new GrpcTlsConfig(
            credential.getKeyManager(),
            credential.createTrustManager(
                peer -> peer.kind() == Identity.Kind.MANAGER && managerNames.contains(peer.name())),
            true));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, _) ->
            builder
                .intercept(durability)
                .intercept(new CertificateInterceptor(credential))
                .intercept(new PreVoteInterceptor()));
    List<RaftPeer> peers = managerNames.stream().map(peerResolver::createPeer).toList();
    return RaftServer.newBuilder()
        .setServerId(RaftPeerId.valueOf(self.name()))
        .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
        .setOption(RaftStorage.StartupOption.RECOVER)
        .setProperties(properties)
        .setParameters(parameters);
  }

  private static void configureTimeouts(RaftProperties properties) {
    Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MS));
    Rpc.setTimeoutMax(properties, toDuration(2 * MIN_ELECTION_TIMEOUT_MS));
    Rpc.setFirstElectionTimeoutMin(properties, toDuration(MIN_FIRST_ELECTION_TIMEOUT_MS));
    Rpc.setFirstElectionTimeoutMax(properties, toDuration(2 * MIN_ELECTION_TIMEOUT_MS));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(2 * MIN_ELECTION_TIMEOUT_MS));
    // By default, a process pause of a minute closes the server for good.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // Pairs of interval and count. The default backs off to 5 s, which delays a restarted follower.
    Log.Appender.setRetryPolicy(properties, "10ms,3, 500ms," + Integer.MAX_VALUE);
  }

  private static void configureLog(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
    Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_ENTRY_SIZE.getSize() + ENTRY_FRAMING_BYTES));
    // If enabled, an append with the first index of a queued one is acknowledged without a write.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.setPreallocatedSize(properties, PREALLOCATED_SIZE);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(8L << 20));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setLogMetadataEnabled(properties, false);
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, SNAPSHOT_INTERVAL_ENTRIES);
    // Each chunk has a timeout, and is the follower's only heartbeat during an installation.
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(64L << 10));
    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
    Snapshot.setTriggerWhenStopEnabled(properties, false);
    Snapshot.setRetentionFileNum(properties, 2);
  }

  private static TimeDuration toDuration(long durationMs) {
    return TimeDuration.valueOf(durationMs, TimeUnit.MILLISECONDS);
  }
}
