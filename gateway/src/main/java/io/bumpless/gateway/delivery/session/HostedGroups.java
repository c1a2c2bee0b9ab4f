package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Value;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the requests of clients need of the groups that this gateway hosts. Other groups are
 * ignored.
 */
public interface HostedGroups {

  /** Offers an input for sealing. {@code payload} is valid only during the call. */
  void submitInput(int groupId, String substation, long tick, Value payload);

  /** Notes that a session of {@code substation} is alive, so that its inputs are waited for. */
  void recordHeartbeat(int groupId, String substation);

  /** {@code wasBuffered} is true if the report arrived before its session was attached. */
  void countLateCycle(int groupId, String substation, boolean wasBuffered);

  /** Shows {@code description} in the next reports, instead of that client's previous alarm. */
  void recordAlarm(int groupId, String substation, String client, String description);

  /** Adds the requested cycles that are sealed but not yet in the result log to {@code batch}. */
  void writePendingCycles(int groupId, SubstationRequest.ReadCycles request, BatchBuffer batch);

  /** Reads the oldest stored seal records of a hosted or former group in a range of ticks. */
  void readRecords(int groupId, long firstTick, long endTick, Consumer<List<SealRecord>> onRead);
}
