package io.bumpless.benchmarks.flink;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.source.legacy.SourceFunction;

/**
 * A replayable source of (region index, tick, payloads). It emits a whole tick under the checkpoint
 * lock, so a savepoint falls between two ticks and no cycle mixes versions.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState first.
final class TickSource
    implements SourceFunction<Tuple3<Integer, Long, byte[][]>>, CheckpointedFunction {
  private static final long serialVersionUID = 1;

  private final UUID contextId;
  private transient JobContext job;
  private transient CountDownLatch stopSignal;
  private transient ListState<Long> savedTick;
  private long nextTick;

  TickSource(UUID contextId) {
    this.contextId = contextId;
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    job = JobContext.getContext(contextId);
    stopSignal = new CountDownLatch(1);
    savedTick =
        context
            .getOperatorStateStore()
            .getListState(new ListStateDescriptor<>("next-tick", Types.LONG));
    nextTick = context.isRestored() ? savedTick.get().iterator().next() : job.load().firstTick();
    job.firstTick().complete(nextTick);
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    savedTick.update(List.of(nextTick));
  }

  @Override
  public void run(SourceContext<Tuple3<Integer, Long, byte[][]>> context)
      throws InterruptedException {
    job.load()
        .sendTicks(nextTick, stopSignal, (tick, payloads) -> emitTick(context, tick, payloads));
  }

  @Override
  public void cancel() {
    stopSignal.countDown();
  }

  private void emitTick(
      SourceContext<Tuple3<Integer, Long, byte[][]>> context,
      long tick,
      Map<String, byte[]> payloads) {
    synchronized (context.getCheckpointLock()) {
      for (int index = 0; index < job.regions().size(); index++) {
        byte[][] batch =
            job.regions().get(index).substations().stream()
                .map(substation -> payloads.get(substation.name()))
                .toArray(byte[][]::new);
        context.collect(Tuple3.of(index, tick, batch));
      }
      nextTick = tick + 1;
    }
  }
}
