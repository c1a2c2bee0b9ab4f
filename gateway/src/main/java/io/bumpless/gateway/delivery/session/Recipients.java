package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.substation.CycleRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The sessions that receive the results of one revision of a group. It is a cache of the {@link
 * SessionTable}, in which finding a substation by name costs several cache misses.
 */
public final class Recipients {
  private final SessionTable table;
  private final int groupId;
  private final Timing timing;
  private final List<GatewayAssignment.SubstationPlan> substations;

  /** For each substation, its first index in the arrays below; then their length. */
  private final int[] startIndexes;

  private Session[] sessions = {};
  private int[] handles = {};
  private long tableVersion = -1;

  public Recipients(SessionTable table, int groupId, GatewayAssignment.GroupRevision revision) {
    this.table = table;
    this.groupId = groupId;
    timing = revision.timing();
    substations = revision.substations();
    startIndexes = new int[substations.size() + 1];
  }

  /** Adds {@code record} to the batch of every session that has bound a substation. */
  public void sendResult(int substationIndex, long tick, CycleRecord record) {
    if (tableVersion != table.getVersion()) {
      findSessions();
    }
    for (int index = startIndexes[substationIndex];
        index < startIndexes[substationIndex + 1];
        index++) {
      table.heldResults.addResult(sessions[index], handles[index], tick, timing, record);
    }
  }

  private void findSessions() {
    tableVersion = table.getVersion();
    List<SessionTable.Receiver> receivers = new ArrayList<>();
    for (int index = 0; index < substations.size(); index++) {
      for (SessionTable.Receiver receiver : table.getReceivers(substations.get(index).name())) {
        if (receiver.groupId() == groupId) {
          receivers.add(receiver);
        }
      }
      startIndexes[index + 1] = receivers.size();
    }
    sessions = new Session[receivers.size()];
    handles = new int[receivers.size()];
    for (int index = 0; index < handles.length; index++) {
      sessions[index] = receivers.get(index).session();
      handles[index] = receivers.get(index).handle();
    }
  }
}
