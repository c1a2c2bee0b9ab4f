package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.stream.Frame;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one replica computes from the cut to the halt tick of a resolution. */
public final class RecomputedChecksums {
  private final Replica replica;
  private final Map<Long, Integer> historiesByEpoch = new TreeMap<>();
  private ReplicaReport.@Nullable Checksum result;

  RecomputedChecksums(Replica replica) {
    this.replica = replica;
  }

  /** Absent outputs stay out of the history, because workers split their ranges differently. */
  public void addOutput(Frame frame, int slot, long haltTick) {
    boolean isHalt = frame.getEndTick() > haltTick;
    if (!isHalt && frame.getKind(slot) != ValueKind.ABSENT) {
      historiesByEpoch.merge(
          requireNonNull(replica.getCurrentRevision()).getEpoch(),
          (int) frame.getHistoryHash(slot),
          (history, checksum) -> 31 * history + checksum);
    }
    if (isHalt || frame.getEndTick() >= replica.getRemovalTick()) {
      result =
          new ReplicaReport.Checksum(
              replica.getStreamId(),
              new TreeMap<>(historiesByEpoch),
              isHalt ? (int) frame.getHistoryHash(slot) : 0,
              ReplicaReport.Reproduction.NONE);
    }
  }

  /** Returns null until the replica has reached the halt tick or its removal. */
  public ReplicaReport.@Nullable Checksum getResult() {
    return result;
  }

  public void clear() {
    result = null;
  }

  /** The result stays, because a later step of its fragment may crash in every attempt. */
  void restartHistory() {
    historiesByEpoch.clear();
  }
}
