package io.bumpless.engine.loader.support;

import java.io.ByteArrayOutputStream;
import java.lang.classfile.TypeKind;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.Buffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures the operands of JDK calls, equally on every machine. */
public final class OperandSizes {
  static final int REFERENCE_BYTES = 4;
  static final int DIGITS_PER_WORD = 9;

  /** Hashing or comparing one element of a collection is a virtual call. */
  private static final int ITERATIONS_PER_OBJECT = 4;

  /** Ends the traversal of a collection that contains itself. */
  private static final int MAX_NESTING_DEPTH = 64;

  private OperandSizes() {}

  public static int getSizeBytes(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN, BYTE, VOID -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT, REFERENCE -> 4;
      case LONG, DOUBLE -> 8;
    };
  }

  public static int getElementBytes(@Nullable Object value) {
    if (value != null && value.getClass().isArray()) {
      return getSizeBytes(TypeKind.from(value.getClass().getComponentType()));
    }
    return value instanceof CharSequence ? 1 : REFERENCE_BYTES;
  }

  /** Returns 0 for an object of constant size, or one that cannot be read, such as a stale view. */
  static int countElements(@Nullable Object value) {
    try {
      return readElementCount(value);
    } catch (RuntimeException _) {
      // The call itself throws this, if it reads the object at all.
      return 0;
    }
  }

  /** Returns the elements of {@code value} within a range. A bit set has one for 32 indexes. */
  static int countSliceElements(@Nullable Object value, long fromIndex, long toIndex) {
    int indexesPerElement = value instanceof BitSet ? Integer.SIZE : 1;
    int size = value instanceof Buffer buffer ? buffer.limit() : countElements(value);
    int firstIndex = Math.clamp(fromIndex / indexesPerElement, 0, Math.max(size, 0));
    return Math.clamp(toIndex / indexesPerElement, firstIndex, Math.max(size, 0)) - firstIndex;
  }

  private static int readElementCount(@Nullable Object value) {
    // A pattern switch is several times slower under the baseline compiler.
    if (value == null) {
      return 0;
    } else if (value instanceof CharSequence text) {
      return text.length();
    } else if (value.getClass().isArray()) {
      return Array.getLength(value);
    } else if (value instanceof Number) {
      return (int) countWords(value);
    } else if (value instanceof Collection<?> collection) {
      return collection.size();
    } else if (value instanceof Map<?, ?> map) {
      return map.size();
    } else if (value instanceof Buffer buffer) {
      return buffer.remaining();
    } else if (value instanceof BitSet bits) {
      return bits.length() / Integer.SIZE;
    } else if (value instanceof MemorySegment segment) {
      return Math.clamp(segment.byteSize(), 0, Integer.MAX_VALUE);
    }
    return value instanceof ByteArrayOutputStream bytes ? bytes.size() : 0;
  }

  /** Returns the 32-bit words that a big number, its text or its precision takes at scale 0. */
  static double countWords(@Nullable Object value) {
    if (value instanceof BigInteger integer) {
      return (double) integer.bitLength() / Integer.SIZE;
    } else if (value instanceof BigDecimal decimal) {
      return countWords(decimal.unscaledValue())
          + Math.abs((double) decimal.scale()) / DIGITS_PER_WORD;
    } else if (value instanceof MathContext context) {
      return (double) context.getPrecision() / DIGITS_PER_WORD;
    }
    return value instanceof Number ? 0 : (double) countElements(value) / DIGITS_PER_WORD;
  }

  /** Returns the cost of reading the elements of {@code value}, but not what they refer to. */
  static double getScanIterations(@Nullable Object value) {
    double elementCount = countElements(value);
    return elementCount > 0 && holdsObjects(value)
        ? elementCount * ITERATIONS_PER_OBJECT
        : elementCount / Meter.COPIED_ELEMENTS_PER_ITERATION;
  }

  /**
   * Charges {@code passCount} reads of {@code value} and of everything in it. Each level is charged
   * before it is visited, so the budget also bounds the traversal itself.
   */
  static void chargeTraversal(@Nullable Object value, int passCount, int depth) {
    if (value == null || passCount == 0) {
      return;
    }
    if (value instanceof Number) {
      CallMeter.chargeSquare(value);
      return;
    }
    // The JDK reads a component's own collection through its instrumented methods.
    boolean isJdkObject = value.getClass().getClassLoader() == null || value instanceof Object[];
    Meter.chargeWork(getScanIterations(value) * passCount);
    if (!isJdkObject || depth == MAX_NESTING_DEPTH) {
      return;
    }
    try {
      chargeContents(value, passCount, depth);
    } catch (RuntimeException _) {
      // See countElements.
    }
  }

  private static void chargeContents(Object value, int passCount, int depth) {
    if (value instanceof Map<?, ?> map) {
      chargeElements(map.keySet(), passCount, depth);
      chargeElements(map.values(), passCount, depth);
    } else if (value instanceof Collection<?> collection) {
      chargeElements(collection, passCount, depth);
    } else if (value instanceof Object[] array) {
      chargeElements(Arrays.asList(array), passCount, depth);
    } else if (value instanceof Optional<?> optional) {
      chargeTraversal(optional.orElse(null), passCount, depth + 1);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      chargeTraversal(Arrays.asList(entry.getKey(), entry.getValue()), passCount, depth + 1);
    }
  }

  private static void chargeElements(Collection<?> elements, int passCount, int depth) {
    for (Object element : elements) {
      chargeTraversal(element, passCount, depth + 1);
    }
  }

  private static boolean holdsObjects(@Nullable Object value) {
    return value instanceof Object[] || value instanceof Collection || value instanceof Map;
  }
}
