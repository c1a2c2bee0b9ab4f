package io.bumpless.engine.binding;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.InitializerFailedError;
import io.bumpless.engine.loader.support.MachineErrors;
import io.bumpless.engine.loader.support.RegexOverflowError;
import org.jspecify.annotations.Nullable;

/** Describes what component code threw, for an operator. */
public final class Failures {
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_CAUSE_COUNT = 3;
  private static final int MAX_LENGTH = 4000;

  private Failures() {}

  /**
   * Rethrows a failure that other replicas do not share.
   *
   * @param thrower the object whose code has thrown, if it is known
   */
  static void rethrowIfFatal(Throwable thrown, @Nullable Object thrower) {
    MachineErrors.rethrowIfFatal(
        thrown, thrower == null ? null : thrower.getClass().getClassLoader());
  }

  /** Returns true if a step that threw {@code thrown} took so long that the next should wait. */
  public static boolean isExhaustion(@Nullable Throwable thrown) {
    return thrown instanceof ComponentAbortedError
        || (thrown instanceof StackOverflowError && !(thrown instanceof RegexOverflowError));
  }

  /** Returns true if the call that threw {@code thrown}, or a class initializer, was aborted. */
  public static boolean isAbort(Throwable thrown) {
    boolean isWrapped = thrown instanceof InitializerFailedError;
    return (isWrapped ? thrown.getCause() : thrown) instanceof ComponentAbortedError;
  }

  /** Returns the message of a deliberate refusal, or the stack trace of anything else. */
  static ComponentException toRefusal(String prefix, Throwable thrown) {
    boolean isDeliberate =
        thrown.getClass() == IllegalArgumentException.class
            || thrown instanceof CodeRefusedException;
    String reason = isDeliberate ? thrown.getMessage() : null;
    return new ComponentException(prefix + (reason != null ? truncate(reason) : describe(thrown)));
  }

  /** Returns the exception and its causes, each with the stack frames of the component. */
  public static String describe(Throwable thrown) {
    try {
      // A component's exception class can override getMessage.
      return ExecutionBudget.callWithOwnBudget(0, () -> truncate(formatTrace(thrown)));
    } catch (Throwable e) {
      rethrowIfFatal(e, thrown);
      return thrown.getClass().getName();
    }
  }

  private static String formatTrace(Throwable thrown) {
    StringBuilder text = new StringBuilder();
    Throwable cause = thrown;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_COUNT; depth++) {
      text.append(depth == 0 ? "" : "\ncaused by ");
      text.append(
          cause instanceof ComponentAbortedError
                  || cause instanceof RegexOverflowError
                  || cause instanceof InitializerFailedError
              ? cause.getMessage()
              : cause.toString());
      appendFrames(text, cause.getStackTrace());
      cause = cause.getCause();
    }
    return text.toString();
  }

  private static void appendFrames(StringBuilder text, StackTraceElement[] frames) {
    int frameCount = 0;
    for (StackTraceElement frame : frames) {
      String className = frame.getClassName();
      boolean isCaller =
          className.equals(BoundComponent.class.getName())
              || className.equals(ComponentObjects.class.getName())
              || className.equals(SetupCalls.class.getName())
              || className.startsWith(ComputedRecords.class.getName());
      if (frameCount == MAX_FRAME_COUNT || (isCaller && frameCount > 0)) {
        return;
      }
      if (!isCaller && !className.startsWith(ComponentCode.class.getPackageName())) {
        text.append("\n  at ").append(className).append('.').append(frame.getMethodName());
        text.append('(').append(frame.getFileName()).append(':').append(frame.getLineNumber());
        text.append(')');
        frameCount++;
      }
    }
  }

  private static String truncate(String text) {
    return text.length() <= MAX_LENGTH ? text : text.substring(0, MAX_LENGTH) + "...";
  }
}
