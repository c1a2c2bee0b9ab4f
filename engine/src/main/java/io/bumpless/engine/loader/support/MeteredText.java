package io.bumpless.engine.loader.support;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The input of a regular expression. Backtracking has no bound in terms of sizes, so each character
 * is charged when it is read. It is public only for the code that {@code JdkCallEmitter} inserts.
 *
 * <p>The static methods that take a {@code regex} replace those of {@link String}.
 */
public final class MeteredText implements CharSequence {
  private static final int ITERATIONS_PER_READ = 4;
  private static final int COMPILATION_ITERATIONS_PER_CHARACTER = 32;

  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.DROP_METHOD_INFO);
  private static final int MAX_FRAME_COUNT = 8192;
  private static final int MIN_CHECK_INTERVAL_READS = 1024;
  private static final int MAX_CHECK_INTERVAL_READS = 16_384;

  private final CharSequence text;
  private int checkIntervalReads = MIN_CHECK_INTERVAL_READS;
  private int readsUntilCheck = MIN_CHECK_INTERVAL_READS;

  private MeteredText(CharSequence text) {
    this.text = text;
  }

  public static CharSequence wrap(CharSequence text) {
    return new MeteredText(requireNonNull(text));
  }

  public static boolean matches(String text, String regex) {
    return compilePattern(regex).matcher(wrap(text)).matches();
  }

  public static String replaceFirst(String text, String regex, String replacement) {
    return compilePattern(regex).matcher(wrap(text)).replaceFirst(replacement);
  }

  public static String replaceAll(String text, String regex, String replacement) {
    return replaceAll(compilePattern(regex).matcher(wrap(text)), replacement);
  }

  /** Replaces {@link Matcher#replaceAll(String)}, whose result grows with each match. */
  public static String replaceAll(Matcher matcher, String replacement) {
    return matcher.replaceAll(
        _ -> {
          Meter.chargeWork(replacement.length());
          CallMeter.chargeDuplicate(replacement);
          return replacement;
        });
  }

  public static String[] split(String text, String regex) {
    return split(text, regex, 0);
  }

  public static String[] split(String text, String regex, int limit) {
    return compilePattern(regex).split(wrap(text), limit);
  }

  public static String[] splitWithDelimiters(String text, String regex, int limit) {
    return compilePattern(regex).splitWithDelimiters(wrap(text), limit);
  }

  public static Predicate<String> asPredicate(Pattern pattern) {
    return text -> pattern.matcher(wrap(text)).find();
  }

  public static Predicate<String> asMatchPredicate(Pattern pattern) {
    return text -> pattern.matcher(wrap(text)).matches();
  }

  @Override
  public char charAt(int index) {
    Meter.getCurrent().chargeIterations(ITERATIONS_PER_READ);
    if (--readsUntilCheck == 0) {
      checkRecursionDepth();
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    Meter.chargeArray(end - start, 1);
    return text.subSequence(start, end);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private static Pattern compilePattern(String regex) {
    Meter.chargeWork((double) COMPILATION_ITERATIONS_PER_CHARACTER * regex.length());
    return Pattern.compile(regex);
  }

  /**
   * The matcher recurses once for each repetition of a group. The count of its frames, unlike their
   * size, is the same in every compiler tier.
   */
  private void checkRecursionDepth() {
    readsUntilCheck = checkIntervalReads;
    checkIntervalReads = Math.min(2 * checkIntervalReads, MAX_CHECK_INTERVAL_READS);
    long frameCount =
        STACK_WALKER.walk(
            frames ->
                frames
                    .dropWhile(frame -> !isMatcherFrame(frame))
                    .takeWhile(MeteredText::isMatcherFrame)
                    .limit(MAX_FRAME_COUNT + 1)
                    .count());
    if (frameCount > MAX_FRAME_COUNT) {
      throw new RegexOverflowError(MAX_FRAME_COUNT);
    }
  }

  private static boolean isMatcherFrame(StackWalker.StackFrame frame) {
    return frame.getClassName().startsWith("java.util.regex.");
  }
}
