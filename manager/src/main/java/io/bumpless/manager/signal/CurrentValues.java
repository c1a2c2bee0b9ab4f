package io.bumpless.manager.signal;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.HeldValue;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.protocol.api.SignalStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest value of each signal, and the signals with new consumers that may lack it, because it
 * was pending when they got their initial values. Sealing it again reaches those, and changes
 * nothing for the others. An event has no such value, because it is meant for the consumers of its
 * time.
 */
public final class CurrentValues {
  /**
   * The newest value of a signal that has reached a consumer.
   *
   * @param isApplied true if it has reached all
   */
  public record Entry(
      SignalStatus.Submission submission, long originTick, byte[] payload, boolean isApplied) {}

  private final Map<String, Entry> entriesBySignal = new TreeMap<>();

  /** The latest activation tick of a consumer that may lack the signal's value. */
  private final SortedMap<String, Long> requiredTicksBySignal;

  CurrentValues(List<Entry> entries, Map<String, Long> requiredTicksBySignal) {
    entries.forEach(entry -> entriesBySignal.put(entry.submission().signal(), entry));
    this.requiredTicksBySignal = new TreeMap<>(requiredTicksBySignal);
  }

  List<Entry> listEntries() {
    return List.copyOf(entriesBySignal.values());
  }

  SortedMap<String, Long> getRequiredTicks() {
    return requiredTicksBySignal;
  }

  /** Returns null if the consumers of {@code signal} have no common value. */
  @Nullable Entry findEntry(String signal) {
    Entry entry = entriesBySignal.get(signal);
    return entry == null || !entry.isApplied() ? null : entry;
  }

  /** Like {@link #findEntry}, but it also returns a value that some consumers have missed. */
  Optional<HeldValue> findNewestValue(String signal) {
    return Optional.ofNullable(entriesBySignal.get(signal))
        .map(entry -> new HeldValue(entry.originTick(), entry.payload()));
  }

  /**
   * Returns true if the consumers of {@code signal} have a common value other than {@code held}.
   */
  boolean differsFrom(String signal, @Nullable HeldValue held) {
    Entry entry = findEntry(signal);
    return entry != null && (held == null || held.originTick() != entry.originTick());
  }

  /** Takes a value whose status is final. */
  void addOutcome(PendingValue value) {
    SignalStatus status = value.status();
    if (status.ticksByGroup().isEmpty() || value.payload().length == 0) {
      return;
    }
    boolean isApplied = status.state() == SignalStatus.State.APPLIED;
    entriesBySignal.merge(
        value.getSignal(),
        new Entry(status.submission(), status.originTick(), value.payload(), isApplied),
        (known, added) -> added.originTick() > known.originTick() ? added : known);
    Long requiredTick = requiredTicksBySignal.get(value.getSignal());
    // An earlier offer can have ended unread in a new consumer's group, while another was retried.
    if (isApplied && requiredTick != null && value.firstTick() >= requiredTick) {
      requiredTicksBySignal.remove(value.getSignal());
    }
  }

  /** Forgets the values that no longer fit their signal. */
  void applyEdits(List<NetworkDiff.SignalEdit> edits) {
    for (NetworkDiff.SignalEdit edit : edits) {
      if (edit.after() == null || edit.changesPayloadLayout()) {
        entriesBySignal.remove(edit.name());
        requiredTicksBySignal.remove(edit.name());
      }
    }
  }

  /**
   * Returns the held inputs that {@code transition} gives to a state that has not held them, if
   * {@code filter} accepts their name and their initial value.
   */
  static Stream<String> streamNewInputs(
      Transition transition, Deployment running, BiPredicate<String, @Nullable HeldValue> filter) {
    return transition.edits().stream()
        .flatMap(
            edit -> {
              DeployedComponent old = running.components().get(edit.streamId());
              List<String> oldInputs =
                  old == null ? List.of() : old.revisions().getLast().heldInputs();
              return Stream.ofNullable(edit.revision())
                  .flatMap(revision -> streamHeldInputs(revision, filter))
                  .filter(name -> !oldInputs.contains(name));
            });
  }

  private static Stream<String> streamHeldInputs(
      WorkerAssignment.Revision revision, BiPredicate<String, @Nullable HeldValue> filter) {
    Map<String, HeldValue> initialValues = revision.initialValues().valuesBySignal();
    return revision.heldInputs().stream()
        .filter(name -> filter.test(name, initialValues.get(name)));
  }
}
