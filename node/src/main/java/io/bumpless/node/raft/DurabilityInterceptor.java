package io.bumpless.node.raft;

import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.FileUtils;

/**
 * Ensures that a manager acknowledges only what is on its disk. Appends, snapshot chunks and vote
 * requests reach Ratis one at a time, and each is durable before it is answered and before the next
 * one starts. Heartbeats do not wait. A disk error in any request stops the node.
 *
 * <p>Ratis alone acknowledges unsynced entries that are sent again or follow a truncation.
 */
final class DurabilityInterceptor implements ServerInterceptor {
  private static final long POLL_INTERVAL_NS = 250_000;
  private static final String STORE_FAILURE = "cannot store a peer's Raft request";

  private final StateMachineAdapter adapter;
  private final Lock requestLock = new ReentrantLock(true);

  DurabilityInterceptor(StateMachineAdapter adapter) {
    this.adapter = adapter;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    BufferingCall<Q, R> bufferingCall = new BufferingCall<>(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(bufferingCall, headers)) {
      private boolean isVoteRequest;

      @Override
      public void onMessage(Q request) {
        isVoteRequest = request instanceof RequestVoteRequestProto vote && !vote.getPreVote();
        if (request instanceof InstallSnapshotRequestProto
            || (request instanceof AppendEntriesRequestProto append
                && append.getEntriesCount() > 0)) {
          runExclusively(() -> bufferingCall.processWrite(request, () -> super.onMessage(request)));
        } else {
          super.onMessage(request);
        }
      }

      /** gRPC runs the handler of a unary call here. */
      @Override
      public void onHalfClose() {
        if (isVoteRequest) {
          runExclusively(super::onHalfClose);
        } else {
          super.onHalfClose();
        }
      }
    };
  }

  /** Runs {@code request} once every earlier one is durable, and before any later one starts. */
  void runExclusively(Runnable request) {
    requestLock.lock();
    try {
      request.run();
    } finally {
      requestLock.unlock();
    }
  }

  private void prepareChunk(InstallSnapshotRequestProto.SnapshotChunkProto chunk) {
    RaftServer.Division division = adapter.getDivision();
    TermIndex lastIncluded = TermIndex.valueOf(chunk.getTermIndex());
    if (division.getRaftLog().contains(lastIncluded)) {
      // Ratis then skips the snapshot. Installing it would reset the flush index to its end for
      // good.
      division
          .getRaftLog()
          .updateCommitIndex(lastIncluded.getIndex(), lastIncluded.getTerm(), false);
    }
    if (chunk.getRequestIndex() == 0) {
      try {
        for (Path abandoned :
            RaftDirectory.listFiles(
                division.getRaftStorage().getStorageDir().getTmpDir().toPath(), "*")) {
          FileUtils.deleteFully(abandoned);
        }
      } catch (IOException e) {
        adapter.stopNode(STORE_FAILURE, e);
      }
    }
  }

  private void awaitDurability(Object reply) {
    RaftServer.Division division = adapter.getDivision();
    RaftStorageDirectory directory = division.getRaftStorage().getStorageDir();
    try {
      if (reply instanceof AppendEntriesReplyProto append
          && append.getResult() == AppendResult.SUCCESS) {
        waitUntil(() -> division.getRaftLog().getFlushIndex() >= append.getMatchIndex());
      } else if (reply instanceof InstallSnapshotReplyProto) {
        DurableFiles.syncPath(directory.getRoot().toPath());
      } else if (reply instanceof RequestVoteReplyProto) {
        DurableFiles.syncPath(directory.getCurrentDir().toPath());
      }
    } catch (IOException e) {
      adapter.stopNode("cannot sync the Raft directory", e);
      throw Status.INTERNAL.withCause(e).asRuntimeException();
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (!adapter.getDivision().getInfo().isAlive()) {
        throw Status.UNAVAILABLE.withDescription("the manager has stopped").asRuntimeException();
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
  }

  /** Buffers Ratis's reply to a write, which the thread that holds the lock then sends. */
  private final class BufferingCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final Queue<R> replies = new ConcurrentLinkedQueue<>();
    private volatile boolean isClosed;

    BufferingCall(ServerCall<Q, R> call) {
      super(call);
    }

    void processWrite(Q request, Runnable handler) {
      if (isClosed || isCancelled()) {
        return;
      }
      if (request instanceof InstallSnapshotRequestProto install) {
        prepareChunk(install.getSnapshotChunk());
      }
      handler.run();
      waitUntil(() -> isClosed || !replies.isEmpty());
      R reply = replies.poll();
      if (reply != null) {
        sendWhenDurable(reply);
      }
    }

    @Override
    public void sendMessage(R reply) {
      if (reply instanceof InstallSnapshotReplyProto
          || (reply instanceof AppendEntriesReplyProto append && !append.getIsHearbeat())) {
        replies.add(reply);
      } else {
        sendWhenDurable(reply);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      isClosed = true;
      if (DiskErrors.isDiskError(status.getCause())) {
        adapter.stopNode(STORE_FAILURE, status.asException());
      }
      super.close(status, trailers);
    }

    private void sendWhenDurable(R reply) {
      awaitDurability(reply);
      synchronized (this) {
        if (!isClosed) {
          super.sendMessage(reply);
        }
      }
    }
  }
}
