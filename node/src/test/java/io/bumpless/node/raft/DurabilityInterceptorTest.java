package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.node.TestClusters;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceStub;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.TlsChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends a leader's requests to a real follower, whose log writer waits for {@code diskReady}. */
@Timeout(120)
class DurabilityInterceptorTest {
  private static final String LOG_WRITER_START = "SegmentedRaftLogWorker.runWorker";

  private final CompletableFuture<Boolean> diskReady = new CompletableFuture<>();
  private final List<Runnable> eventLoopTasks = new CopyOnWriteArrayList<>();
  @TempDir private Path root;
  private Path groupDirectory;
  private PeerResolverProvider resolver;
  private RunningServer server;
  private ManagedChannel channel;
  private RaftServerProtocolServiceStub stub;

  private static final class ReplyFuture<T> extends CompletableFuture<T>
      implements StreamObserver<T> {
    @Override
    public void onNext(T reply) {
      complete(reply);
    }

    @Override
    public void onError(Throwable cause) {
      completeExceptionally(cause);
    }

    @Override
    public void onCompleted() {}
  }

  @BeforeEach
  void startFollower() throws IOException {
    CodeInjectionForTesting.put(LOG_WRITER_START, (_, _, _) -> diskReady.join());
    ClusterDirectory directory = TestClusters.createCluster(root, 3);
    Cluster cluster = directory.readCluster();
    groupDirectory = root.resolve("raft").resolve(RatisSettings.GROUP_ID.getUuid().toString());
    resolver = new PeerResolverProvider(cluster::getMember);
    var adapter = new StateMachineAdapter(null, eventLoopTasks::add, () -> {});
    var durability = new DurabilityInterceptor(adapter);
    server =
        new RunningServer(
            RatisSettings.createBuilder(
                cluster,
                resolver,
                directory.readCredential("manager-0"),
                root.resolve("raft"),
                durability),
            adapter,
            durability);
    Credential leader = directory.readCredential("manager-1");
    ChannelCredentials tls =
        TlsChannelCredentials.newBuilder()
            .keyManager(leader.getKeyManager())
            .trustManager(leader.createTrustManager(_ -> true))
            .build();
    Member follower = cluster.getMember("manager-0");
    channel =
        NettyChannelBuilder.forAddress(follower.host(), follower.raftPort(), tls)
            .proxyDetector(_ -> null)
            .build();
    stub = RaftServerProtocolServiceGrpc.newStub(channel);
  }

  @AfterEach
  void stopFollower() throws IOException {
    diskReady.complete(true);
    CodeInjectionForTesting.remove(LOG_WRITER_START);
    channel.shutdownNow();
    server.close();
    resolver.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void acknowledgesResentEntriesOnlyOnceTheyAreStored(int resentCount) throws Exception {
    startBlockedAppend();

    var reply = sendEntries(resentCount);

    assertNoReply(reply);
    diskReady.complete(true);
    assertThat(reply.get().getMatchIndex()).isEqualTo(resentCount - 1);
    assertThat(server.getPosition(0).lastIndex()).isEqualTo(resentCount - 1);
  }

  @Test
  void entersALaterTermOnlyAfterEarlierAppendsAreAnswered() throws Exception {
    startBlockedAppend();
    var reply = new ReplyFuture<RequestVoteReplyProto>();

    stub.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader("manager-2"))
            .setCandidateTerm(2)
            .setCandidateLastEntry(TermIndex.INITIAL_VALUE.toProto())
            .build(),
        reply);

    assertNoReply(reply);
    diskReady.complete(true);
    assertThat(reply.get().getServerReply().getSuccess()).isFalse();
  }

  @Test
  void syncsTheNamesOfSegmentsAndInstalledSnapshotsBeforeReplying() throws Exception {
    diskReady.complete(true);
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      assertThat(sendEntries(1).get().getMatchIndex()).isZero();
      assertThat(sendSnapshot(0).get().getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
      recording.stop();
      recording.dump(root.resolve("syncs.jfr"));
    }

    assertThat(
            RecordingFile.readAllEvents(root.resolve("syncs.jfr")).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path")))
        .containsSubsequence(
            groupDirectory + "/current",
            groupDirectory + "/tmp/snapshot-request/snapshot.1_9",
            groupDirectory + "/tmp/snapshot-request",
            groupDirectory.toString())
        .containsSubsequence(
            groupDirectory + "/tmp/snapshot-request/snapshot.1_9.md5",
            groupDirectory + "/tmp/snapshot-request",
            groupDirectory.toString());
  }

  @Test
  void stopsTheNodeForADiskErrorButNotForAChunkOutOfOrder() throws Exception {
    diskReady.complete(true);
    assertThatThrownBy(sendSnapshot(5)::get).hasMessageContaining("chunk index 5");
    eventLoopTasks.forEach(Runnable::run);

    Files.createFile(groupDirectory.resolve("tmp"));
    assertThatThrownBy(sendSnapshot(0)::get).hasMessageContaining("tmp");

    assertThatThrownBy(() -> eventLoopTasks.forEach(Runnable::run))
        .hasMessageContaining("cannot store a peer's Raft request");
  }

  @Test
  void skipsASnapshotThatItsLogContainsAndDeletesAbandonedOnes() throws Exception {
    diskReady.complete(true);
    Path abandoned = Files.createDirectories(groupDirectory.resolve("tmp/snapshot-abandoned"));
    assertThat(sendEntries(12).get().getMatchIndex()).isEqualTo(11);

    assertThat(sendSnapshot(0).get().getResult())
        .isEqualTo(InstallSnapshotResult.ALREADY_INSTALLED);
    assertThat(abandoned).doesNotExist();
  }

  private void startBlockedAppend() throws InterruptedException {
    var reply = sendEntries(1);
    while (server.getPosition(0).lastIndex() < 0) {
      assertThat(reply).isNotDone();
      Thread.sleep(10);
    }
  }

  private static void assertNoReply(CompletableFuture<?> reply) {
    assertThatThrownBy(() -> reply.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  /** Sends the first {@code entryCount} entries of term 1 on a new stream. */
  private CompletableFuture<AppendEntriesReplyProto> sendEntries(int entryCount) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader("manager-1"))
            .setLeaderTerm(1)
            .setLeaderCommit(-1);
    for (int index = 0; index < entryCount; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(1)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())));
    }
    var reply = new ReplyFuture<AppendEntriesReplyProto>();
    stub.appendEntries(reply).onNext(request.build());
    return reply;
  }

  private CompletableFuture<InstallSnapshotReplyProto> sendSnapshot(int chunkIndex) {
    byte[] state = {1, 2, 3};
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(createHeader("manager-1"))
            .setLeaderTerm(1);
    request
        .getSnapshotChunkBuilder()
        .setRequestId("request")
        .setRequestIndex(chunkIndex)
        .setTermIndex(TermIndex.valueOf(1, 9).toProto())
        .setDone(true)
        .addFileChunks(
            FileChunkProto.newBuilder()
                .setFilename("sm/snapshot.1_9")
                .setData(ByteString.copyFrom(state))
                .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(state)))
                .setDone(true));
    var reply = new ReplyFuture<InstallSnapshotReplyProto>();
    stub.installSnapshot(reply).onNext(request.build());
    return reply;
  }

  private static RaftRpcRequestProto createHeader(String sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(sender))
        .setReplyId(ByteString.copyFromUtf8("manager-0"))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP_ID))
        .build();
  }
}
