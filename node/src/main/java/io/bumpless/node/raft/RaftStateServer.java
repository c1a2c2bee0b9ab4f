package io.bumpless.node.raft;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.ManagerPeerMessage.FetchRaftState;
import io.bumpless.protocol.ManagerPeerMessage.RaftStateChunk;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Transport;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves this manager's {@link RaftState}, in chunks, to recovering peers. */
final class RaftStateServer {
  static final Codec<RaftState> CODEC = Codec.of(RaftState.class);

  private static final int CHUNK_BYTES = 256 << 10;
  private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(30);

  private final Environment environment;
  private final Map<String, Capture> capturesByPeer = new TreeMap<>();

  private static final class Capture {
    final long requestId;
    long lastRequestNs;
    byte @Nullable [] encodedRaftState;

    Capture(long requestId) {
      this.requestId = requestId;
    }
  }

  RaftStateServer(Environment environment) {
    this.environment = environment;
  }

  void handleFetch(String peer, FetchRaftState request, RaftSource source) {
    Capture capture = capturesByPeer.get(peer);
    if (capture == null || capture.requestId != request.requestId()) {
      if (request.offset() != 0) {
        return;
      }
      capture = startCapture(peer, request.requestId(), source);
    }
    capture.lastRequestNs = environment.clock().getMonotonicNs();
    sendChunk(peer, capture, request.offset());
  }

  void releaseIdleCaptures() {
    long nowNs = environment.clock().getMonotonicNs();
    capturesByPeer.values().removeIf(capture -> nowNs - capture.lastRequestNs > RETENTION_NS);
  }

  private Capture startCapture(String peer, long requestId, RaftSource source) {
    Capture capture = new Capture(requestId);
    capturesByPeer.put(peer, capture);
    environment
        .scheduler()
        .submit(
            Scheduler.Executor.COMPUTE,
            () -> source.captureRaftState().map(CODEC::encode),
            encoded -> {
              capture.encodedRaftState = encoded.orElse(null);
              sendChunk(peer, capture, 0);
            });
    return capture;
  }

  private void sendChunk(String peer, Capture capture, int offset) {
    byte[] raftState = capture.encodedRaftState;
    if (raftState == null || offset < 0 || offset >= raftState.length) {
      return;
    }
    byte[] bytes =
        Arrays.copyOfRange(raftState, offset, Math.min(offset + CHUNK_BYTES, raftState.length));
    RaftStateChunk chunk = new RaftStateChunk(capture.requestId, raftState.length, offset, bytes);
    environment.transport().send(peer, Transport.TrafficClass.BULK, chunk);
  }
}
