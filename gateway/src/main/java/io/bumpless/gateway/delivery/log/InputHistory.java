package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.SealRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The seal records that a gateway retains, of hosted and former groups. */
public interface InputHistory {
  /** Every retained record of the requested ranges before {@code endTick}, ascending. */
  record Page(long endTick, Map<Integer, List<SealRecord>> recordsByGroupId) {
    public List<SealRecord> getRecords(int groupId) {
      return recordsByGroupId.getOrDefault(groupId, List.of());
    }
  }

  /** Returns the oldest retained tick, or 0 if there is none. */
  long getFirstTick();

  /**
   * Reads the oldest records of {@code ranges}, one range per group, up to about {@code maxBytes}.
   */
  void readPage(List<FetchResults> ranges, int maxBytes, Consumer<Page> onRead);

  /** Runs {@code action} once the records of the ticks that are sealed so far are fsynced. */
  void runWhenDurable(Runnable action);

  /** Stores records from a peer, and runs {@code onDurable} after the fsync. */
  void storeRecords(Map<Integer, List<SealRecord>> recordsByGroupId, Runnable onDurable);
}
