package io.bumpless.protocol.api;

import java.util.UUID;

/**
 * Asks to send one value of a signal.
 *
 * @param id chosen by the client; repeating a request returns the status of the first
 * @param value its elements, separated by commas; empty for an event
 * @param comment why it is sent, for the audit record
 * @param timeoutMs the value enters no tick that starts later than this after the first one that
 *     was tried; 0 for the default
 */
public record SignalRequest(String id, String value, String comment, long timeoutMs) {
  public static final long DEFAULT_TIMEOUT_MS = 5_000;
  public static final long MAX_TIMEOUT_MS = 60_000;

  private static final int MAX_ID_LENGTH = 200;
  private static final int MAX_COMMENT_LENGTH = 1_000;
  private static final int MAX_VALUE_LENGTH = 1 << 20;

  public SignalRequest {
    checkRange("the length of id", id.length(), 1, MAX_ID_LENGTH);
    checkRange("the length of value", value.length(), 0, MAX_VALUE_LENGTH);
    checkRange("the length of comment", comment.length(), 0, MAX_COMMENT_LENGTH);
    checkRange("timeout_ms", timeoutMs, 0, MAX_TIMEOUT_MS);
    timeoutMs = timeoutMs == 0 ? DEFAULT_TIMEOUT_MS : timeoutMs;
  }

  /** Creates a request with a random id, no comment and the default timeout. */
  public static SignalRequest createUnique(String value) {
    return new SignalRequest(UUID.randomUUID().toString(), value, "", 0);
  }

  private static void checkRange(String subject, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s is %d; expected %d to %d".formatted(subject, value, min, max));
    }
  }
}
