package io.bumpless.worker.fragment;

import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBufferPool;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.worker.replica.OutputLog;
import io.bumpless.worker.replica.OutputLogs;
import io.bumpless.worker.replica.Replica;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a fragment's frames: all outputs for a moment, and those that others read for longer.
 */
final class FragmentOutputs {
  private final int[] exportedSlots;
  private final FrameBuilder builder = new FrameBuilder();
  private final OutputLog completeLog;
  private final @Nullable OutputLog exportLog;

  FragmentOutputs(OutputLogs logs, List<Replica> replicas, int[] exportedSlots, long firstTick) {
    this.exportedSlots = exportedSlots;
    boolean exportsAll = exportedSlots.length == replicas.size();
    completeLog = logs.openLog(replicas, firstTick, exportsAll);
    exportLog =
        exportsAll || exportedSlots.length == 0
            ? null
            : logs.openLog(
                Arrays.stream(exportedSlots).mapToObj(replicas::get).toList(), firstTick, true);
  }

  boolean hasExportedSlots(int[] slots) {
    return Arrays.equals(exportedSlots, slots);
  }

  /** Returns true if the state of one of the replicas was discarded or found wrong. */
  boolean isWithdrawn() {
    return completeLog.isClosed();
  }

  boolean isFull() {
    return completeLog.isFull();
  }

  void publishFrame(Frame frame, FrameBufferPool bufferPool) {
    completeLog.publishFrame(frame);
    if (exportLog != null) {
      bufferPool.lendBuffer(builder);
      builder.startFrame(
          frame.getTick(), frame.getEndTick(), frame.getEpoch(), exportedSlots.length);
      for (int slot : exportedSlots) {
        builder.copySlot(frame, slot);
      }
      exportLog.publishFrame(builder.getFrame());
      bufferPool.reclaimBuffer(builder);
    }
  }

  void finish() {
    completeLog.finish();
    if (exportLog != null) {
      exportLog.finish();
    }
  }
}
