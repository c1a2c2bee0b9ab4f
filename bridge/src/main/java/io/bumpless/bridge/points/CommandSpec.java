package io.bumpless.bridge.points;

/**
 * What a bridge writes when one word of a station's command changes.
 *
 * @param wordIndex the index of that word of 8 bytes in the payload
 * @param feedbackIndex the index of the measurement that confirms an operation
 * @param needsSelect true for select-before-operate
 * @param qualifier the QU or QL field of an IEC 60870-5-104 command
 * @param catchesUp true if an operation is made however long ago the command changed, also if that
 *     was before the bridge started
 */
public record CommandSpec(
    String name,
    Point point,
    int wordIndex,
    Encoding encoding,
    Rule rule,
    int feedbackIndex,
    double tolerance,
    int feedbackTimeoutMs,
    boolean needsSelect,
    int qualifier,
    boolean catchesUp) {

  /** How the word holds its number. Both are little-endian. */
  public enum Encoding {
    LONG,
    DOUBLE
  }

  /** What a value of the word means. */
  public sealed interface Rule {}

  /** When the word becomes {@code when}: write {@code value}, and expect that feedback. */
  public record Trigger(double when, double value, double expectedFeedback) implements Rule {}

  /** Write each new value of the word, and expect it as the feedback. */
  public record SetPoint(double min, double max) implements Rule {}
}
