package io.bumpless.node.raft;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Withholds a pre-vote from a candidate whose term is later than this manager's. A term then starts
 * only after a majority has stored the one before it, which {@link RaftVoterRecovery} relies on. A
 * manager in an earlier term catches up from the replies to its own pre-vote requests.
 */
final class PreVoteInterceptor implements ServerInterceptor {

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    AtomicLong candidateTerm = new AtomicLong();
    ServerCall<Q, R> filteredCall =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(R reply) {
            super.sendMessage(filterReply(reply, candidateTerm.get()));
          }
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(filteredCall, headers)) {
      @Override
      public void onMessage(Q message) {
        if (message instanceof RequestVoteRequestProto request && request.getPreVote()) {
          candidateTerm.set(request.getCandidateTerm());
        }
        super.onMessage(message);
      }
    };
  }

  @SuppressWarnings("unchecked") // The result has the class of the argument.
  private static <R> R filterReply(R reply, long candidateTerm) {
    if (reply instanceof RequestVoteReplyProto vote && vote.getTerm() < candidateTerm) {
      return (R)
          vote.toBuilder()
              .setServerReply(vote.getServerReply().toBuilder().setSuccess(false))
              .build();
    }
    return reply;
  }
}
