package io.bumpless.worker.replica;

import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import java.util.ArrayList;
import java.util.List;

/**
 * Published outputs of consecutive ticks. They outlive the fragment that computed them, but not its
 * replicas' states.
 */
public final class OutputLog {
  /** No memory limit discards these newest frames. */
  private static final int MIN_FRAME_COUNT = 4;

  private final FrameLog frames = new FrameLog();
  private final Publication publication;
  private final OutputLogs logs;

  private final long retainedTickCount;
  private final boolean isKeptUntilCut;

  /** Its frames expire with the first of these, and it closes with the last. */
  private final List<Replica> replicas;

  /**
   * The first tick after the cut, as of the last {@link #trim}, if frames are kept until the cut.
   */
  private long keptTick;

  private boolean isFinished;
  private boolean isClosed;

  OutputLog(
      OutputLogs logs,
      StreamHub hub,
      List<Replica> replicas,
      long firstTick,
      long retainedTickCount,
      boolean isKeptUntilCut) {
    this.logs = logs;
    this.retainedTickCount = retainedTickCount;
    this.isKeptUntilCut = isKeptUntilCut;
    this.replicas = new ArrayList<>(replicas);
    updateKeptTick();
    frames.restartAt(firstTick);
    publication = hub.publish(replicas.stream().mapToInt(Replica::getStreamId).toArray(), frames);
    replicas.forEach(replica -> replica.getOutputs().addLog(this));
  }

  public void publishFrame(Frame frame) {
    discardFrames(frame.getTick());
    frames.appendFrame(frame);
    publication.sendFrames();
  }

  /** Returns true if another frame could displace one that a subscriber has not received yet. */
  public boolean isFull() {
    return isOverLimit()
        && publication.getOldestRequestedTick() < frames.getFirstTick() + MIN_FRAME_COUNT;
  }

  /** Declares that no further frame follows. */
  public void finish() {
    isFinished = true;
    publication.finish();
  }

  /** Ends the log, and lets its frames expire with those of {@code replica}. */
  void passTo(Replica replica) {
    finish();
    replicas.replaceAll(old -> old.getStreamId() == replica.getStreamId() ? replica : old);
    replica.getOutputs().addLog(this);
  }

  /** The outputs of the other replicas stay, because their consumers may still ask for them. */
  void removeReplica(Replica replica) {
    if (replicas.size() == 1) {
      close();
    } else {
      replicas.remove(replica);
    }
  }

  boolean contains(long tick) {
    return !isClosed && tick >= frames.getFirstTick() && tick < frames.getEndTick();
  }

  /** Returns true if every tick before {@code tick} is either in this log or older than it. */
  boolean reachesTick(long tick) {
    return !isClosed && frames.getEndTick() >= tick;
  }

  int getSizeBytes() {
    return frames.getSizeBytes();
  }

  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      publication.close();
    }
  }

  /** Frees what has expired while no frame was published. */
  void trim() {
    updateKeptTick();
    if (isFinished) {
      Replica firstReplica = replicas.getFirst();
      discardFrames(firstReplica.getNextTick());
      if (frames.getFrameCount() == 0
          && firstReplica.getNextTick() > frames.getEndTick()
          && firstReplica.getReplicaState() != ReplicaState.RETIRED) {
        close();
      }
    }
    frames.trimCapacity();
  }

  private void updateKeptTick() {
    keptTick = isKeptUntilCut ? replicas.getFirst().getPlan().cutTick() + 1 : Long.MAX_VALUE;
  }

  private void discardFrames(long currentTick) {
    frames.discardBefore(Math.min(currentTick - retainedTickCount, keptTick));
    while (isOverLimit()) {
      frames.discardOldestFrame();
    }
  }

  private boolean isOverLimit() {
    return frames.getSizeBytes() > logs.getMaxLogBytes()
        && frames.getFrameCount() > MIN_FRAME_COUNT;
  }
}
