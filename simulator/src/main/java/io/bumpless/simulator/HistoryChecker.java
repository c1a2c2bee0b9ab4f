package io.bumpless.simulator;

import io.bumpless.client.substation.Command;
import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.engine.Interpreter;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.SignalStatus;
import io.bumpless.simulator.SimulatedOperator.Activation;
import io.bumpless.simulator.SubstationFeed.CycleId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the substations saw with the sequential {@link Interpreter}. A probe's output
 * depends on every version and input upstream, so equal commands show P1, P4, P5 and P6.
 */
final class HistoryChecker {
  /** A dispute without further faults has chosen its candidates after this many ticks. */
  private static final long MAX_GAP_TICKS = 40;

  /** A further check of each tick, once the reference has run it. */
  interface TickCheck {
    void checkTick(long tick, ReferenceRun reference);
  }

  private final SubstationFeed feed;
  private final @Nullable SelectionMonitor selections;
  private final Map<Long, String> resetComponentsByTick = new HashMap<>();
  private final Map<String, Long> expectedEpochs = new HashMap<>();

  private final List<AbsentLink> lateSlowLinks = new ArrayList<>();
  private final List<TickCheck> tickChecks = new ArrayList<>();
  private List<SignalStatus> sentValues = List.of();
  private List<ComponentVersion> componentVersions = List.of();
  private long maxGapTicks = MAX_GAP_TICKS;
  private long slowLinkCount;

  /** Accepts no selected state and no absent command. */
  HistoryChecker(SubstationFeed feed) {
    this.feed = feed;
    selections = null;
  }

  /** For a run with a nondeterministic component or a lost state. */
  HistoryChecker(Testbed testbed) {
    feed = testbed.feed;
    selections = testbed.selections;
  }

  /** Expects {@code component} to start from its initial state at {@code tick}. */
  void expectReset(String component, long tick) {
    resetComponentsByTick.put(tick, component);
  }

  /**
   * Expects the signals to have exactly these outcomes, and {@code versions} their initial values.
   */
  void expectSignals(List<SignalStatus> statuses, List<ComponentVersion> versions) {
    sentValues = statuses;
    componentVersions = versions;
  }

  void addCheck(TickCheck check) {
    tickChecks.add(check);
  }

  /** For a run in which a fault delays the dispute by up to {@code delay}. */
  void allowDisputeDelay(Duration delay) {
    maxGapTicks = MAX_GAP_TICKS + feed.getTiming().countTicks(delay.toNanos() / 1000);
  }

  /** Returns how often the output of a slow component was due at a consumer. */
  long getSlowLinkCount() {
    return slowLinkCount;
  }

  /** Returns those of {@link #getSlowLinkCount} that were absent. */
  List<AbsentLink> getLateSlowLinks() {
    return lateSlowLinks;
  }

  /** Ends the load, waits for the outstanding results, and checks every cycle. */
  void checkHistory(List<Activation> activations) {
    feed.drainCycles();
    Set<AbsentLink> absentLinks =
        feed.readAbsentLinks(activations.getFirst().status().activationTick());
    checkGapLength();
    SignalHistory signals = new SignalHistory(sentValues, componentVersions, activations);
    signals.checkDeliveries();
    signals.checkFinalValues();
    long minGapTick = findFirstDefectTick(activations);
    Deque<Activation> remaining = new ArrayDeque<>(activations);
    List<SubstationSpec> substations = List.of();
    List<ComponentSpec> components = List.of();
    Set<CycleId> uncheckedCycles = new LinkedHashSet<>(feed.getSentPayloads().keySet());
    try (ReferenceRun reference =
        new ReferenceRun(selections != null && selections.hasSelections())) {
      for (long next = activations.getFirst().status().activationTick();
          next <= feed.getLastTick();
          next++) {
        long tick = next;
        while (!remaining.isEmpty() && remaining.getFirst().status().activationTick() == tick) {
          Activation activation = remaining.removeFirst();
          reference.switchNetwork(activation.network());
          substations = activation.network().substations();
          components = activation.network().components();
          activation
              .status()
              .substations()
              .forEach(name -> expectedEpochs.put(name, activation.status().epoch()));
        }
        countSlowLinks(components, tick, reference, absentLinks);
        runTick(reference, tick, absentLinks, signals);
        tickChecks.forEach(check -> check.checkTick(tick, reference));
        for (SubstationSpec substation : substations) {
          CycleId id = new CycleId(substation.name(), tick);
          uncheckedCycles.remove(id);
          checkCycle(id, reference.getCommand(substation.name()), minGapTick);
        }
        if (selections != null) {
          selections
              .getSelections(tick)
              .forEach(selection -> reference.adoptSelection(selection, tick));
        }
      }
    }
    for (CycleId id : uncheckedCycles) {
      checkThat(
          getAcceptedPayload(id) == null,
          id,
          "P4: an input was accepted outside the substation's lifetime");
    }
  }

