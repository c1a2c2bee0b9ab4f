package io.bumpless.rig.run;

import static java.util.Objects.requireNonNull;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.history.ChangeRecord;
import io.bumpless.rig.scenario.Action;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays the operator: submits changes in order, follows each one, and records what it sees. */
final class ScriptedOperator {
  private final OperatorClient operator;
  private final FeedRoster roster;
  private final BackgroundTasks tasks;
  private final Consumer<ChangeRecord> transitionListener;
  private final Map<String, ChangeRecord> records = new LinkedHashMap<>();
  private final Set<String> answeredIds = new HashSet<>();

  ScriptedOperator(
      OperatorClient operator,
      FeedRoster roster,
      BackgroundTasks tasks,
      Consumer<ChangeRecord> transitionListener) {
    this.operator = operator;
    this.roster = roster;
    this.tasks = tasks;
    this.transitionListener = transitionListener;
  }

  /** Starts to submit {@code change}, and returns at once. */
  synchronized void startChange(Action.Change change) {
    String id = change.id();
    change.findSubstationEdit().ifPresent(substations -> roster.startChange(id, substations));
    records.put(
        id,
        new ChangeRecord(
            id, ChangeState.QUEUED, WallClock.getUnixUs(), null, 0, null, null, null, null));
    switch (change.content()) {
      case Action.Content.Malformed(String reason) -> recordRefusal(id, reason);
      case Action.Content.Parsed content ->
          tasks.runInOrder(
              "submitting change " + id, () -> submitChange(id, content, change.base()));
    }
  }

  synchronized long countFinishedChanges() {
    return records.values().stream().filter(record -> record.state().isFinal()).count();
  }

  /**
   * Returns the changes in submission order. An unfinished one is recorded as lasting until now.
   */
  synchronized List<ChangeRecord> getRecords() {
    return records.values().stream()
        .map(
            record ->
                record.state().isFinal()
                    ? record
                    : record.withEnd(
                        record.state(), WallClock.getUnixUs(), "the rig stopped waiting"))
        .toList();
  }

  private void submitChange(String id, Action.Content.Parsed content, @Nullable Network base)
      throws IOException {
    try {
      for (Map.Entry<String, byte[]> artifact : content.artifacts().entrySet()) {
        operator.uploadArtifact(artifact.getKey(), artifact.getValue());
      }
      ChangeRequest request = new ChangeRequest(id, content.network(), null, false, "rig scenario");
      recordStatus(operator.submitChange(base == null ? request : request.withBase(base)));
      tasks.runConcurrently(
          "watching change " + id, () -> operator.watchChange(id, this::recordStatus));
    } catch (ApiException e) {
      if (e.getCode() != ApiException.Code.INVALID && e.getCode() != ApiException.Code.TOO_LARGE) {
        throw e;
      }
      recordRefusal(id, String.valueOf(e.getMessage()));
    }
  }

  private synchronized void recordRefusal(String id, String reason) {
    recordTransition(
        requireNonNull(records.get(id))
            .withEnd(ChangeState.REFUSED, WallClock.getUnixUs(), reason));
  }

  private synchronized void recordStatus(ChangeStatus status) {
    ChangeRecord known = requireNonNull(records.get(status.id()));
    if (!answeredIds.add(status.id()) && known.state() == status.state()) {
      return;
    }
    long nowUs = WallClock.getUnixUs();
    boolean isApplied = status.state() == ChangeState.APPLIED;
    Long acknowledgedUs = known.acknowledgedUs();
    if (acknowledgedUs == null && (isApplied || status.state() == ChangeState.COMMITTED)) {
      acknowledgedUs = nowUs;
    }
    recordTransition(
        new ChangeRecord(
            known.id(),
            status.state(),
            known.submittedUs(),
            acknowledgedUs,
            nowUs,
            isApplied ? status.epoch() : null,
            isApplied ? status.activationTick() : null,
            isApplied ? status.substations() : null,
            isApplied ? null : status.reason()));
  }

  private void recordTransition(ChangeRecord record) {
    records.put(record.id(), record);
    if (record.state().isFinal()) {
      roster.finishChange(record.id(), record.epoch());
    }
    transitionListener.accept(record);
  }
}
