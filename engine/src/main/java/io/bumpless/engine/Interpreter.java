package io.bumpless.engine;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.ClassScope;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sequential reference for every output of a cluster: runs a whole network one tick at a time
 * on the calling thread, and switches networks between two ticks.
 */
public final class Interpreter implements AutoCloseable {
  private final Function<ComponentDefinition, ComponentCode> codeProvider;

  private final Map<String, Value> sensorInputs = new LinkedHashMap<>();
  private final Map<String, Value> commands = new HashMap<>();

  /** In topological order. */
  private Map<String, Node> nodes = new LinkedHashMap<>();

  private Set<String> heldNames = Set.of();

  /** The first of the consecutive ticks up to {@link #lastTick}. */
  private long firstTick;

  private long lastTick = Long.MIN_VALUE;

  /** One lifetime of a component name. */
  private static final class Node {
    final Value output = new Value();

    final DueOutputs dueOutputs = new DueOutputs();

    Instance instance;
    State state;
    Value[] inputs = new Value[0];
    HeldInputs heldInputs;

    Node(Instance instance) {
      this.instance = instance;
      heldInputs = new HeldInputs(instance.getDefinition(), Set.of());
      state = instance.createState().runToCompletion();
    }

    StepRate getRate() {
      return instance.getDefinition().rate();
    }

    /** The output of a fast component stays in {@link #output} until it is due. */
    byte @Nullable [] findDueOutput(long tick, long lastTick) {
      if (getRate().hasLongPeriod()) {
        return dueOutputs.findOutput(tick);
      }
      return tick == lastTick + 1 && output.kind() == ValueKind.PRESENT
          ? output.copyPayload()
          : null;
    }

    void runStep(long tick) {
      heldInputs.updateInputs(state, tick, inputs);
      instance.step(state, tick, inputs, output);
      dueOutputs.recordTick(tick, getRate(), output);
    }

    void swapInstance(Instance successor) {
      if (getRate().hasLongPeriod() != successor.getDefinition().rate().hasLongPeriod()) {
        output.setMarker(ValueKind.ABSENT);
        dueOutputs.clear();
      }
      instance = successor;
      if (!successor.needsMigration(state)) {
        return;
      }
      try (Migration migration = successor.startMigration(state)) {
        State converted = migration.runToCompletion();
        state.close();
        state = converted;
      } catch (ComponentException _) {
        // The component keeps its old state and fails its steps, as on a worker.
      }
    }
  }

  /** Takes a function that returns the code that provides the type of a definition. */
  public Interpreter(Function<ComponentDefinition, ComponentCode> codeProvider) {
    this.codeProvider = codeProvider;
  }

  /**
   * Makes the valid {@code network} the one that the next tick runs. State follows component names.
   *
   * @throws ComponentException if a definition cannot be loaded; only {@link #close} may follow
   */
  public void switchNetwork(Network network) {
    switchNetwork(network, network.findHeldNames());
  }

  /** Like the other overload, for a part of a network that has {@code newHeldNames}. */
  public void switchNetwork(Network network, Set<String> newHeldNames) {
    heldNames = newHeldNames;
    Set<String> names = new HashSet<>();
    for (ComponentSpec component : network.components()) {
      ComponentDefinition definition = component.definition();
      names.add(definition.name());
      Node node = nodes.get(definition.name());
      if (node == null) {
        nodes.put(definition.name(), new Node(loadInstance(definition, network.timing())));
      } else if (!node.instance.getDefinition().equals(definition)) {
        node.swapInstance(loadInstance(definition, network.timing()));
      }
    }
    for (String name : List.copyOf(nodes.keySet())) {
      if (!names.contains(name)) {
        requireNonNull(nodes.remove(name)).state.close();
      }
    }
    FreedMemory.release(Long.MAX_VALUE);
    sortNodes();
    connectNodes(network);
  }

  /**
   * Steps every component.
   *
   * @param payloads returns the accepted input of a substation, or null if it is absent
   * @param isLinkAbsent tells whether the delayed input (producer, consumer) was sealed absent
   */
  public void runTick(
      long tick,
      Function<String, byte @Nullable []> payloads,
      BiPredicate<String, String> isLinkAbsent) {
    runTick(tick, payloads, isLinkAbsent, _ -> null);
  }

  /**
   * Steps a part of a larger network, or one that starts in the middle of its history.
   *
   * @param recordedOutputs returns what gateways have sealed for a delayed input, or null; asked
   *     where this interpreter has not computed it
   */
  public void runTick(
      long tick,
      Function<String, byte @Nullable []> payloads,
      BiPredicate<String, String> isLinkAbsent,
      Function<String, byte @Nullable []> recordedOutputs) {
    for (Map.Entry<String, Value> input : sensorInputs.entrySet()) {
      setPayload(input.getValue(), payloads.apply(input.getKey()));
    }
    firstTick = tick == lastTick + 1 ? firstTick : tick;
    Map<String, byte[]> sealedPayloads = new HashMap<>();
    for (Node node : nodes.values()) {
      ComponentDefinition definition = node.instance.getDefinition();
      int inputIndex = definition.inputs().size();
      for (String producer : definition.delayedInputs()) {
        boolean isAbsent = isLinkAbsent.test(producer, definition.name());
        setPayload(
            node.inputs[inputIndex++],
            isAbsent
                ? null
                : sealedPayloads.computeIfAbsent(
                    producer, _ -> findSealedPayload(producer, tick, recordedOutputs)));
      }
    }
    nodes.values().forEach(node -> node.runStep(tick));
    lastTick = tick;
  }

