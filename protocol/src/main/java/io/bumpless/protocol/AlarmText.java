package io.bumpless.protocol;

/** The description of an alarm, which a component or a substation client chooses. */
public final class AlarmText {
  public static final int MAX_LENGTH = 300;

  private AlarmText() {}

  /** Returns {@code description} as one line of at most {@link #MAX_LENGTH} characters. */
  public static String normalizeDescription(String description) {
    StringBuilder line = new StringBuilder();
    description
        .codePoints()
        .limit(MAX_LENGTH)
        .forEach(
            character -> line.appendCodePoint(Character.isISOControl(character) ? ' ' : character));
    return line.toString();
  }
}
