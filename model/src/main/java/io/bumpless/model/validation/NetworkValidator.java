package io.bumpless.model.validation;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkError.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jgrapht.Graph;
import org.jgrapht.alg.connectivity.KosarajuStrongConnectivityInspector;
import org.jgrapht.graph.DefaultDirectedGraph;
import org.jgrapht.graph.DefaultEdge;

/** Checks everything about a network that needs neither the cluster nor component code. */
public final class NetworkValidator {
  private static final char ASCII_DELETE = 0x7F;
  private static final int MAX_LISTED_LOOP_MEMBERS = 10;

  private final Network network;
  private final Set<String> substationNames = new HashSet<>();
  private final Set<String> signalNames = new HashSet<>();
  private final Map<String, Integer> componentIndexes = new HashMap<>();
  private final List<NetworkError> errors = new ArrayList<>();
  private Section section = Section.NETWORK;
  private int index;

  private NetworkValidator(Network network) {
    this.network = network;
  }

  /** Returns the entry and cause of each error; none if {@code network} is valid. */
  public static List<String> validate(Network network) {
    return findErrors(network).stream().map(error -> error.describe(network)).toList();
  }

  /** Like {@link #validate}, for the result of {@code edits} in a valid network. */
  public static List<String> validateEdited(Network network, NetworkDiff edits) {
    if (!edits.keepsEdges() || !edits.listRateEdits().isEmpty()) {
      return validate(network);
    }
    NetworkValidator validator = new NetworkValidator(network);
    validator.checkTiming(network.timing());
    for (ComponentSpec component : edits.createNewEntries().components()) {
      validator.checkFields(component.definition());
      validator.checkPlacement(component);
    }
    // Only the whole check knows the position of an entry.
    return validator.errors.isEmpty() ? List.of() : validate(network);
  }

  public static List<NetworkError> findErrors(Network network) {
    NetworkValidator validator = new NetworkValidator(network);
    validator.checkNetwork();
    return validator.errors;
  }

  private void checkNetwork() {
    List<ComponentSpec> components = network.components();
    checkTiming(network.timing());
    checkCount("substations", network.substations().size(), NetworkLimits.MAX_SUBSTATIONS);
    checkCount("components", components.size(), NetworkLimits.MAX_COMPONENTS);
    checkCount("signals", network.signals().size(), NetworkLimits.MAX_SIGNALS);
    network.signals().forEach(signal -> signalNames.add(signal.name()));
    for (int i = 0; i < components.size(); i++) {
      componentIndexes.putIfAbsent(components.get(i).name(), i);
    }
    section = Section.SUBSTATIONS;
    for (index = 0; index < network.substations().size(); index++) {
      checkSubstation(network.substations().get(index));
    }
    section = Section.COMPONENTS;
    for (index = 0; index < components.size(); index++) {
      checkDefinition(components.get(index).definition());
      checkPlacement(components.get(index));
    }
    checkLoops(components);
    section = Section.SIGNALS;
    Set<String> usedNames = new HashSet<>(substationNames);
    for (index = 0; index < network.signals().size(); index++) {
      SignalSpec signal = network.signals().get(index);
      if (!usedNames.add(signal.name()) || componentIndexes.containsKey(signal.name())) {
        addError("name", "duplicate name " + signal.name());
      }
      checkSignal(signal);
    }
  }

  private void checkTiming(Timing timing) {
    checkRange("rate_hz", timing.rateHz(), NetworkLimits.MAX_RATE_HZ);
    checkRange("recovery_time_s", timing.recoveryTimeS(), NetworkLimits.MAX_RECOVERY_TIME_S);
    if (timing.inputWaitUs() < 0) {
      addError("input_wait_ms", "must not be negative");
    }
    if (timing.deadlineUs() <= timing.inputWaitUs()
        || timing.deadlineUs() > NetworkLimits.MAX_DURATION_US) {
      addError(
          "deadline_ms",
          "must be above input_wait_ms and at most " + NetworkLimits.MAX_DURATION_US / 1000);
    }
  }

