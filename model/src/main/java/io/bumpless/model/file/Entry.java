package io.bumpless.model.file;

import java.math.BigDecimal;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One value of a {@link Document}. A getter never throws: it records an error in the document and
 * returns a placeholder. A getter without a default requires the value.
 */
public final class Entry {
  private static final int MAX_QUOTED_LENGTH = 80;

  private final Document document;
  private final @Nullable Entry parent;
  private final String label;
  private final Syntax syntax;

  Entry(Document document, @Nullable Entry parent, String label, Syntax syntax) {
    this.document = document;
    this.parent = parent;
    this.label = label;
    this.syntax = syntax;
  }

  public boolean isPresent() {
    return !(syntax instanceof Syntax.Missing);
  }

  public void addError(String cause) {
    document.addError(syntax.line(), parent == null ? cause : getLocation() + ": " + cause);
  }

  /** Returns the value of {@code key}, which is not present if this is no map or lacks the key. */
  public Entry get(String key) {
    Syntax value = syntax instanceof Syntax.Mapping mapping ? mapping.fields().get(key) : null;
    String childLabel = parent == null ? key : "." + key;
    return new Entry(
        document, this, childLabel, value != null ? value : new Syntax.Missing(syntax.line()));
  }

  /** Returns the keys of a map, or none if it is not present. */
  public List<String> getKeys() {
    if (syntax instanceof Syntax.Mapping mapping) {
      return List.copyOf(mapping.fields().keySet());
    }
    return isPresent() ? reject("a map", List.of()) : List.of();
  }

  /** Reports each key other than {@code knownKeys}, and returns true if this is a map. */
  public boolean checkKeys(String... knownKeys) {
    for (String key : getKeys()) {
      if (!Arrays.asList(knownKeys).contains(key)) {
        get(key).addError("unknown key; expected one of " + String.join(", ", knownKeys));
      }
    }
    return syntax instanceof Syntax.Mapping;
  }

  /** Returns the elements of a list, or none if it is not present. */
  public List<Entry> getElements() {
    if (!(syntax instanceof Syntax.Sequence sequence)) {
      return isPresent() ? reject("a list", List.of()) : List.of();
    }
    List<Entry> elements = new ArrayList<>();
    for (Syntax element : sequence.elements()) {
      String name =
          element instanceof Syntax.Mapping mapping
                  && mapping.fields().get("name") instanceof Syntax.Scalar scalar
              ? abbreviate(scalar.text())
              : Integer.toString(elements.size());
      elements.add(new Entry(document, this, "[" + name + "]", element));
    }
    return elements;
  }

  public List<String> getStrings() {
    return getElements().stream().map(Entry::getString).toList();
  }

  /** Returns a scalar as it is written; the placeholder is empty. */
  public String getString() {
    return syntax instanceof Syntax.Scalar scalar ? scalar.text() : reject("text", "");
  }

  public String getString(String defaultValue) {
    return isPresent() ? getString() : defaultValue;
  }

  /** Returns a scalar as text, or a list or map as JSON with sorted keys. */
  public String getTextOrJson() {
    return !isPresent() || syntax instanceof Syntax.Scalar
        ? getString()
        : JsonSyntax.format(syntax);
  }

  /** Returns a path that is written relative to the document, or nothing after an error. */
  public Optional<Path> getPath() {
    try {
      return syntax instanceof Syntax.Scalar scalar
          ? Optional.of(document.getFile().resolveSibling(scalar.text()))
          : reject("a path", Optional.empty());
    } catch (InvalidPathException _) {
      return reject("a path", Optional.empty());
    }
  }

  public long getLong(long min, long max) {
    BigDecimal number = parseNumber();
    if (number != null
        && number.compareTo(BigDecimal.valueOf(min)) >= 0
        && number.compareTo(BigDecimal.valueOf(max)) <= 0
        && number.stripTrailingZeros().scale() <= 0) {
      return number.longValue();
    }
    return reject("an integer from " + min + " to " + max, min);
  }

  public long getLong(long min, long max, long defaultValue) {
    return isPresent() ? getLong(min, max) : defaultValue;
  }

  public int getInt(int min, int max) {
    return (int) getLong(min, max);
  }

  public int getInt(int min, int max, int defaultValue) {
    return (int) getLong(min, max, defaultValue);
  }

  public double getDouble(double min, double max) {
    BigDecimal number = parseNumber();
    double value = number == null ? Double.NaN : number.doubleValue();
    return value >= min && value <= max
        ? value
        : reject("a number from " + formatNumber(min) + " to " + formatNumber(max), min);
  }

  public double getDouble(double min, double max, double defaultValue) {
    return isPresent() ? getDouble(min, max) : defaultValue;
  }

  public boolean getBoolean(boolean defaultValue) {
    return isPresent() ? getChoice(List.of(false, true)) : defaultValue;
  }

  /** Returns the constant with this name, in any letter case. */
  public <E extends Enum<E>> E getEnum(Class<E> type) {
    return getChoice(List.of(type.getEnumConstants()));
  }

  public <E extends Enum<E>> E getEnum(E defaultValue) {
    return isPresent() ? getEnum(defaultValue.getDeclaringClass()) : defaultValue;
  }

  /** Returns false once a getter has rejected the value, and so returned a placeholder. */
  public boolean isWellFormed() {
    return !document.isMalformed(getPosition());
  }

  /** Adds an error that a later check found, unless that check saw only a placeholder. */
  void addErrorIfWellFormed(String cause) {
    if (isWellFormed()) {
      addError(cause);
    }
  }

  private String getPosition() {
    return syntax.line() + ":" + getLocation();
  }

  /** Returns the choice whose text is the value, in any letter case. */
  public <T> T getChoice(List<T> choices) {
    List<String> names =
        choices.stream().map(choice -> choice.toString().toLowerCase(Locale.ROOT)).toList();
    int index =
        syntax instanceof Syntax.Scalar scalar
            ? names.indexOf(scalar.text().toLowerCase(Locale.ROOT))
            : -1;
    return index >= 0
        ? choices.get(index)
        : reject("one of " + String.join(", ", names), choices.getFirst());
  }

  private @Nullable BigDecimal parseNumber() {
    try {
      return syntax instanceof Syntax.Scalar scalar && scalar.text().length() <= MAX_QUOTED_LENGTH
          ? new BigDecimal(scalar.text().replace("_", ""))
          : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private <T> T reject(String expected, T placeholder) {
    String actual =
        switch (syntax) {
          case Syntax.Missing _ -> "missing";
          case Syntax.Scalar scalar -> "\"" + abbreviate(scalar.text()) + "\"";
          case Syntax.Sequence _ -> "a list";
          case Syntax.Mapping _ -> "a map";
        };
    if (parent == null || !document.isMalformed(parent.getPosition())) {
      addError("the value is " + actual + "; expected " + expected);
    }
    document.markMalformed(getPosition());
    return placeholder;
  }

  private String getLocation() {
    return parent == null ? label : parent.getLocation() + label;
  }

  private static String abbreviate(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }

  private static String formatNumber(double value) {
    return Math.abs(value) < 1e15
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
