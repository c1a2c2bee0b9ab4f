package io.bumpless.cli;

/** The exit codes of every command. Scripts rely on them. */
public final class ExitCode {
  public static final int SUCCESS = 0;

  /** The command ran, and its result is negative: a violation, or a change that was not applied. */
  public static final int FAILURE = 1;

  /** An argument or an input file is invalid. Nothing was changed. */
  public static final int INVALID_INPUT = 2;

  /** The cluster did not answer, or an I/O operation failed. */
  public static final int UNAVAILABLE = 3;

  /** A defect in bumpless. */
  public static final int INTERNAL_ERROR = 4;

  private ExitCode() {}
}
