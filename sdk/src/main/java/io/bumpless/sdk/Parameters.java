package io.bumpless.sdk;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The {@code params} of a component. A getter without a default refuses a missing parameter, and
 * each refuses a malformed one, with an {@link IllegalArgumentException} that names it.
 */
public final class Parameters {
  private final SortedMap<String, String> values;
  private final SortedSet<String> knownNames = new TreeSet<>();

  /** Takes scalar values as text, and lists or maps as JSON text. */
  public Parameters(Map<String, String> values) {
    this.values = new TreeMap<>(values);
  }

  public boolean contains(String name) {
    knownNames.add(name);
    return values.containsKey(name);
  }

  /** Returns a scalar as text, or a list or map as JSON text. */
  public String getString(String name) {
    knownNames.add(name);
    String text = values.get(name);
    if (text == null) {
      throw new IllegalArgumentException("parameter " + name + " is required");
    }
    return text;
  }

  public String getString(String name, String defaultValue) {
    return contains(name) ? getString(name) : defaultValue;
  }

  /** Returns an integer from {@code min} to {@code max}, inclusive. */
  public long getLong(String name, long min, long max) {
    return parse(
        name,
        "an integer from " + min + " to " + max,
        text -> new BigDecimal(text).longValueExact(),
        value -> value >= min && value <= max);
  }

  public long getLong(String name, long min, long max, long defaultValue) {
    return contains(name) ? getLong(name, min, max) : defaultValue;
  }

  /** Returns an integer from {@code min} to {@code max}, inclusive. */
  public int getInt(String name, int min, int max) {
    return (int) getLong(name, min, max);
  }

  public int getInt(String name, int min, int max, int defaultValue) {
    return (int) getLong(name, min, max, defaultValue);
  }

  /** Returns a number from {@code min} to {@code max}, inclusive. */
  public double getDouble(String name, double min, double max) {
    return parse(
        name,
        "a number from " + min + " to " + max,
        Parameters::parseNumber,
        value -> value >= min && value <= max);
  }

  public double getDouble(String name, double min, double max, double defaultValue) {
    return contains(name) ? getDouble(name, min, max) : defaultValue;
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    return contains(name) ? parseChoice(name, List.of(true, false)) : defaultValue;
  }

  /**
   * Returns the constant whose name equals the value, in any letter case; an exact match comes
   * first. If there is none, the value is compared with each constant's {@code toString()}.
   */
  public <E extends Enum<E>> E getEnum(String name, E defaultValue) {
    if (!contains(name)) {
      return defaultValue;
    }
    String text = getString(name).strip();
    List<E> constants = List.of(defaultValue.getDeclaringClass().getEnumConstants());
    return constants.stream()
        .filter(constant -> constant.name().equalsIgnoreCase(text))
        .min(Comparator.comparing(constant -> !constant.name().equals(text)))
        .orElseGet(() -> parseChoice(name, constants));
  }

  /** Returns a list of finite numbers, such as {@code [0.9, 1.1]}. */
  public double[] getDoubles(String name) {
    return parse(
        name,
        "a list of numbers",
        Parameters::parseNumbers,
        numbers -> Arrays.stream(numbers).allMatch(Double::isFinite));
  }

  /** Refuses every parameter that no getter has asked for, so that a misspelling is an error. */
  public void checkAllKnown() {
    SortedSet<String> unknownNames = new TreeSet<>(values.keySet());
    unknownNames.removeAll(knownNames);
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown parameter %s; known parameters: %s"
              .formatted(
                  String.join(", ", unknownNames),
                  knownNames.isEmpty() ? "none" : String.join(", ", knownNames)));
    }
  }

  private <T> T parse(
      String name, String expected, Function<String, T> parser, Predicate<T> isValid) {
    T value;
    try {
      value = parser.apply(getString(name).strip());
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(describeMismatch(name, expected), e);
    }
    if (!isValid.test(value)) {
      throw new IllegalArgumentException(describeMismatch(name, expected));
    }
    return value;
  }

  private <T> T parseChoice(String name, List<T> choices) {
    List<String> names =
        choices.stream().map(choice -> choice.toString().toLowerCase(Locale.ROOT)).toList();
    return choices.get(
        parse(
            name,
            "one of " + String.join(", ", names),
            text -> names.indexOf(text.toLowerCase(Locale.ROOT)),
            index -> index >= 0));
  }

  private String describeMismatch(String name, String expected) {
    return "parameter %s is \"%s\"; expected %s".formatted(name, values.get(name), expected);
  }

  private static double parseNumber(String text) {
    return new BigDecimal(text.strip()).doubleValue();
  }

  private static double[] parseNumbers(String text) {
    if (!text.startsWith("[") || !text.endsWith("]")) {
      throw new NumberFormatException("a list is enclosed in brackets");
    }
    String elements = text.substring(1, text.length() - 1);
    return elements.isBlank()
        ? new double[0]
        : Arrays.stream(elements.split(",", -1)).mapToDouble(Parameters::parseNumber).toArray();
  }
}
