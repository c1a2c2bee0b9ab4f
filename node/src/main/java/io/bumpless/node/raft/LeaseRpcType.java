package io.bumpless.node.raft;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's gRPC transport with a {@link WindowedLogAppender}, which also reports accepted requests
 * to the {@link LeaderLease}. Ratis instantiates it by its class name.
 */
public final class LeaseRpcType implements RpcType {
  @Override
  public String name() {
    return LeaseRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GrpcFactory(parameters) {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        LeaderLease lease = ((StateMachineAdapter) division.getStateMachine()).getLease();
        return WindowedLogAppender.createAppender(
            division, observeReplies(leader, follower, lease), follower);
      }
    };
  }

  private static LeaderState observeReplies(
      LeaderState leader, FollowerInfo follower, LeaderLease lease) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("onAppendEntriesReply")
              && arguments[1] instanceof AppendEntriesReplyProto reply
              && reply.getResult() != AppendResult.NOT_LEADER) {
            lease.recordAcceptedRequest(
                follower.getId(), follower.getLastRespondedAppendEntriesSendTime());
          }
          try {
            return method.invoke(leader, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (LeaderState)
        Proxy.newProxyInstance(
            LeaderState.class.getClassLoader(), new Class<?>[] {LeaderState.class}, handler);
  }
}
