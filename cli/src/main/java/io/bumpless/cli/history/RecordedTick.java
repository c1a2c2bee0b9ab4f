package io.bumpless.cli.history;

import io.bumpless.engine.Interpreter;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.api.NetworkHistory.GroupVersion;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * What gateways recorded of one tick of one or more input groups.
 *
 * @param inputs the payloads of the substations whose input was accepted
 * @param delayedInputs the payloads of the delayed links and signals that were present, by producer
 * @param absentSignals the signals of which a group has sealed no value, although another may have
 */
record RecordedTick(
    long tick,
    Map<String, byte[]> inputs,
    Map<String, byte[]> delayedInputs,
    Set<SubstationReply.AbsentLink> absentLinks,
    List<GatewayAssignment.SignalPlan> absentSignals,
    Map<String, Value> commands) {

  RecordedTick(long tick) {
    this(
        tick,
        new HashMap<>(),
        new HashMap<>(),
        new HashSet<>(),
        new ArrayList<>(),
        new LinkedHashMap<>());
  }

  /** Returns nothing if {@code sealed} is not the record from which the results were computed. */
  static Optional<RecordedTick> decodeTick(
      GroupVersion group, ResultBlock block, SealRecord sealed) {
    RecordedTick recorded = new RecordedTick(sealed.tick());
    ByteBuffer results =
        BatchBuffer.wrap(block.ticks().get((int) (sealed.tick() - block.firstTick())));
    boolean isConsistent =
        block
                .substations()
                .equals(
                    group.substations().stream()
                        .map(GatewayAssignment.SubstationPlan::name)
                        .toList())
            && block.delayedLinks().stream()
                .allMatch(link -> recorded.addLink(link, results.get() != 0, sealed))
            && group.substations().stream()
                .allMatch(substation -> recorded.addCycle(substation, results, sealed));
    group.signals().forEach(signal -> recorded.addSignal(signal, sealed));
    return isConsistent ? Optional.of(recorded) : Optional.empty();
  }

  boolean isLinkAbsent(String producer, String consumer) {
    return absentLinks.contains(new SubstationReply.AbsentLink(tick, producer, consumer))
        || (delayedInputs.containsKey(producer)
            && absentSignals.stream()
                .anyMatch(
                    plan -> plan.name().equals(producer) && plan.consumers().contains(consumer)));
  }

  void addAll(RecordedTick other) {
    inputs.putAll(other.inputs);
    delayedInputs.putAll(other.delayedInputs);
    absentLinks.addAll(other.absentLinks);
    absentSignals.addAll(other.absentSignals);
    commands.putAll(other.commands);
  }

  /**
   * Returns this tick for a candidate network. A link from one of {@code silentProducers}, which
   * had no output, is present if the candidate's producer has one.
   */
  RecordedTick withoutAbsencesOf(Set<String> silentProducers) {
    Set<SubstationReply.AbsentLink> lateLinks = new HashSet<>(absentLinks);
    lateLinks.removeIf(link -> silentProducers.contains(link.producer()));
    return new RecordedTick(tick, inputs, delayedInputs, lateLinks, absentSignals, commands);
  }

  void runOn(Interpreter interpreter) {
    interpreter.runTick(tick, inputs::get, this::isLinkAbsent, delayedInputs::get);
  }

  private boolean addLink(GatewayAssignment.DelayedLink link, boolean isAbsent, SealRecord sealed) {
    Value input = new Value();
    sealed.readInput(link.sealedStreamId(), input);
    if (isAbsent) {
      link.consumers()
          .forEach(
              consumer ->
                  absentLinks.add(new SubstationReply.AbsentLink(tick, link.producer(), consumer)));
    } else {
      delayedInputs.put(link.producer(), input.copyPayload());
    }
    return isAbsent != sealed.hasInput(link.sealedStreamId());
  }

  private void addSignal(GatewayAssignment.SignalPlan signal, SealRecord sealed) {
    Value input = new Value();
    sealed.readInput(signal.streamId(), input);
    if (input.kind() == ValueKind.PRESENT) {
      delayedInputs.put(signal.name(), input.copyPayload());
    } else {
      absentSignals.add(signal);
    }
  }

  private boolean addCycle(
      GatewayAssignment.SubstationPlan substation, ByteBuffer results, SealRecord sealed) {
    CycleRecord cycle = new CycleRecord();
    cycle.readFrom(results);
    commands.put(substation.name(), cycle.command());
    Value input = new Value();
    sealed.readInput(substation.inputStreamId(), input);
    if (input.kind() != ValueKind.PRESENT) {
      return cycle.inputDigest() == CycleRecord.NO_INPUT;
    }
    inputs.put(substation.name(), input.copyPayload());
    return cycle.inputDigest()
        == CycleRecord.computeInputDigest(
            new CRC32(), input.array(), input.offset(), input.length());
  }
}