  private void checkSubstation(SubstationSpec substation) {
    checkName("name", substation.name());
    if (!substationNames.add(substation.name())) {
      addError("name", "duplicate name " + substation.name());
    }
    if (substation.group() != null) {
      checkName("group", substation.group());
    }
    checkComponentExists("command_from", substation.commandFrom());
    if (hasLongPeriod(substation.commandFrom())) {
      addError(
          "command_from",
          "%1$s is slow (period_ticks is above 1), and has no output at most ticks; name a component with period_ticks: 1 and delayed_inputs: [%1$s] instead"
              .formatted(substation.commandFrom()));
    }
  }

  private void checkDefinition(ComponentDefinition definition) {
    String name = definition.name();
    checkName("name", name);
    if (substationNames.contains(name) || componentIndexes.getOrDefault(name, index) != index) {
      addError("name", "duplicate name " + name);
    }
    checkFields(definition);
    if (definition.inputs().isEmpty()) {
      addError("inputs", "a component needs at least one input");
    }
    checkCount("inputs", definition.inputs().size(), NetworkLimits.MAX_INPUTS);
    checkCount("delayed_inputs", definition.delayedInputs().size(), NetworkLimits.MAX_INPUTS);
    for (String input : definition.inputs()) {
      if (!substationNames.contains(input) && !componentIndexes.containsKey(input)) {
        addError(
            "inputs",
            signalNames.contains(input)
                ? input + " is a signal; list it in delayed_inputs"
                : "unknown component or substation " + input);
      } else if (hasLongPeriod(input)) {
        addError(
            "inputs",
            input
                + " is slow (period_ticks is above 1), so no step can wait for it; list it in delayed_inputs instead, which holds its newest output");
      }
    }
    for (String input : definition.delayedInputs()) {
      if (!signalNames.contains(input) && !componentIndexes.containsKey(input)) {
        addError("delayed_inputs", "unknown component or signal " + input);
      }
    }
    checkDistinct("inputs", definition.inputs());
    checkDistinct("delayed_inputs", definition.delayedInputs());
  }

  /** Checks the fields that name no other entry. */
  private void checkFields(ComponentDefinition definition) {
    checkName("type", definition.type());
    checkName("version", definition.version());
    checkRange("wcet_us", definition.wcetUs(), NetworkLimits.MAX_DURATION_US);
    checkRate(definition.rate());
    String sha256 = definition.artifactSha256();
    if (sha256 != null && !sha256.matches("[0-9a-f]{64}")) {
      addError("artifact", "the SHA-256 must be 64 lowercase hexadecimal digits");
    }
  }

  private void checkRate(StepRate rate) {
    checkRange("period_ticks", rate.periodTicks(), NetworkLimits.MAX_PERIOD_TICKS);
    if (rate.phaseTicks() < 0 || rate.phaseTicks() >= rate.periodTicks()) {
      addError(
          "phase_ticks",
          "the value is %d; expected 0 to %d, which is period_ticks - 1"
              .formatted(rate.phaseTicks(), rate.periodTicks() - 1));
    }
    if (rate.latencyTicks() < 1 || rate.latencyTicks() > rate.periodTicks()) {
      addError(
          "latency_ticks",
          "the value is %d; expected 1 to %d, which is period_ticks"
              .formatted(rate.latencyTicks(), rate.periodTicks()));
    }
  }

  private boolean hasLongPeriod(String name) {
    Integer componentIndex = componentIndexes.get(name);
    return componentIndex != null && network.components().get(componentIndex).hasLongPeriod();
  }

  private void checkSignal(SignalSpec signal) {
    checkName("name", signal.name());
    boolean isEvent = signal.type() == SignalSpec.Type.EVENT;
    checkRange("length", signal.length(), isEvent ? 1 : NetworkLimits.MAX_SIGNAL_LENGTH);
    Double min = signal.min();
    Double max = signal.max();
    if ((isEvent || signal.type() == SignalSpec.Type.BOOLEAN) && (min != null || max != null)) {
      addError(min != null ? "min" : "max", "only the types number and integer have a range");
    }
    if (min != null && max != null && min > max) {
      addError("max", "must not be below min");
    }
    checkDistinct("senders", signal.senders());
  }

