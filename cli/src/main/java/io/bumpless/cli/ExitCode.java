package io.bumpless.cli;

/** The exit codes of every command. Scripts rely on them. */
public final class ExitCode {
  public static final int SUCCESS = 0;

  /** A violation, a change that was not applied, or a failed local I/O operation. */
  public static final int FAILURE = 1;

  /** An argument or an input file is invalid. Nothing was changed. */
  public static final int INVALID_INPUT = 2;

  /** The cluster did not answer. */
  public static final int UNAVAILABLE = 3;

  /** A defect in bumpless. */
  public static final int INTERNAL_ERROR = 4;

  private ExitCode() {}
}
