package io.bumpless.worker.transfer;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.worker.scheduling.Pacer;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both sides of a worker's transfers, with a byte array as the state of its replica. */
final class TransferNode implements Role, LiveStates {
  static final long GENERATION = 3;
  private static final long CHECK_INTERVAL_NS = 213_000_000;

  final Environment environment;
  final SnapshotClient client;
  final CheckpointStore store;
  byte[] state = new byte[0];
  long nextTick;
  int openedSnapshotCount;
  int closedSnapshotCount;

  private final SnapshotServer server;
  private final List<Runnable> waitingRequests = new ArrayList<>();

  TransferNode(Environment environment) {
    this.environment = environment;
    Pacer pacer = new Pacer(environment.clock(), environment.scheduler());
    store = new CheckpointStore(environment);
    client = new SnapshotClient(environment, pacer);
    server = new SnapshotServer(environment, this, store, pacer);
  }

  /** Advances by one tick, and answers every waiting request. */
  void finishTick() {
    nextTick++;
    waitingRequests.forEach(Runnable::run);
    waitingRequests.clear();
  }

  @Override
  public void start() {
    environment.scheduler().scheduleRepeating(CHECK_INTERVAL_NS, this::checkTimeouts);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    switch ((TransferMessage) message) {
      case TransferMessage.Request request -> server.handleRequest(sender, request);
      case TransferMessage.Reply reply -> client.handleReply(sender, reply);
      default -> throw new IllegalArgumentException("unexpected " + message);
    }
  }

  @Override
  public boolean finishTurn() {
    client.flush();
    return false;
  }

  @Override
  public long getNextTick(int streamId, long generation) {
    return generation == GENERATION ? nextTick : 0;
  }

  @Override
  public boolean isInSlowStep(int streamId) {
    return false;
  }

  @Override
  public void requestSnapshot(
      int streamId, long tick, Consumer<@Nullable ReadableSnapshot> onSnapshot) {
    Runnable answer =
        () -> {
          openedSnapshotCount++;
          onSnapshot.accept(new ArraySnapshot(streamId, tick));
        };
    if (tick < nextTick) {
      answer.run();
    } else {
      waitingRequests.add(answer);
    }
  }

  private void checkTimeouts() {
    server.checkTimeouts(environment.clock().getMonotonicNs());
    client.checkTimeouts(environment.clock().getMonotonicNs());
  }

  private final class ArraySnapshot implements ReadableSnapshot {
    private final int streamId;
    private final long tick;
    private long releasedOffset;

    ArraySnapshot(int streamId, long tick) {
      this.streamId = streamId;
      this.tick = tick;
    }

    @Override
    public int getStreamId() {
      return streamId;
    }

    @Override
    public long getTick() {
      return tick;
    }

    @Override
    public long getSizeBytes() {
      return state.length;
    }

    @Override
    public boolean read(long offset, byte[] target, int targetOffset, int length) {
      if (offset < releasedOffset) {
        throw new AssertionError("offset=" + offset + " is below releasedOffset=" + releasedOffset);
      }
      System.arraycopy(state, (int) offset, target, targetOffset, length);
      return true;
    }

    @Override
    public void release(long offset) {
      releasedOffset = Math.max(releasedOffset, offset);
    }

    @Override
    public void close() {
      releasedOffset = Long.MAX_VALUE;
      closedSnapshotCount++;
    }
  }
}
