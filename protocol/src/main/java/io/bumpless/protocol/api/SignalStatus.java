package io.bumpless.protocol.api;

import java.util.List;
import java.util.SortedMap;

/**
 * The audit record of one sent value, and what has become of it.
 *
 * @param originTick the first tick that was tried, from which consumers count the value's age
 * @param ticksByGroup the tick into which each input group has sealed it
 * @param missedGroups those that have consumers, and will never seal it
 */
public record SignalStatus(
    Submission submission,
    State state,
    long originTick,
    SortedMap<String, Long> ticksByGroup,
    List<String> missedGroups) {

  /**
   * Who has sent what, and when by the leader's clock.
   *
   * @param user empty if the managers repeat a value for new consumers
   * @param value as it was sent, but abbreviated if it is long
   * @param valueSha256 identifies the whole value
   */
  public record Submission(
      String id,
      String signal,
      String value,
      String valueSha256,
      String user,
      String comment,
      long unixUs) {}

  /** Every state but the first is final. */
  public enum State {
    PENDING,
    /** Every consumer gets the value exactly once. */
    APPLIED,
    /** The consumers of some groups get it once, and the others never. */
    PARTLY_APPLIED,
    /** No consumer ever gets it. */
    NOT_APPLIED
  }
}
