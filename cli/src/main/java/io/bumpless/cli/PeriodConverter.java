package io.bumpless.cli;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a period from 1 ms to a day, such as {@code 200ms}, {@code 0.5s} or {@code 1h30m}. */
public final class PeriodConverter implements ITypeConverter<Duration> {
  private static final Duration MAX_PERIOD = Duration.ofDays(1);

  @Override
  public Duration convert(String text) {
    Duration period;
    try {
      period =
          text.endsWith("ms")
              ? Duration.ofMillis(Long.parseLong(text.substring(0, text.length() - "ms".length())))
              : Duration.parse("PT" + text);
    } catch (DateTimeParseException | NumberFormatException _) {
      throw new TypeConversionException(
          "\"" + text + "\" is not a duration such as 200ms, 1s or 5m");
    }
    if (period.compareTo(Duration.ofMillis(1)) < 0 || period.compareTo(MAX_PERIOD) > 0) {
      throw new TypeConversionException(text + " is outside 1ms to 24h");
    }
    return period;
  }
}
