package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.model.Timing;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Reads a tick that an operator gives as a number or as a time. */
final class TickArgument {
  static final String DESCRIPTION = "A tick number, or a time such as 2027-01-08T06:30:00.25Z.";

  private TickArgument() {}

  static boolean isNumber(String text) {
    return text.matches("[0-9]{1,15}");
  }

  static long parseTick(String name, String text, Timing timing) {
    if (isNumber(text)) {
      return Long.parseLong(text);
    }
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'));
      CommandException.checkRange("the year of " + name, time.getYear(), 1971, 2200);
      return timing.getTickAt(time.toEpochSecond() * 1_000_000 + time.getNano() / 1000);
    } catch (DateTimeParseException _) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          name
              + "="
              + text
              + " is neither a tick number nor a time with an offset, such as 2027-01-08T06:30:00Z");
    }
  }
}
