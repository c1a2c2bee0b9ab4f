package io.bumpless.rig.verify;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.model.validation.NetworkError;
import io.bumpless.model.validation.NetworkValidator;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks how each change ended, and the order of the activations. */
final class ChangeChecker {
  private final Timing timing;
  private final Map<String, Action.Change> requests;
  private final Violations violations;

  ChangeChecker(Scenario scenario, Violations violations) {
    this.timing = scenario.getTiming();
    this.requests = scenario.getChanges();
    this.violations = violations;
  }

  /**
   * Checks {@code changes}, which are in submission order, and returns the applied ones in
   * activation order.
   */
  List<Activation> checkChanges(List<ChangeRecord> changes) {
    List<String> ids = changes.stream().map(ChangeRecord::id).sorted().toList();
    if (!ids.equals(requests.keySet().stream().sorted().toList())) {
      violations.report(
          "change_set", "the history has changes " + ids + ", expected " + requests.keySet());
    }
    List<Activation> activations = new ArrayList<>();
    for (ChangeRecord change : changes) {
      Action.Change request = requests.get(change.id());
      if (request != null) {
        checkEndState(change, request);
        if (change.state() == ChangeState.APPLIED) {
          checkActivation(change, request).ifPresent(activations::add);
        }
      }
    }
    List<Activation> merged = mergeNetworks(activations);
    checkOrder(activations, merged);
    return merged.stream().filter(this::checkNetwork).toList();
  }

  private boolean checkNetwork(Activation activation) {
    List<NetworkError> errors = NetworkValidator.findErrors(activation.network());
    errors.forEach(
        error ->
            violations.report(
                "invalid_change_applied",
                "change " + activation.changeId() + ": " + error.cause()));
    return errors.isEmpty();
  }

  private void checkOrder(List<Activation> activations, List<Activation> merged) {
    Map<String, Set<String>> scopesByChange = findScopes(merged);
    for (int index = 1; index < activations.size(); index++) {
      Activation later = activations.get(index);
      for (Activation earlier : activations.subList(0, index)) {
        boolean isOrdered = earlier.epoch() < later.epoch() && earlier.tick() < later.tick();
        if (!isOrdered && !areIndependent(earlier, later, scopesByChange)) {
          violations.report(
              "change_order", later.changeId() + " does not follow " + earlier.changeId());
        }
      }
    }
  }

  /** Returns the scope of each change that has a base, in the networks just before and after it. */
  private Map<String, Set<String>> findScopes(List<Activation> merged) {
    Map<String, Set<String>> scopesByChange = new HashMap<>();
    for (int index = 1; index < merged.size(); index++) {
      BaseEdits edits = findEdits(merged.get(index));
      if (edits != null) {
        List<Network> networks =
            List.of(merged.get(index - 1).network(), merged.get(index).network());
        scopesByChange.computeIfAbsent(
            merged.get(index).changeId(), _ -> edits.findScope(networks));
      }
    }
    return scopesByChange;
  }

  /** Returns true if the scopes are disjoint, and no substation's epoch falls. */
  private static boolean areIndependent(
      Activation first, Activation second, Map<String, Set<String>> scopesByChange) {
    Set<String> firstScope = scopesByChange.get(first.changeId());
    Set<String> secondScope = scopesByChange.get(second.changeId());
    boolean keepsEpochOrder =
        first.tick() == second.tick()
            || (first.epoch() < second.epoch()) == (first.tick() < second.tick());
    return first.epoch() != second.epoch()
        && firstScope != null
        && secondScope != null
        && Collections.disjoint(firstScope, secondScope)
        && (keepsEpochOrder
            || Collections.disjoint(Set.copyOf(first.substations()), second.substations()));
  }

  /** Sorts {@code submitted} by activation, and gives each the whole network that then runs. */
  private List<Activation> mergeNetworks(List<Activation> submitted) {
    List<Activation> merged = new ArrayList<>(submitted);
    merged.sort(Comparator.comparingLong(Activation::tick).thenComparingLong(Activation::epoch));
    for (int index = 1; index < merged.size(); index++) {
      Activation next = merged.get(index);
      BaseEdits edits = findEdits(next);
      if (edits != null) {
        Network network = edits.applyTo(merged.get(index - 1).network());
        merged.set(
            index,
            new Activation(
                next.changeId(), next.epoch(), next.tick(), next.substations(), network));
      }
    }
    return merged;
  }

  private @Nullable BaseEdits findEdits(Activation activation) {
    Action.Change request = requireNonNull(requests.get(activation.changeId()));
    return request.base() == null ? null : new BaseEdits(request.base(), request.getNetwork());
  }

  private void checkEndState(ChangeRecord change, Action.Change request) {
    String detail =
        "change " + change.id() + " ended " + change.state().name().toLowerCase(Locale.ROOT);
    boolean isApplied = change.state() == ChangeState.APPLIED;
    String reason = Objects.requireNonNullElse(change.reason(), "");
    if (!change.state().isFinal()) {
      violations.report("unfinished_change", detail);
    } else if (!isApplied && change.acknowledgedUs() != null) {
      violations.report("committed_change_lost", detail);
    } else if (!request.expectedStates().contains(change.state())) {
      violations.report("unexpected_end_state", isApplied ? detail : detail + ": " + reason);
    } else if (!isApplied && reason.isEmpty()) {
      violations.report("missing_reason", detail);
    }
  }

  private Optional<Activation> checkActivation(ChangeRecord change, Action.Change request) {
    Long tick = change.activationTick();
    if (tick == null
        || change.epoch() == null
        || change.substations() == null
        || !(request.content() instanceof Action.Content.Parsed content)) {
      violations.report("incomplete_activation", "change " + change.id());
      return Optional.empty();
    }
    if (tick < timing.getTickAt(change.submittedUs())
        || tick > timing.getTickAt(change.finishedUs()) + 1) {
      violations.report(
          "activation_outside_change", "change " + change.id() + " has activation_tick=" + tick);
    }
    return Optional.of(
        new Activation(change.id(), change.epoch(), tick, change.substations(), content.network()));
  }
}
