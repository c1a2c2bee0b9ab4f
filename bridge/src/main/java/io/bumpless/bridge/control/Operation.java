package io.bumpless.bridge.control;

import io.bumpless.bridge.points.CommandSpec;
import io.bumpless.model.Timing;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one change of a command asks of the equipment, from the change until its confirmation. */
final class Operation {
  /** The time for which a bridge tries to operate, after any wait for another bridge. */
  static final long RETRY_PERIOD_US = 10_000_000;

  /** The {@link #changeTick} of a command that the bridge has not seen change. */
  static final long UNKNOWN_TICK = 0;

  private static final long SELECT_RETRY_INTERVAL_US = 500_000;

  /** Covers the rounding of a feedback that the device holds as a float. */
  private static final double RELATIVE_TOLERANCE = 0x1p-22;

  /** In the order of a successful operation. */
  enum State {
    PENDING,
    SELECTING,
    SELECTED,
    DESELECTING,
    EXECUTING,
    CONFIRMING,
    ENDED
  }

  final CommandSpec command;
  final double rawValue;
  private final double expectedFeedback;

  /** The first tick whose command may have had this value. */
  private final long changeTick;

  private final long createdUs;
  private final long responseTimeoutUs;
  private State state = State.PENDING;
  private long stateStartUs;

  /** The deadline of the newest command that allows this bridge to operate. */
  private long authorizationEndUs = Long.MIN_VALUE;

  private long retryUs = Long.MIN_VALUE;
  private boolean isWithdrawn;
  private boolean isContested;
  private boolean hasUnansweredWrite;
  private boolean hasSeenFeedback;
  private @Nullable String failure;
  private String lastWaitReason = "no bridge could write it in time";

  Operation(
      CommandSpec command,
      double rawValue,
      double expectedFeedback,
      long changeTick,
      long responseTimeoutUs,
      long nowUs) {
    this.command = command;
    this.rawValue = rawValue;
    this.expectedFeedback = expectedFeedback;
    this.changeTick = changeTick;
    this.responseTimeoutUs = responseTimeoutUs;
    createdUs = nowUs;
  }

  State getState() {
    return state;
  }

  /** Returns why the operation has ended without its feedback, or null. */
  @Nullable String getFailure() {
    return failure;
  }

  boolean isConfirmed() {
    return state == State.ENDED && failure == null;
  }

  /** Returns true while the device is reserved for this operation. */
  boolean isInProgress() {
    return state != State.PENDING && state != State.CONFIRMING && state != State.ENDED;
  }

  /**
   * Takes an on-time command that has this value. If another bridge may have written it, this one
   * waits until that write would have shown in the feedback.
   */
  void handleCommand(long tick, SealHistory seals, Timing timing) {
    isContested = !seals.isExclusive(changeTick, tick);
    long holdOffTicks = timing.countTicks(getHoldOffUs(seals));
    boolean isAllowed =
        (changeTick != UNKNOWN_TICK || command.catchesUp())
            && seals.isExclusive(Math.max(changeTick, tick - holdOffTicks), tick);
    if (isAllowed) {
      authorizationEndUs = Math.max(authorizationEndUs, seals.getAuthorizationEndUs(tick));
    }
    endIfWritten();
  }

  /**
   * Takes a newer value of the command. A selected set-point may still be executed by its deadline,
   * because one that changes at every tick would otherwise never be.
   */
  void withdraw() {
    isWithdrawn = true;
    if (!isSetPoint() || !isInProgress()) {
      authorizationEndUs = Long.MIN_VALUE;
    }
    if (state == State.PENDING) {
      endOperation(
          isSetPoint() || isContested ? null : "the command changed again before it was written");
    }
  }

  boolean matchesFeedback(double value) {
    return Math.abs(value - expectedFeedback)
        <= command.tolerance() + RELATIVE_TOLERANCE * Math.abs(expectedFeedback);
  }

  /** Takes a feedback that shows the expected value, or that of a later write to this point. */
  void confirm() {
    hasSeenFeedback = true;
    if (state == State.CONFIRMING || state == State.ENDED) {
      endOperation(null);
    }
    endIfWritten();
  }

  boolean canStart(long nowUs) {
    return state == State.PENDING && nowUs <= authorizationEndUs && nowUs >= retryUs;
  }

  /** A trip must not wait for set-points. Otherwise the older change goes first. */
  boolean precedes(Operation other) {
    return isSetPoint() == other.isSetPoint() ? changeTick < other.changeTick : other.isSetPoint();
  }

  /** Returns the request to send at once, if there is one. */
  Optional<DeviceRequest> takeRequest(long nowUs) {
    if (canStart(nowUs)) {
      return command.needsSelect()
          ? startRequest(State.SELECTING, DeviceRequest.Phase.SELECT, nowUs)
          : startRequest(State.EXECUTING, DeviceRequest.Phase.EXECUTE, nowUs);
    }
    if (state != State.SELECTED) {
      return Optional.empty();
    }
    if (nowUs <= authorizationEndUs) {
      return startRequest(State.EXECUTING, DeviceRequest.Phase.EXECUTE, nowUs);
    }
    return isWithdrawn || nowUs - stateStartUs > responseTimeoutUs
        ? startRequest(State.DESELECTING, DeviceRequest.Phase.DESELECT, nowUs)
        : Optional.empty();
  }