  private void checkPlacement(ComponentSpec component) {
    checkRange("replicas", component.replicas(), NetworkLimits.MAX_REPLICAS);
    List<String> nodes = component.nodes();
    if (!nodes.isEmpty() && nodes.size() != component.replicas()) {
      addError("nodes", "lists " + nodes.size() + " nodes for replicas=" + component.replicas());
    }
    checkDistinct("nodes", nodes);
  }

  private void checkLoops(List<ComponentSpec> components) {
    Graph<Integer, DefaultEdge> graph = new DefaultDirectedGraph<>(null, DefaultEdge::new, false);
    int[][] producers = new int[components.size()][];
    Arrays.setAll(producers, consumer -> findProducers(components.get(consumer)));
    int[] candidates = findLoopCandidates(producers);
    IntStream.of(candidates).forEach(graph::addVertex);
    for (int consumer : candidates) {
      for (int producer : producers[consumer]) {
        graph.addEdge(producer, consumer);
      }
    }
    for (Set<Integer> members :
        new KosarajuStrongConnectivityInspector<>(graph).stronglyConnectedSets()) {
      index = Collections.min(members);
      if (members.size() > 1 || graph.containsEdge(index, index)) {
        String names =
            members.stream()
                .sorted()
                .limit(MAX_LISTED_LOOP_MEMBERS)
                .map(member -> components.get(member).name())
                .collect(
                    Collectors.joining(
                        ", ", "", members.size() > MAX_LISTED_LOOP_MEMBERS ? ", ..." : ""));
        addError("inputs", "loop through " + names + "; move one link to delayed_inputs");
      }
    }
  }

  /** Returns the index of each component that {@code consumer} reads at the same tick. */
  private int[] findProducers(ComponentSpec consumer) {
    int[] producers = new int[consumer.definition().inputs().size()];
    int producerCount = 0;
    for (String input : consumer.definition().inputs()) {
      Integer producer = componentIndexes.get(input);
      if (producer != null && !substationNames.contains(input)) {
        producers[producerCount++] = producer;
      }
    }
    return Arrays.copyOf(producers, producerCount);
  }

  /** Removes components without consumers until only loops and their producers remain. */
  private static int[] findLoopCandidates(int[][] producers) {
    int[] consumerCounts = new int[producers.length];
    for (int[] indexes : producers) {
      for (int producer : indexes) {
        consumerCounts[producer]++;
      }
    }
    Deque<Integer> removable = new ArrayDeque<>();
    IntStream.range(0, producers.length)
        .filter(i -> consumerCounts[i] == 0)
        .forEach(removable::push);
    while (!removable.isEmpty()) {
      for (int producer : producers[removable.pop()]) {
        if (--consumerCounts[producer] == 0) {
          removable.push(producer);
        }
      }
    }
    return IntStream.range(0, producers.length).filter(i -> consumerCounts[i] > 0).toArray();
  }

  private void checkComponentExists(String key, String name) {
    if (!componentIndexes.containsKey(name)) {
      addError(key, "unknown component " + name);
    }
  }

  private void checkDistinct(String key, List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        addError(key, "duplicate entry " + name);
      }
    }
  }

  private void checkName(String key, String name) {
    if (!isValidName(name)) {
      addError(
          key,
          "must have 1 to %d characters, no control character and no space at either end"
              .formatted(NetworkLimits.MAX_NAME_LENGTH));
    }
  }

  private static boolean isValidName(String name) {
    if (name.isEmpty() || name.length() > NetworkLimits.MAX_NAME_LENGTH) {
      return false;
    }
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) < ' ' || name.charAt(i) == ASCII_DELETE) {
        return false;
      }
    }
    return !name.startsWith(" ") && !name.endsWith(" ");
  }

  private void checkRange(String key, long value, long max) {
    if (value < 1 || value > max) {
      addError(key, "the value is " + value + "; expected 1 to " + max);
    }
  }

  private void checkCount(String key, int count, int maxCount) {
    if (count > maxCount) {
      addError(key, "has " + count + " entries; the limit is " + maxCount);
    }
  }

  private void addError(String key, String cause) {
    errors.add(new NetworkError(section, index, key, cause));
  }
}
