package io.bumpless.worker.snapshot;

import io.bumpless.engine.State;
import io.bumpless.engine.WriteLog;
import io.bumpless.engine.state.SnapshotPolicy;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes the snapshots of one state in order, each as a delta on the previous one if it can. The
 * state's write log always starts at the newest snapshot that this chain has taken or adopted.
 */
final class SnapshotChain {
  /** What the chains of a worker share. */
  record Context(
      Environment environment,
      CheckpointStore store,
      PendingSnapshots pending,
      FileJob.Starter starter,
      Compactor compactor) {}

  /**
   * A snapshot that waits for its predecessor.
   *
   * @param log the writes since that one, or null if they are unknown
   * @param isArchived whether the archive needs a whole snapshot of it
   */
  private record Entry(LiveSnapshot snapshot, @Nullable WriteLog log, boolean isArchived) {}

  /** The newest stored snapshot, and the checksums of its blocks, which are empty if unknown. */
  private record Head(SnapshotNode node, int[] checksums) {}

  private final Context context;
  private final int streamId;
  private final State state;

  /** The first one is being written. */
  private final Queue<Entry> entries = new ArrayDeque<>();

  private @Nullable Head head;
  private boolean isEnded;

  SnapshotChain(Context context, int streamId, State state) {
    this.context = context;
    this.streamId = streamId;
    this.state = state;
  }

  State getState() {
    return state;
  }

  /** Starts from {@code node}, from which the state has just been loaded. */
  void adoptSnapshot(SnapshotNode node) {
    setHead(new Head(node, new int[0]));
    state.startWriteLog(IncrementalPolicy.getMaxLogBytes(state.getSizeBytes()));
  }

  /** Takes a snapshot of the state, which is that after {@code tick}. */
  void addSnapshot(long tick, boolean isArchived) {
    LiveSnapshot snapshot =
        new LiveSnapshot(streamId, tick, state.openSnapshot(SnapshotPolicy.OVERWRITE_LOG));
    WriteLog log = state.endWriteLog();
    state.startWriteLog(IncrementalPolicy.getMaxLogBytes(state.getSizeBytes()));
    context.pending().addSnapshot(snapshot);
    entries.add(new Entry(snapshot, log, isArchived));
    if (entries.size() == 1) {
      writeNextEntry();
    }
  }

  /** Lets the store delete the newest snapshot, once the queued ones are written. */
  void end() {
    isEnded = true;
    state.discardWriteLog();
    if (entries.isEmpty()) {
      setHead(null);
    }
  }

  private void writeNextEntry() {
    Entry entry = entries.peek();
    if (entry == null) {
      if (isEnded) {
        setHead(null);
      }
    } else if (entry.log() != null && head != null && isIntact(head.node())) {
      writeDelta(entry, entry.log(), head);
    } else {
      writeWholeSnapshot(entry);
    }
  }

  private void writeDelta(Entry entry, WriteLog log, Head parent) {
    DeltaContent content =
        new DeltaContent(entry.snapshot(), log, parent.node().layer.extent(), parent.checksums());
    context
        .starter()
        .startJob(
            content,
            () -> context.pending().containsSnapshot(entry.snapshot()),
            index -> {
              SnapshotNode node =
                  storeSnapshot(entry, index, parent.node(), content.getChecksums());
              if (node == null) {
                closeOnDiskExecutor(entry.snapshot()::close);
              } else {
                context.environment().pathCounter().countPath(SnapshotPath.DELTA_WRITTEN);
                context.compactor().offerSnapshot(node, entry.snapshot(), entry.isArchived());
              }
              writeNextEntry();
            });
  }

  private void writeWholeSnapshot(Entry entry) {
    if (entry.log() != null) {
      closeOnDiskExecutor(entry.log()::close);
    } else if (head != null) {
      context.environment().pathCounter().countPath(SnapshotPath.WRITE_LOG_OVERFLOWED);
    }
    setHead(null);
    context
        .starter()
        .startJob(
            new WholeContent(List.of(entry.snapshot())),
            () -> context.pending().containsSnapshot(entry.snapshot()),
            index -> {
              int[] checksums =
                  index == null ? new int[0] : index.extents().getFirst().blockChecksums();
              var _ = storeSnapshot(entry, index, null, checksums);
              writeNextEntry();
            });
  }

  /** Makes the written snapshot the head. Returns null if it was discarded, or is unreadable. */
  private @Nullable SnapshotNode storeSnapshot(
      Entry entry,
      CheckpointFile.@Nullable Index index,
      @Nullable SnapshotNode parent,
      int[] checksums) {
    entries.remove();
    boolean isValid =
        context.pending().removeSnapshot(entry.snapshot()) && (parent == null || isIntact(parent));
    SnapshotNode node = index == null ? null : context.store().addSnapshot(index, parent, isValid);
    setHead(node == null ? null : new Head(node, checksums));
    return node;
  }

  private void setHead(@Nullable Head newHead) {
    if (newHead != null) {
      context.store().retainSnapshot(newHead.node());
    }
    if (head != null) {
      context.store().releaseSnapshotNode(head.node());
    }
    head = newHead;
  }

  private void closeOnDiskExecutor(Scheduler.Task close) {
    context.environment().scheduler().execute(Scheduler.Executor.DISK, close, () -> {});
  }

  private static boolean isIntact(SnapshotNode node) {
    return node.findInChain(ancestor -> ancestor.isCorrupt) == null;
  }
}
