package io.bumpless.manager.dispute;

import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerAssignment.Halt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a dispute at one component, as the log records it. {@link DisputeResolver} makes the
 * transitions:
 *
 * <pre>
 * Comparing -> Draining -> Stopping -> Halting -> Recomputing -> Selected -> a cut
 *                                                      \-> the recomputed states continue
 * </pre>
 *
 * <p>Two invariants hold, which specs/trust.pml checks. A quorum for a frame confirms the whole
 * history before it. And a resolution alters no computed tick: it selects existing states, and
 * fails only later steps.
 */
public sealed interface Dispute {
  /** Returns the disputed tick. */
  long tick();

  /** Returns what the replicas of {@code streamId} must do, or null if they keep running. */
  @Nullable Halt createHalt(int streamId);

  /**
   * The region's workers report their history hashes at the tick, which tell the components that
   * differ.
   */
  record Comparing(long tick) implements Dispute {
    @Override
    public @Nullable Halt createHalt(int streamId) {
      return null;
    }
  }

  /**
   * The replicas stop repeating the step that exhausts them, so that none passes it while it is
   * being failed.
   */
  record Crashed(long tick) implements Dispute {
    @Override
    public Halt createHalt(int streamId) {
      return Halt.stopAfter(tick - 1);
    }
  }

  /** A state that the differing components share with all their consumers. */
  sealed interface Stopped extends Dispute {}

  /**
   * The replicas stop where they are, and the gateways take the commands on which a quorum agrees.
   *
   * @param firstTick the gateways have delivered every command up to this tick
   * @param timeoutTick once this tick is sealed, the dispute continues without those commands
   */
  record Draining(long tick, long firstTick, long timeoutTick) implements Stopped {
    @Override
    public Halt createHalt(int streamId) {
      return new Halt(0, firstTick, 0, null);
    }
  }

  /** A state in which no gateway gets the outputs. */
  sealed interface Fenced extends Stopped {
    /** Returns the tick after which the candidate states are taken, or 0 until that is known. */
    long candidateTick();

    /**
     * Returns the route between workers. Unless it is overridden, every copy needs a quorum, so a
     * wrong one corrupts no consumer.
     */
    default StreamRoute adaptRoute(StreamRoute route) {
      return new StreamRoute(
              route.publishers(),
              route.replicaIndexes(),
              route.quorum(),
              false,
              route.generation(),
              route.streamIds())
          .withLocalCopyVoted(route.quorum() > 1);
    }
  }

  /**
   * The replicas stay where they are, and report their positions.
   *
   * @param isReproducible false if a failure from before delivered ticks makes any recomputation
   *     differ from them
   */
  record Stopping(long tick, boolean isReproducible) implements Fenced {
    @Override
    public long candidateTick() {
      return 0;
    }

    @Override
    public Halt createHalt(int streamId) {
      return Halt.stopAfter(0);
    }
  }

  /**
   * The replicas step to {@code candidateTick}, which none had passed, and write their candidates.
   *
   * @param firstTick the gateways have delivered every command up to this tick
   */
  record Halting(long tick, boolean isReproducible, long firstTick, long candidateTick)
      implements Fenced {
    @Override
    public Halt createHalt(int streamId) {
      return new Halt(candidateTick, firstTick, candidateTick, null);
    }

    /**
     * The first copy counts, because a consumer that waited for a quorum would have no candidate.
     */
    @Override
    public StreamRoute adaptRoute(StreamRoute route) {
      return new StreamRoute(
          route.publishers(),
          route.replicaIndexes(),
          1,
          false,
          route.generation(),
          route.streamIds());
    }
  }

  /**
   * The replicas recompute from the cut. They halt one tick after the candidates, so that both
   * snapshots exist.
   *
   * @param undecidedNames the components that lack a vote after the last attempt, and wait for it
   *     or for a change
   */
  record Recomputing(
      long tick,
      long firstTick,
      long candidateTick,
      int attemptCount,
      List<String> undecidedNames,
      Candidates candidates)
      implements Fenced {
    public long getHaltTick() {
      return candidateTick + 1;
    }

    @Override
    public Halt createHalt(int streamId) {
      return new Halt(getHaltTick(), firstTick, candidateTick, null);
    }
  }

  /**
   * The holders copy the selected candidate. It becomes the cut once it is on two disks.
   *
   * @param digest null if the component does not exist at {@code candidateTick}
   * @param failedEpoch the revision whose steps after {@code candidateTick} then fail, or 0
   */
  record Selected(
      long tick,
      long candidateTick,
      Candidates candidates,
      @Nullable Integer digest,
      long failedEpoch)
      implements Fenced {
    @Override
    public Halt createHalt(int streamId) {
      return new Halt(
          0,
          0,
          candidateTick,
          digest == null
              ? null
              : new TransferMessage.Selector(streamId, candidateTick, candidateTick, digest));
    }
  }
}
