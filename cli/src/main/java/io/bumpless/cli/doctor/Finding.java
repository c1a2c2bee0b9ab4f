package io.bumpless.cli.doctor;

/** The result of one check of {@code bumpless doctor}. */
record Finding(Level level, String check, String detail) {
  enum Level {
    OK,
    /** Cycles may be late. */
    WARNING,
    /** A node cannot work. */
    ERROR
  }
}
