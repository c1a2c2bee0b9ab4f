package io.bumpless.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Who decides the ticks of an input group from {@code firstTick} on, and which record of them is
 * complete. It is a function of the group's earlier seal records.
 *
 * @param streamIds the inputs of a complete record, ascending
 * @param senders the session from which each of those inputs must come
 */
public record GroupConfiguration(
    long firstTick, Membership membership, int[] streamIds, long[] senders) {
  /** No session. A stream with this sender is no part of a complete record. */
  public static final long NO_SENDER = 0;

  /**
   * An entry of a seal record that changes the configuration.
   *
   * @param membership the new members, or null to keep them
   * @param streamIds the inputs whose sender changes, ascending
   */
  public record Change(@Nullable Membership membership, int[] streamIds, long[] senders) {}

  public long getSender(int streamId) {
    int index = Arrays.binarySearch(streamIds, streamId);
    return index < 0 ? NO_SENDER : senders[index];
  }
}
