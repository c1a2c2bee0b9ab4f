package io.bumpless.cli.operator;

import io.bumpless.protocol.api.ChangeRequest;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses the period for which a change is watched, such as {@code 30s}, {@code 10m} or {@code
 * 1h30m}.
 */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    Duration duration;
    try {
      duration = Duration.parse("PT" + text);
    } catch (DateTimeParseException _) {
      throw new TypeConversionException(
          "\"" + text + "\" is not a duration such as 30s, 10m or 2h");
    }
    Duration maxDuration = Duration.ofMillis(ChangeRequest.MAX_AUTO_REVERT_MS);
    if (duration.toSeconds() < 1 || duration.compareTo(maxDuration) > 0) {
      throw new TypeConversionException(text + " is outside 1s to " + maxDuration.toHours() + "h");
    }
    return duration;
  }
}