  /**
   * Returns what gateways seal for {@code producer} into {@code tick}, the next to run, or null.
   */
  public byte @Nullable [] findDueOutput(String producer, long tick) {
    return getNode(producer).findDueOutput(tick, lastTick);
  }

  /** Returns the output of {@code component} at the last tick, valid until the next. */
  public Value getOutput(String component) {
    return getNode(component).output;
  }

  /** Returns the command of {@code substation} at the last tick, valid until the next. */
  public Value getCommand(String substation) {
    Value command = commands.get(substation);
    if (command == null) {
      throw new IllegalArgumentException("the network has no substation " + substation);
    }
    return command;
  }

  /**
   * Returns why {@code component} failed at the last tick; null if it did not, or only with an
   * input.
   */
  public @Nullable String getFailure(String component) {
    Node node = getNode(component);
    return node.output.kind() == ValueKind.FAILED && !node.instance.hasFailedInput()
        ? node.instance.getLastFailure()
        : null;
  }

  public Instance getInstance(String component) {
    return getNode(component).instance;
  }

  public State getState(String component) {
    return getNode(component).state;
  }

  /** Continues {@code component} from {@code state}, which the interpreter then owns. */
  public void replaceState(String component, State state) {
    Node node = getNode(component);
    node.state.close();
    node.state = state;
  }

  @Override
  public void close() {
    nodes.values().forEach(node -> node.state.close());
    FreedMemory.release(Long.MAX_VALUE);
  }

  private byte @Nullable [] findSealedPayload(
      String producer, long tick, Function<String, byte @Nullable []> recordedOutputs) {
    if (!nodes.containsKey(producer) || tick == firstTick) {
      return recordedOutputs.apply(producer);
    }
    Node node = getNode(producer);
    if (!node.getRate().hasLongPeriod()) {
      return node.findDueOutput(tick, lastTick);
    }
    Value recorded = new Value();
    setPayload(recorded, recordedOutputs.apply(producer));
    return node.dueOutputs.findOutput(tick, firstTick, recorded);
  }

  private Instance loadInstance(ComponentDefinition definition, Timing timing) {
    try {
      return new Instance(
          codeProvider.apply(definition), definition, timing, ClassScope.BACKGROUND);
    } catch (ComponentException e) {
      throw new ComponentException("component " + definition.name() + ": " + e.getMessage(), e);
    }
  }

  /** A depth-first search with an explicit stack, because a chain can be thousands long. */
  private void sortNodes() {
    Map<String, Node> sorted = new LinkedHashMap<>();
    Set<String> expanded = new HashSet<>();
    Deque<String> stack = new ArrayDeque<>(nodes.keySet());
    while (!stack.isEmpty()) {
      Node node = getNode(stack.getFirst());
      if (expanded.add(stack.getFirst())) {
        node.instance.getDefinition().inputs().stream()
            .filter(nodes::containsKey)
            .forEach(stack::push);
      } else {
        sorted.putIfAbsent(stack.pop(), node);
      }
    }
    nodes = sorted;
  }

  private void connectNodes(Network network) {
    sensorInputs.clear();
    commands.clear();
    for (SubstationSpec substation : network.substations()) {
      sensorInputs.put(substation.name(), new Value());
      if (nodes.containsKey(substation.commandFrom())) {
        commands.put(substation.name(), getOutput(substation.commandFrom()));
      }
    }
    for (Node node : nodes.values()) {
      ComponentDefinition definition = node.instance.getDefinition();
      node.inputs = new Value[definition.inputs().size() + definition.delayedInputs().size()];
      int inputIndex = 0;
      for (String input : definition.inputs()) {
        Value sensorInput = sensorInputs.get(input);
        node.inputs[inputIndex++] = sensorInput != null ? sensorInput : getOutput(input);
      }
      while (inputIndex < node.inputs.length) {
        node.inputs[inputIndex++] = new Value();
      }
      node.heldInputs = new HeldInputs(definition, heldNames);
    }
  }

  private Node getNode(String component) {
    Node node = nodes.get(component);
    if (node == null) {
      throw new IllegalArgumentException("the network has no component " + component);
    }
    return node;
  }

  private static void setPayload(Value value, byte @Nullable [] payload) {
    if (payload == null) {
      value.setMarker(ValueKind.ABSENT);
    } else {
      value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
    }
  }
}
