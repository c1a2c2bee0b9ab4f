package io.bumpless.engine.loader.support;

import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.DateFormat;
import java.text.Format;
import java.text.MessageFormat;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.Locale;
import java.util.MissingResourceException;
import java.util.Objects;
import java.util.Random;
import java.util.ResourceBundle;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.stream.Gatherer;

/**
 * Replaces the JDK's clocks, seeds and raw NaN bits. It is public only for the code that {@code
 * JdkSubstitutions} inserts.
 */
public final class DeterministicCalls {
  private static final int CENTURY_START_YEAR = 1950;

  private DeterministicCalls() {}

  public static long currentTimeMillis() {
    return TimeUnit.MICROSECONDS.toMillis(getEnvironment().getUnixUs());
  }

  /** Only differences of this clock have a meaning, and those within one call stay real. */
  public static long nanoTime() {
    CallEnvironment environment = getEnvironment();
    return TimeUnit.MICROSECONDS.toNanos(environment.getUnixUs()) + environment.readStopwatchNs();
  }

  public static Clock getClock() {
    return getZonedClock(ZoneOffset.UTC);
  }

  public static Clock getZonedClock(ZoneId zone) {
    return new TickClock(zone);
  }

  public static Clock tickMillis(ZoneId zone) {
    return Clock.tick(getZonedClock(zone), Duration.ofMillis(1));
  }

  public static Clock tickSeconds(ZoneId zone) {
    return Clock.tick(getZonedClock(zone), Duration.ofSeconds(1));
  }

  public static Clock tickMinutes(ZoneId zone) {
    return Clock.tick(getZonedClock(zone), Duration.ofMinutes(1));
  }

  public static Throwable markConstructedError(Throwable error) {
    error.addSuppressed(new MachineErrors.ConstructionMarker());
    return error;
  }

  public static Calendar setCalendarTime(Calendar calendar) {
    calendar.setTimeInMillis(currentTimeMillis());
    return calendar;
  }

  /** Makes two-digit years mean 1950 to 2049. The JDK derives that range from the real clock. */
  @SuppressWarnings("JavaUtilDate")
  public static DateFormat fixCentury(DateFormat format) {
    if (format instanceof SimpleDateFormat simple) {
      simple.set2DigitYearStart(Date.from(Instant.parse(CENTURY_START_YEAR + "-01-01T00:00:00Z")));
    }
    return format;
  }

  public static <T, R> Gatherer<T, ?, R> mapSequentially(
      int unusedConcurrency, Function<? super T, ? extends R> mapper) {
    return Gatherer.ofSequential((_, element, output) -> output.push(mapper.apply(element)));
  }

  public static MessageFormat fixNestedCenturies(MessageFormat message) {
    for (Format format : message.getFormats()) {
      if (format instanceof DateFormat dateFormat) {
        fixCentury(dateFormat);
      }
    }
    return message;
  }

  public static long drawSeed() {
    return getEnvironment().drawSeed();
  }

  public static Random createRandom() {
    return new Random(drawSeed());
  }

  public static RandomGenerator createGenerator(String algorithm) {
    return RandomGeneratorFactory.of(algorithm).create(drawSeed());
  }

  /** SecureRandom only adds {@code seed} to the entropy of its machine. */
  public static RandomGenerator createSeededGenerator(
      RandomGeneratorFactory<?> factory, byte[] seed) {
    if (factory.isStochastic()) {
      throw new UnsupportedOperationException(
          "random algorithm " + factory.name() + " is not deterministic");
    }
    return factory.create(seed);
  }

  public static double drawDouble() {
    return (drawSeed() >>> (Long.SIZE - Double.PRECISION)) * 0x1p-53;
  }

  public static UUID drawUuid() {
    long version4Bits = (drawSeed() & ~0xF000L) | 0x4000L;
    return new UUID(version4Bits, (drawSeed() >>> 2) | Long.MIN_VALUE);
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static ResourceBundle getBundle() {
    throw new MissingResourceException("component code has no resource bundles", "", "");
  }

  public static boolean isConcurrent() {
    return false;
  }

  public static Charset getCharset() {
    return StandardCharsets.UTF_8;
  }

  public static double canonicalizeNan(double value) {
    return Double.isNaN(value) ? Double.NaN : value;
  }

  public static float canonicalizeNan(float value) {
    return Float.isNaN(value) ? Float.NaN : value;
  }

  /** Component code cannot read the bits of a NaN, so it cannot notice the change. */
  public static double[] canonicalizeNan(double[] values) {
    Meter.chargeCopy(values.length);
    for (int index = 0; index < values.length; index++) {
      if (Double.isNaN(values[index])) {
        values[index] = Double.NaN;
      }
    }
    return values;
  }

  public static float[] canonicalizeNan(float[] values) {
    Meter.chargeCopy(values.length);
    for (int index = 0; index < values.length; index++) {
      if (Float.isNaN(values[index])) {
        values[index] = Float.NaN;
      }
    }
    return values;
  }

  public static DoubleBuffer putDoubles(
      DoubleBuffer target, double[] values, int offset, int count) {
    Objects.checkFromIndexSize(offset, count, values.length);
    return target.put(canonicalizeNan(Arrays.copyOfRange(values, offset, offset + count)));
  }

  public static FloatBuffer putFloats(FloatBuffer target, float[] values, int offset, int count) {
    Objects.checkFromIndexSize(offset, count, values.length);
    return target.put(canonicalizeNan(Arrays.copyOfRange(values, offset, offset + count)));
  }

  /**
   * Sets the locale, time zone and century of the process. The JDK reads them in too many places,
   * several of them internal, to replace each call.
   */
  public static void setProcessDefaults() {
    Locale.setDefault(Locale.US);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
    JdkFields.setStaticInt(
        JdkFields.findField(Date.class, "defaultCenturyStart"), CENTURY_START_YEAR);
  }

  private static CallEnvironment getEnvironment() {
    return Meter.getCurrent().getEnvironment();
  }
}
