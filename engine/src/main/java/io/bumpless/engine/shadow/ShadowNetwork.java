package io.bumpless.engine.shadow;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.memory.ReferenceCounted;
import io.bumpless.model.ShadowReport;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Steps the components that a change affects on copies of their states and on live inputs, and
 * compares their commands with the live ones. One thread at a time uses it; any may close it.
 */
public final class ShadowNetwork extends ReferenceCounted {
  private static final long SLICE_BYTES = 2 << 20;
  private static final long SLICE_NS = 2_000_000;

  /** The live values of one tick, by stream. A stream that does not exist yet has no entry. */
  public record LiveTick(long tick, Map<Integer, Value> values) {}

  private record Node(
      ShadowComponent component,
      List<Integer> inputStreamIds,
      Map<Integer, Integer> delayedProducers) {}

  private record Command(String substation, int liveStreamId, int shadowStreamId) {}

  private final Map<Integer, Node> nodes = new LinkedHashMap<>();
  private final Queue<ShadowComponent> unprepared = new ArrayDeque<>();
  private final Map<Integer, Value> previousOutputs = new HashMap<>();
  private final List<Command> commands = new ArrayList<>();
  private final CommandComparison comparison = new CommandComparison();
  private final Value absent = new Value();
  private final long firstTick;
  private long nextTick;

  public ShadowNetwork(long firstTick) {
    this.firstTick = firstTick;
    nextTick = firstTick;
  }

  /**
   * Takes over {@code component}, which steps after those added earlier.
   *
   * @param delayedProducers for each delayed input that a shadow component produces, the stream of
   *     that component
   */
  public void addComponent(
      int streamId,
      ShadowComponent component,
      List<Integer> inputStreamIds,
      Map<Integer, Integer> delayedProducers) {
    nodes.put(streamId, new Node(component, inputStreamIds, delayedProducers));
    unprepared.add(component);
    delayedProducers.values().forEach(producerId -> previousOutputs.put(producerId, absent));
  }

  public void addCommand(String substation, int liveStreamId, int shadowStreamId) {
    commands.add(new Command(substation, liveStreamId, shadowStreamId));
  }

  /**
   * Does a few milliseconds of work: prepares the states, or steps the first of {@code ticks}.
   *
   * @throws ComponentException if a state cannot be initialized or migrated
   */
  public void advance(List<LiveTick> ticks, LongSupplier threadCpuNs) {
    if (!tryAddReference()) {
      return;
    }
    try {
      while (!unprepared.isEmpty() && unprepared.element().prepareState(SLICE_BYTES)) {
        unprepared.remove();
      }
      long startNs = threadCpuNs.getAsLong();
      for (LiveTick live : ticks) {
        if (!unprepared.isEmpty() || threadCpuNs.getAsLong() - startNs > SLICE_NS) {
          break;
        }
        runTick(live, threadCpuNs);
      }
    } finally {
      dropReference();
    }
  }

  public ShadowReport createReport() {
    return comparison.createReport(
        firstTick,
        nextTick - firstTick,
        nodes.values().stream().flatMap(node -> node.component().createReport().stream()).toList());
  }

  @Override
  protected void deallocate() {
    nodes.values().forEach(node -> node.component().close());
  }

  private void runTick(LiveTick live, LongSupplier threadCpuNs) {
    for (Node node : nodes.values()) {
      Value[] inputs =
          node.inputStreamIds().stream()
              .map(streamId -> createView(readInput(node, streamId, live)))
              .toArray(Value[]::new);
      node.component().runStep(live.tick(), inputs, threadCpuNs);
    }
    for (Command command : commands) {
      Node producer = nodes.get(command.shadowStreamId());
      comparison.addCommand(
          command.substation(),
          live.tick(),
          producer == null ? "" : producer.component().getOutputType(),
          live.values().getOrDefault(command.liveStreamId(), absent),
          readValue(command.shadowStreamId(), live));
    }
    previousOutputs.replaceAll((streamId, _) -> readValue(streamId, live).createCopy());
    nextTick = live.tick() + 1;
  }

  /** A delayed input that was too late for the live consumer is absent for its shadow too. */
  private Value readInput(Node node, int streamId, LiveTick live) {
    Integer producerId = node.delayedProducers().get(streamId);
    Value sealed = live.values().get(streamId);
    ShadowComponent producer =
        producerId == null ? null : requireNonNull(nodes.get(producerId)).component();
    if (producer != null && producer.hasLongPeriod()) {
      byte[] due =
          producer.getDueOutputs().findOutput(live.tick(), firstTick, readValue(streamId, live));
      Value value = new Value();
      if (due != null) {
        value.wrap(ValueKind.PRESENT, due, 0, due.length);
      }
      return value;
    }
    return producerId == null
            || live.tick() == firstTick
            || (sealed != null && sealed.kind() != ValueKind.PRESENT)
        ? readValue(streamId, live)
        : requireNonNull(previousOutputs.get(producerId));
  }

  /** A step replaces its held inputs, which other components read too. */
  private static Value createView(Value value) {
    Value view = new Value();
    view.wrap(value.kind(), value.array(), value.offset(), value.length());
    return view;
  }

  private Value readValue(int streamId, LiveTick live) {
    Node producer = nodes.get(streamId);
    return producer != null
        ? producer.component().getOutput()
        : live.values().getOrDefault(streamId, absent);
  }
}