  /** Takes the answer to the last request; {@code refusal} is null if it is positive. */
  void handleResponse(@Nullable String refusal, long nowUs) {
    switch (state) {
      case SELECTING -> {
        if (refusal == null) {
          enterState(State.SELECTED, nowUs);
        } else {
          scheduleRetry(
              "the station refused the select: " + refusal, nowUs + SELECT_RETRY_INTERVAL_US);
        }
      }
      case DESELECTING -> scheduleRetry("no command was on time after the select", nowUs);
      case EXECUTING -> {
        if (refusal == null) {
          enterState(hasSeenFeedback ? State.ENDED : State.CONFIRMING, nowUs);
        } else {
          endOperation("the station refused it: " + refusal);
        }
      }
      default -> throw new IllegalStateException("state=" + state + " expects no response");
    }
  }

  /** An unanswered write is repeated once, and only if the feedback shows that it had no effect. */
  void handleDisconnection(long nowUs) {
    if (state == State.EXECUTING && hasUnansweredWrite) {
      endOperation("the station has answered neither the write nor its repetition");
    } else if (state == State.EXECUTING) {
      hasUnansweredWrite = true;
      scheduleRetry("the station did not answer the write", nowUs + getFeedbackTimeoutUs());
      endIfWritten();
    } else if (isInProgress()) {
      scheduleRetry("the connection failed during the select", nowUs);
    }
  }

  void checkTimeouts(double feedback, SealHistory seals, long nowUs) {
    long ageUs = nowUs - createdUs;
    if (state == State.CONFIRMING && nowUs - stateStartUs > getFeedbackTimeoutUs()) {
      endOperation(
          "it was written, but after %d ms its feedback is %s instead of %s"
              .formatted(command.feedbackTimeoutMs(), describeValue(feedback), expectedFeedback));
    } else if (state == State.PENDING && !command.catchesUp()) {
      if (changeTick == UNKNOWN_TICK && ageUs > getHoldOffUs(seals)) {
        endOperation(
            "it differs from its feedback after a start or an outage, and has no catch_up");
      } else if (ageUs > getHoldOffUs(seals) + RETRY_PERIOD_US) {
        endOperation("it has expired: " + describeWaitReason());
      }
    }
  }

  /** Returns what an operator should know about this operation. */
  Optional<String> findProblem(SealHistory seals, long nowUs) {
    if (state == State.ENDED) {
      return Optional.ofNullable(failure);
    }
    return state != State.CONFIRMING && nowUs - createdUs > getHoldOffUs(seals) + responseTimeoutUs
        ? Optional.of("it is overdue: " + describeWaitReason())
        : Optional.empty();
  }

  private boolean isSetPoint() {
    return command.rule() instanceof CommandSpec.SetPoint;
  }

  private String describeWaitReason() {
    return isContested && retryUs == Long.MIN_VALUE
        ? "another bridge may have written it, but its feedback has not followed"
        : lastWaitReason;
  }

  /**
   * Returns the time from the start of a tick until a write for that tick shows in the feedback.
   */
  private long getHoldOffUs(SealHistory seals) {
    return seals.getDeadlineUs() + responseTimeoutUs + getFeedbackTimeoutUs();
  }

  private long getFeedbackTimeoutUs() {
    return TimeUnit.MILLISECONDS.toMicros(command.feedbackTimeoutMs());
  }

  /** If nobody can have written it, the write is made whatever the feedback, which may be stale. */
  private void endIfWritten() {
    if (state == State.PENDING && hasSeenFeedback && (isContested || hasUnansweredWrite)) {
      endOperation(null);
    }
  }

  private Optional<DeviceRequest> startRequest(State next, DeviceRequest.Phase phase, long nowUs) {
    // A feedback that has changed back since does not confirm this write.
    hasSeenFeedback &= next != State.EXECUTING;
    enterState(next, nowUs);
    return Optional.of(new DeviceRequest(command, phase, rawValue));
  }

  private void scheduleRetry(String waitReason, long earliestUs) {
    lastWaitReason = waitReason;
    retryUs = earliestUs;
    state = State.PENDING;
    if (isWithdrawn) {
      endOperation("the command changed again, and " + waitReason);
    }
  }

  private void enterState(State next, long nowUs) {
    state = next;
    stateStartUs = nowUs;
  }

  private void endOperation(@Nullable String cause) {
    state = State.ENDED;
    failure = cause;
  }

  private static String describeValue(double value) {
    return Double.isNaN(value) ? "invalid" : Double.toString(value);
  }
}
