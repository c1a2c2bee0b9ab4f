package io.bumpless.protocol.api;

import org.jspecify.annotations.Nullable;

/** A failed operator request. The message is written for the operator. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a request failed. */
  public enum Code {
    INVALID,
    FORBIDDEN,
    NOT_FOUND,
    CONFLICT,
    TOO_LARGE,
    RATE_LIMITED,
    /** This manager is not the leader, or cannot answer now. The request may have taken effect. */
    UNAVAILABLE,
    INTERNAL
  }

  private final Code code;
  private final @Nullable String leader;

  public ApiException(Code code, String message) {
    this(code, message, null);
  }

  public ApiException(Code code, String message, @Nullable String leader) {
    super(message);
    this.code = code;
    this.leader = leader;
  }

  public Code getCode() {
    return code;
  }

  /** Returns the manager to ask instead, if known. */
  public @Nullable String getLeader() {
    return leader;
  }
}
