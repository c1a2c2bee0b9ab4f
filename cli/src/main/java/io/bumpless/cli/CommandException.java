package io.bumpless.cli;

/** Ends a command with a message on stderr, without a stack trace, and an {@link ExitCode}. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int exitCode;

  public CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
