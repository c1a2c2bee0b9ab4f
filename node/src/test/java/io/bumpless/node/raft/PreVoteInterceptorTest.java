package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreVoteInterceptorTest {
  private static final long VOTER_TERM = 5;

  @ParameterizedTest
  @CsvSource({"true, 5, true", "true, 6, false", "false, 6, true"})
  void withholdsOnlyPreVotesForLaterTerms(boolean isPreVote, long candidateTerm, boolean isGranted)
      throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new GrantingVoter())
            .intercept(new PreVoteInterceptor())
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst()).usePlaintext().build();
    try {
      RequestVoteReplyProto reply =
          RaftServerProtocolServiceGrpc.newBlockingStub(channel)
              .requestVote(
                  RequestVoteRequestProto.newBuilder()
                      .setPreVote(isPreVote)
                      .setCandidateTerm(candidateTerm)
                      .build());

      assertThat(reply.getServerReply().getSuccess()).isEqualTo(isGranted);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static final class GrantingVoter
      extends RaftServerProtocolServiceGrpc.RaftServerProtocolServiceImplBase {
    @Override
    public void requestVote(
        RequestVoteRequestProto request, StreamObserver<RequestVoteReplyProto> observer) {
      observer.onNext(
          RequestVoteReplyProto.newBuilder()
              .setTerm(VOTER_TERM)
              .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
              .build());
      observer.onCompleted();
    }
  }
}
