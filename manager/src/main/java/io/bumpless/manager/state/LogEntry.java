package io.bumpless.manager.state;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.SafeguardRequest;
import java.util.List;
import java.util.Map;

/**
 * An entry of the managers' log. One may be applied late or twice, so each takes effect only if the
 * state that it was proposed for still holds.
 */
public sealed interface LogEntry {

  /** Who asked, and when by the leader's clock. */
  record Origin(String user, long unixUs) {
    /** The user of the steps that the manager takes by itself. */
    public static final String MANAGER = "";
  }

  /** A complete cut of one region. */
  record Cut(long tick, List<Integer> streamIds, List<Integer> groupIds) {}

  /** Queues a change. */
  record Submit(ChangeRequest request, Origin origin) implements LogEntry {}

  /** Queues the undoing of an applied change, ahead of every uncommitted one. */
  record Revert(RevertRequest request, Origin origin) implements LogEntry {}

  /** Starts to prepare the first queued change. */
  record Prepare(Transition transition) implements LogEntry {}

  /** Leaves the prepared change of {@code epoch} to an operator's decision. */
  record Hold(long epoch, List<ChangeStatus.Rehearsal> rehearsals) implements LogEntry {}

  /** From this entry on, the change of {@code epoch} only rolls forward. */
  record Commit(long epoch, Origin origin) implements LogEntry {}

  /** Every group in the scope has sealed the go for {@code epoch}. */
  record Apply(Epoch epoch, long unixUs) implements LogEntry {}

  /** Refuses a queued change, or rolls back an uncommitted one. */
  record Abort(String changeId, String reason, Origin origin) implements LogEntry {}

  /** Changes hosts and records cuts, if the desired state still has {@code baseVersion}. */
  record Maintain(long baseVersion, Map<Integer, Hosting> hostings, List<Cut> cuts)
      implements LogEntry {}

  /** Excludes a worker from placement, or includes it again. */
  record Drain(String node, boolean isDrained, Origin origin) implements LogEntry {}

  /** Enables or disables a safeguard. */
  record SetSafeguard(SafeguardRequest request, Origin origin) implements LogEntry {}

  /** Stores part of a JAR. */
  record StoreArtifact(WorkerCommand.ArtifactChunk chunk) implements LogEntry {}
}
