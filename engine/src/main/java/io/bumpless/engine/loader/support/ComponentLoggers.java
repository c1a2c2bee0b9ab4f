package io.bumpless.engine.loader.support;

import java.util.Arrays;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * The loggers that component code gets from SLF4J and {@code java.util.logging}. They pass lines of
 * level INFO and above to {@link Step#log}. A line is formatted even if it is then dropped, because
 * formatting runs component code. It is public only for the code that {@code JdkSubstitutions}
 * inserts.
 */
public final class ComponentLoggers {
  private static final int ITERATIONS_PER_LINE = 256;

  private ComponentLoggers() {}

  public static Logger createSlf4jLogger() {
    return new Slf4jLogger();
  }

  public static java.util.logging.Logger createJdkLogger() {
    return new JdkLogger();
  }

  private static void writeLine(
      Object level, @Nullable String message, @Nullable Throwable thrown) {
    String line = level + " " + message + (thrown == null ? "" : ": " + thrown);
    Meter.chargeWork(ITERATIONS_PER_LINE + line.length());
    Meter.getCurrent().getEnvironment().writeLogLine(line);
  }

  private static final class JdkLogger extends java.util.logging.Logger {
    private static final SimpleFormatter FORMATTER = new SimpleFormatter();

    JdkLogger() {
      super("component", null);
    }

    @Override
    public void log(LogRecord entry) {
      if (isLoggable(entry.getLevel())) {
        writeLine(entry.getLevel(), FORMATTER.formatMessage(entry), entry.getThrown());
      }
    }
  }

  private static final class Slf4jLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    public String getName() {
      return "component";
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
      // MessageFormatter would catch the error of an exhausted budget in an argument's toString.
      Object[] texts =
          arguments == null
              ? null
              : Stream.of(arguments).map(Slf4jLogger::formatArgument).toArray();
      writeLine(level, MessageFormatter.basicArrayFormat(pattern, texts), thrown);
    }

    private static String formatArgument(@Nullable Object argument) {
      CallMeter.chargeScan(argument);
      String text = Arrays.deepToString(new Object[] {argument});
      return text.substring(1, text.length() - 1);
    }
  }
}