  private void checkGapLength() {
    if (selections != null && selections.getMaxGapTicks() > maxGapTicks) {
      throw new AssertionError(
          "P2: a selection has made %d ticks absent; maxGapTicks=%d"
              .formatted(selections.getMaxGapTicks(), maxGapTicks));
    }
  }

  private void runTick(
      ReferenceRun reference, long tick, Set<AbsentLink> absentLinks, SignalHistory signals) {
    String reset = resetComponentsByTick.get(tick);
    if (reset != null) {
      reference.forEachRun(
          interpreter ->
              interpreter.replaceState(
                  reset, interpreter.getInstance(reset).createState().runToCompletion()));
    }
    reference.forEachRun(interpreter -> signals.putInitialValues(interpreter, tick));
    reference.forEachRun(
        interpreter ->
            interpreter.runTick(
                tick,
                substation -> getAcceptedPayload(new CycleId(substation, tick)),
                (producer, consumer) ->
                    absentLinks.contains(new AbsentLink(tick, producer, consumer))
                        || signals.isSealedElsewhere(producer, consumer, tick),
                signal -> signals.findSealedPayload(signal, tick)));
    reference.forEachRun(interpreter -> signals.checkHeldValues(interpreter, tick));
  }

  private void countSlowLinks(
      List<ComponentSpec> components,
      long tick,
      ReferenceRun reference,
      Set<AbsentLink> absentLinks) {
    for (ComponentSpec consumer : components) {
      for (String producer : consumer.definition().delayedInputs()) {
        if (reference.hasDueSlowOutput(producer, tick)) {
          slowLinkCount++;
          Optional.of(new AbsentLink(tick, producer, consumer.name()))
              .filter(absentLinks::contains)
              .ifPresent(lateSlowLinks::add);
        }
      }
    }
  }

  /** Returns 0 if no component has a defect. */
  private static long findFirstDefectTick(List<Activation> activations) {
    return activations.stream()
        .flatMap(activation -> activation.network().components().stream())
        .flatMapToLong(spec -> DefectiveArtifact.getDefectTick(spec.definition()).stream())
        .min()
        .orElse(0);
  }

  private byte @Nullable [] getAcceptedPayload(CycleId id) {
    CycleResult result = feed.getResults().get(id);
    return result != null && result.input() == InputAnswer.ACCEPTED
        ? feed.getSentPayloads().get(id)
        : null;
  }

  private void checkCycle(CycleId id, Value expected, long minGapTick) {
    CycleResult result = feed.getResults().get(id);
    boolean isSent = feed.getSentPayloads().containsKey(id);
    if (result == null) {
      checkThat(!isSent, id, "P2: a sent cycle has no result");
      return;
    }
    boolean isAnswered =
        result.input() == InputAnswer.ACCEPTED || result.input() == InputAnswer.REFUSED;
    checkThat(isAnswered == isSent, id, "P4: exactly the sent inputs must be accepted or refused");
    checkThat(result.conflictCount() == 0, id, "P6: copies of the result differ");
    if (selections != null
        && result.command() == null
        && !result.hasFailed()
        && selections.isInGap(id)) {
      checkThat(
          id.tick() >= minGapTick, id, "P2: a command is absent before defect_tick " + minGapTick);
      return;
    }
    boolean isFailureExpected = expected.kind() == ValueKind.FAILED;
    checkThat(isFailureExpected || !result.hasFailed(), id, "P6: a correct component failed");
    checkThat(
        !isFailureExpected || result.hasFailed() || result.input() != InputAnswer.ACCEPTED,
        id,
        "P2: a failed step was not reported");
    Command command = result.command();
    if (command == null) {
      checkThat(
          result.input() != InputAnswer.ACCEPTED || expected.kind() != ValueKind.PRESENT,
          id,
          "P2: the command was dropped");
      return;
    }
    checkThat(
        expected.kind() == ValueKind.PRESENT
            && Arrays.equals(command.payload(), expected.copyPayload()),
        id,
        "P1, P4: the command differs from the sequential interpreter's");
    checkThat(
        command.epoch() == expectedEpochs.getOrDefault(id.substation(), 0L),
        id,
        "P1: the epoch tag is wrong");
  }

  private void checkThat(boolean condition, CycleId id, String violation) {
    if (!condition) {
      throw new AssertionError(violation + ": " + id + ", " + feed.getResults().get(id));
    }
  }
}
