package io.bumpless.manager.signal;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.SignalStatus;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value that all consumers of each signal hold, and the signals with consumers that began to
 * read after it. Sealing it again reaches those, and changes nothing for the others. An event has
 * no such value, because it is meant for the consumers of its time.
 */
public final class CurrentValues {
  /**
   * The newest value of a signal that has reached a consumer.
   *
   * @param payload null unless it has reached all
   */
  public record Entry(
      SignalStatus.Submission submission, long originTick, byte @Nullable [] payload) {}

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
    return entry == null || entry.payload() == null ? null : entry;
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
        new Entry(status.submission(), status.originTick(), isApplied ? value.payload() : null),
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

  /** Returns the held inputs that {@code transition} gives to a state that has not held them. */
  static Stream<String> streamNewInputs(Transition transition, Deployment running) {
    return transition.edits().stream()
        .flatMap(
            edit -> {
              DeployedComponent old = running.components().get(edit.streamId());
              List<String> oldInputs =
                  old == null ? List.of() : old.revisions().getLast().heldInputs();
              return Stream.ofNullable(edit.revision())
                  .flatMap(revision -> revision.heldInputs().stream())
                  .filter(name -> !oldInputs.contains(name));
            });
  }
}
