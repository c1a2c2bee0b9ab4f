package io.bumpless.manager.migration;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.api.ChangeState;

/** Gives an entry of log format 3 or earlier the effect that it had before concurrent changes. */
final class FormatThreeEntries {
  private FormatThreeEntries() {}

  static void applyEntry(ClusterState state, long index, LogEntry entry) {
    switch (entry) {
      case LogEntry.Part part ->
          state.getEntryParts().addPart(part).ifPresent(whole -> applyEntry(state, index, whole));
      case LogEntry.Prepare prepare -> applyPreparation(state, index, prepare);
      case LogEntry.Resolve resolve -> applyResolution(state, index, resolve);
      default -> state.applyEntry(index, entry);
    }
  }

  /**
   * A plan had no base version. It was valid if it had the next epoch, and its regions were free.
   */
  private static void applyPreparation(ClusterState state, long index, LogEntry.Prepare prepare) {
    Transition transition = prepare.transition();
    Change change = state.getChanges().find(transition.changeId());
    if (change != null
        && change.state() == ChangeState.QUEUED
        && transition.epoch() == state.getDesired().lastEpoch() + 1
        && !new RegionLocks(state.getOrder()).isLocked(change)) {
      state.applyEntry(
          index,
          new LogEntry.Prepare(
              transition,
              prepare.originsByStream(),
              prepare.restorePoint(),
              prepare.warnings(),
              index));
    }
  }

  /** A resolution also sent uncommitted reverts back to the queue. */
  private static void applyResolution(ClusterState state, long index, LogEntry.Resolve resolve) {
    if (resolve.baseVersion() != state.getDesired().version()) {
      return;
    }
    state.applyEntry(index, resolve);
    for (long epoch : resolve.requeuedEpochs()) {
      if (state.getCommittedTransitions().stream()
          .noneMatch(committed -> committed.epoch() == epoch)) {
        state.applyEntry(index, new LogEntry.Requeue(epoch));
      }
    }
  }
}
