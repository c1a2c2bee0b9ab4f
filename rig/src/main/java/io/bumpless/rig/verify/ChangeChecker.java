package io.bumpless.rig.verify;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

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

  /** Checks {@code changes}, which are in submission order, and returns the applied ones. */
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
    for (int index = 1; index < activations.size(); index++) {
      Activation earlier = activations.get(index - 1);
      Activation later = activations.get(index);
      if (earlier.epoch() >= later.epoch() || earlier.tick() >= later.tick()) {
        violations.report(
            "change_order", later.changeId() + " does not follow " + earlier.changeId());
      }
    }
    return activations;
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
        new Activation(change.id(), change.epoch(), tick, change.substations(), content));
  }
}
