package io.bumpless.cli;

/** Ends a command with a message on stderr, without a stack trace, and an {@link ExitCode}. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int exitCode;

  public CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  /** Refuses a {@code value} of {@code option} that is outside [min, max]. */
  public static void checkRange(String option, long value, long min, long max) {
    if (value < min || value > max) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "%s=%d is outside [%d, %d]".formatted(option, value, min, max));
    }
  }

  public int getExitCode() {
    return exitCode;
  }
}
