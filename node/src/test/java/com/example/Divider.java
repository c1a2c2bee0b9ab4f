package com.example;

import static java.util.Objects.requireNonNull;

/**
 * Fails once a caught exception has no message. It has a component's package, because a node's own
 * packages are not optimized.
 */
public final class Divider {
  private Divider() {}

  public static void main(String[] arguments) {
    for (int count = 0; count < 100_000; count++) {
      requireNonNull(describeQuotient(count, arguments.length));
    }
  }

  private static String describeQuotient(int dividend, int divisor) {
    try {
      return dividend / divisor > 0 ? "positive" : "zero";
    } catch (ArithmeticException e) {
      return e.getMessage();
    }
  }
}
