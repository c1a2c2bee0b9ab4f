package io.bumpless.worker.replica;

import io.bumpless.worker.snapshot.ReadableSnapshot;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ticks after which peers wait for a snapshot of one replica. */
public final class SnapshotRequests {
  private record Request(long tick, Consumer<@Nullable ReadableSnapshot> onSnapshot) {}

  /** A peer repeats its attempts while this replica is stalled. */
  private static final int MAX_REQUEST_COUNT = 16;

  private final Replica replica;
  private List<Request> requests = List.of();
  private long firstTick = Long.MAX_VALUE;

  SnapshotRequests(Replica replica) {
    this.replica = replica;
  }

  /** Returns the lowest requested tick, or {@link Long#MAX_VALUE}. */
  public long getFirstTick() {
    return firstTick;
  }

  /**
   * Passes the snapshot after {@code tick} to {@code onSnapshot}, or null if the replica will not
   * have that state.
   */
  public void addRequest(long tick, Consumer<@Nullable ReadableSnapshot> onSnapshot) {
    if (replica.getState() == null) {
      onSnapshot.accept(null);
    } else if (!replica.isStepping() && tick < replica.getNextTick()) {
      onSnapshot.accept(replica.hasStateAfter(tick) ? replica.openSnapshot() : null);
    } else if (requests.size() == MAX_REQUEST_COUNT) {
      onSnapshot.accept(null);
    } else {
      requests =
          Stream.concat(requests.stream(), Stream.of(new Request(tick, onSnapshot))).toList();
      firstTick = Math.min(firstTick, tick);
      replica.observeTicksIfNeeded();
    }
  }

  void serveDueRequests(long steppedTick) {
    if (steppedTick >= firstTick) {
      takeRequests().forEach(request -> addRequest(request.tick(), request.onSnapshot()));
    }
  }

  void refuseAll() {
    takeRequests().forEach(request -> request.onSnapshot().accept(null));
  }

  private List<Request> takeRequests() {
    List<Request> taken = requests;
    requests = List.of();
    firstTick = Long.MAX_VALUE;
    return taken;
  }
}
