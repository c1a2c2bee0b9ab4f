package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Value;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;

/**
 * What the requests of clients need of the groups that this gateway hosts. Other groups are
 * ignored.
 */
public interface HostedGroups {

  /** Offers an input for sealing. {@code payload} is valid only during the call. */
  void submitInput(int groupId, String substation, long tick, Value payload);

  void countLateCycle(int groupId);

  /** Adds the requested cycles that are sealed but not yet in the result log to {@code batch}. */
  void writePendingCycles(int groupId, SubstationRequest.ReadCycles request, BatchBuffer batch);
}
