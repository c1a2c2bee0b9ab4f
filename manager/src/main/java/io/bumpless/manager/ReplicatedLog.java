package io.bumpless.manager;

import io.bumpless.manager.state.LogLineage;
import io.bumpless.protocol.LogMarkers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The consensus log that managers share: Apache Ratis in a node process, and a model of it in the
 * simulator. Every call and callback is on the manager's event loop.
 */
public interface ReplicatedLog {

  /** The deterministic state that the log replicates. */
  interface StateMachine {

    /** Applies a committed entry. Indexes ascend, with gaps, and are the same on every manager. */
    void applyEntry(long index, byte[] entry);

    /** Captures the state after the last applied entry. The result is called off the event loop. */
    Supplier<byte[]> captureSnapshot();

    /** Replaces the state with the snapshot taken after the entry at {@code index}. */
    void restoreSnapshot(long index, byte[] snapshot);

    /**
     * Reports the current leader, or null if none is known. This node is reported only after it has
     * applied every entry of earlier terms. A deposed leader may learn of it late.
     */
    void changeLeader(@Nullable String leader, long term);

    /** Returns the {@link LogLineage#identity} of the applied entries. */
    default LogMarkers getMarkers() {
      return LogMarkers.EMPTY;
    }

    /** Reads a stored log, whose {@code entries} are by index. It is called off the event loop. */
    default LogLineage readLineage(byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {
      return LogLineage.EMPTY;
    }

    /**
     * Throws if this node must not start on a stored log. It is called off the event loop, before
     * any write.
     */
    default void checkStoredLog(byte @Nullable [] snapshot, SortedMap<Long, byte[]> entries) {}

    /** Runs {@code action} once other nodes have completed the check of {@link #checkStoredLog}. */
    default void runWhenLogIsWritable(Runnable action) {
      action.run();
    }
  }

  /** Starts replication. The node catches up with its peers before it votes. */
  void start(StateMachine stateMachine);

  /**
   * Proposes {@code entry} if this node leads. It may be lost, or be applied after later proposals,
   * so the state machine checks each entry's precondition as it applies it.
   */
  void propose(byte[] entry);

  /** Returns the managers for which this restarted one waits before it votes. */
  default List<String> listAwaitedPeers() {
    return List.of();
  }

  /**
   * Lets this restarted manager vote without those peers, because an operator has confirmed that
   * its disk lacks nothing that it had stored. Returns why that is refused, if it is.
   */
  default Optional<String> trustDisk() {
    return Optional.empty();
  }

  /** Returns true while a proposal is being replicated, which takes long on a slow link. */
  default boolean hasPendingProposals() {
    return false;
  }

  /**
   * Returns this leader and the followers that have answered it within the last second, and store
   * what it commits.
   */
  List<String> getActiveVoters();

  /** Returns by follower the managers that it has last reported as unreachable. */
  default Map<String, List<String>> getBrokenLinks() {
    return Map.of();
  }

  /** Returns true if a majority has answered this leader too recently to have elected another. */
  boolean hasLeaderLease();
}
