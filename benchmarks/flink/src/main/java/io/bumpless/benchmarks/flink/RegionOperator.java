package io.bumpless.benchmarks.flink;

import static java.util.Objects.requireNonNull;

import io.bumpless.benchmarks.comparison.RunningComponent;
import io.bumpless.benchmarks.comparison.StateStreams;
import io.bumpless.engine.State;
import io.bumpless.model.SubstationSpec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.flink.api.java.tuple.Tuple3;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyGroupStatePartitionStreamProvider;
import org.apache.flink.runtime.state.KeyedStateCheckpointOutputStream;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Runs all stages of the regions of its key groups, as a fully chained job would. Its state is raw
 * keyed state, which a savepoint streams without a serializer or a copy on the heap.
 */
@SuppressWarnings("NullAway.Init") // Flink calls initializeState first.
final class RegionOperator extends AbstractStreamOperator<Void>
    implements OneInputStreamOperator<Tuple3<Integer, Long, byte[][]>, Void> {
  private static final long serialVersionUID = 1;

  private final UUID contextId;
  private transient JobContext job;
  private transient Map<String, RunningComponent> components;
  private transient ByteBuffer buffer;

  RegionOperator(UUID contextId) {
    this.contextId = contextId;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws IOException {
    job = JobContext.getContext(contextId);
    components = new HashMap<>();
    buffer = ByteBuffer.allocate(StateStreams.BUFFER_BYTES);
    for (KeyGroupStatePartitionStreamProvider partition : context.getRawKeyedStateInputs()) {
      DataInputStream input = new DataInputStream(new BufferedInputStream(partition.getStream()));
      for (String name : getComponentNames(partition.getKeyGroupId())) {
        State state =
            StateStreams.readState(
                buffer,
                chunk -> input.readFully(chunk.array(), chunk.arrayOffset(), chunk.limit()));
        components.put(name, RunningComponent.createSuccessor(job.getInstance(name), state));
      }
    }
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    KeyedStateCheckpointOutputStream stream = context.getRawKeyedOperatorStateOutput();
    for (int keyGroup : stream.getKeyGroupList()) {
      stream.startNewKeyGroup(keyGroup);
      for (String name : getComponentNames(keyGroup)) {
        StateStreams.writeState(
            getComponent(name).state(),
            buffer,
            chunk -> stream.write(chunk.array(), chunk.arrayOffset(), chunk.limit()));
      }
    }
  }

  @Override
  public void processElement(StreamRecord<Tuple3<Integer, Long, byte[][]>> element) {
    Region region = job.regions().get(element.getValue().f0);
    long tick = element.getValue().f1;
    Map<String, byte[]> payloads = new HashMap<>();
    for (int index = 0; index < region.substations().size(); index++) {
      payloads.put(region.substations().get(index).name(), element.getValue().f2[index]);
    }
    Function<String, byte[]> getPayload = name -> requireNonNull(payloads.get(name), name);
    for (String name : region.components()) {
      payloads.put(name, getComponent(name).runStep(tick, getPayload));
    }
    for (SubstationSpec substation : region.substations()) {
      job.log().recordCommand(substation.name(), tick, getPayload.apply(substation.commandFrom()));
    }
    if (tick == job.firstTick().join()) {
      job.firstCommands().countDown();
    }
  }

  @Override
  public void close() throws Exception {
    super.close();
    components.values().forEach(component -> component.state().close());
  }

  @Override
  protected boolean isUsingCustomRawKeyedState() {
    return true;
  }

  private RunningComponent getComponent(String name) {
    return components.computeIfAbsent(
        name, _ -> RunningComponent.createInitial(job.getInstance(name)));
  }

  private List<String> getComponentNames(int keyGroup) {
    int keyGroupCount = getRuntimeContext().getTaskInfo().getMaxNumberOfParallelSubtasks();
    return IntStream.range(0, job.regions().size())
        .filter(index -> KeyGroupRangeAssignment.assignToKeyGroup(index, keyGroupCount) == keyGroup)
        .mapToObj(job.regions()::get)
        .flatMap(region -> region.components().stream())
        .toList();
  }
}
