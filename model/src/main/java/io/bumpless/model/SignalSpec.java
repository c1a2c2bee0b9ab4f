package io.bumpless.model;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value that a dispatcher or an outside program sends, and that components read as a held input.
 *
 * @param length the count of elements in a value; 1 for an event
 * @param min the lowest number that an element may be, or null
 * @param senders the names of the only credentials that may send it; empty for every dispatcher
 */
public record SignalSpec(
    String name,
    Type type,
    int length,
    @Nullable Double min,
    @Nullable Double max,
    List<String> senders) {

  private static final int MAX_ELEMENT_LENGTH = 80;

  /** What a value consists of. Each element is a little-endian double. */
  public enum Type {
    NUMBER,
    INTEGER,
    /** An element is 0 or 1. */
    BOOLEAN,
    /** It has no value, so its payload is empty. */
    EVENT
  }

  /** Creates a signal of one element without restrictions. */
  public SignalSpec(String name, Type type) {
    this(name, type, 1, null, null, List.of());
  }

  /**
   * Returns the payload of {@code value}, whose elements are separated by commas.
   *
   * @throws IllegalArgumentException with this signal's name, the element and the cause
   */
  public byte[] encodeValue(String value) {
    String[] elements = value.isBlank() ? new String[0] : value.split(",", -1);
    int expectedCount = type == Type.EVENT ? 0 : length;
    if (elements.length != expectedCount) {
      throw new IllegalArgumentException(
          "signal %s: the value has %d comma-separated elements; expected %s"
              .formatted(name, elements.length, describeValue()));
    }
    ByteBuffer payload =
        ByteBuffer.allocate(elements.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < elements.length; index++) {
      String element = elements[index].strip();
      double number = parseElement(element);
      if (!isAllowed(number)) {
        throw new IllegalArgumentException(
            "signal %s: %s is \"%.80s\"; expected %s"
                .formatted(
                    name,
                    length == 1 ? "the value" : "element " + index,
                    element,
                    describeElement()));
      }
      payload.putDouble(number);
    }
    return payload.array();
  }

  /** Returns what a sender may send, such as {@code a number from 0 to 90}. */
  public String describeValue() {
    return length == 1 ? describeElement() : length + " elements, each " + describeElement();
  }

  /** Spells {@code number} without a fraction if it has none. */
  public static String formatNumber(double number) {
    return number == (long) number ? Long.toString((long) number) : Double.toString(number);
  }

  private String describeElement() {
    String range =
        (min == null ? "" : " from " + formatNumber(min))
            + (max == null ? "" : (min == null ? " up to " : " to ") + formatNumber(max));
    return switch (type) {
      case NUMBER -> "a number" + range;
      case INTEGER -> "an integer" + range;
      case BOOLEAN -> "true or false";
      case EVENT -> "no value";
    };
  }

  /** Returns NaN for anything but a decimal number or, for a boolean, its name. */
  private double parseElement(String element) {
    if (type == Type.BOOLEAN
        && (element.equalsIgnoreCase("true") || element.equalsIgnoreCase("false"))) {
      return Boolean.parseBoolean(element) ? 1 : 0;
    }
    try {
      return element.length() <= MAX_ELEMENT_LENGTH
          ? new BigDecimal(element).doubleValue()
          : Double.NaN;
    } catch (NumberFormatException _) {
      return Double.NaN;
    }
  }

  private boolean isAllowed(double number) {
    return switch (type) {
      case NUMBER -> isInRange(number);
      // From 2^53 on, a double may be the rounding of another integer.
      case INTEGER -> isInRange(number) && number == Math.rint(number) && Math.abs(number) < 0x1p53;
      case BOOLEAN, EVENT -> number == 0 || number == 1;
    };
  }

  private boolean isInRange(double number) {
    return Double.isFinite(number)
        && (min == null || number >= min)
        && (max == null || number <= max);
  }
}
