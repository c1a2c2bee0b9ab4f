package io.bumpless.engine.loader.support;

import java.util.AbstractSequentialList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Charges the {@link Meter} for a JDK call before it runs, by the size of its operands. It is
 * public only for the code that {@code JdkCallEmitter} inserts. {@code CallCosts} selects the
 * methods.
 *
 * <p>A null or negative operand costs nothing, so that the JDK call throws what it usually does.
 */
public final class CallMeter {
  private static final int LOOKUP_ITERATIONS = 8;
  private static final int ENTRY_BYTES = 16;
  private static final int SQUARED_WORDS_PER_ITERATION = 2;
  private static final int FORMAT_ITERATIONS_PER_CHARACTER = 64;

  /** A search for such a key is linear in the text, so it may be charged afterwards. */
  private static final int MAX_SHORT_KEY_LENGTH = 16;

  private static final Pattern FORMAT_WIDTH = Pattern.compile("%[^a-zA-Z%]*?(\\d{4,10})");

  private CallMeter() {}

  public static void chargeFixed(int iterationCount) {
    Meter.chargeWork(iterationCount);
  }

  /** Reads every element of {@code value}, and of the collections and arrays that it holds. */
  public static void chargeScan(@Nullable Object value) {
    OperandSizes.chargeTraversal(value, 1, 0);
  }

  /** Reads the elements of {@code value} alone. */
  public static void chargeCopy(@Nullable Object value) {
    Meter.chargeWork(OperandSizes.getScanIterations(value));
  }

  public static void chargeCount(int elementCount) {
    Meter.chargeCopy(elementCount);
  }

  public static void chargeRange(int fromIndex, int toIndex) {
    Meter.chargeCopy(toIndex - fromIndex);
  }

  /** Reads a range of {@code value}. Indexes beyond {@code value} cost nothing. */
  public static void chargeSlice(@Nullable Object value, int fromIndex, int toIndex) {
    chargeSlicePasses(value, fromIndex, toIndex, 1);
  }

  /** Reads {@code elementCount} elements of {@code value}, backwards if it is negative. */
  public static void chargePart(@Nullable Object value, int elementCount) {
    chargeSlicePasses(value, 0, Math.abs((long) elementCount), 1);
  }

  public static void chargeSegmentSlice(@Nullable Object segment, long fromOffset, long toOffset) {
    chargeSlicePasses(segment, fromOffset, toOffset, 1);
  }

  public static void chargeSegmentPart(@Nullable Object segment, long elementCount) {
    chargeSlicePasses(segment, 0, elementCount, 1);
  }

  public static void chargeSliceDuplicate(@Nullable Object value, int fromIndex, int toIndex) {
    chargeElements(value, 0, OperandSizes.countSliceElements(value, fromIndex, toIndex));
  }

  public static void chargePartDuplicate(@Nullable Object value, int elementCount) {
    chargeSliceDuplicate(value, 0, elementCount);
  }

  public static void chargeSliceSearch(
      @Nullable Object text, int fromIndex, int toIndex, @Nullable Object key) {
    chargeSlicePasses(text, fromIndex, toIndex, OperandSizes.countElements(key));
  }

  /** Follows a search from {@code fromIndex}. A negative {@code foundIndex} means no match. */
  public static void chargeScanForward(int foundIndex, @Nullable Object value, int fromIndex) {
    chargeSlice(value, fromIndex, foundIndex < 0 ? Integer.MAX_VALUE : foundIndex);
  }

  public static void chargeScanBackward(int foundIndex, @Nullable Object value, int fromIndex) {
    chargeSlice(value, foundIndex, fromIndex);
  }

  /** Precedes a search from an index, which takes too long to be charged afterwards. */
  public static void chargeLongKeySearch(@Nullable Object text, @Nullable Object key) {
    if (!isShortKey(key)) {
      chargeSearch(text, key);
    }
  }

  public static void chargeSearchForward(
      int foundIndex, @Nullable Object text, int fromIndex, @Nullable Object key) {
    if (isShortKey(key)) {
      chargeSliceSearch(text, fromIndex, foundIndex < 0 ? Integer.MAX_VALUE : foundIndex, key);
    }
  }

  public static void chargeSearchBackward(
      int foundIndex, @Nullable Object text, int fromIndex, @Nullable Object key) {
    if (isShortKey(key)) {
      chargeSliceSearch(text, foundIndex, fromIndex, key);
    }
  }

  /** Decodes, hashes or copies {@code elementCount} elements of a primitive array. */
  public static void chargeTranscode(int elementCount) {
    Meter.chargeWork(elementCount / 4.0);
  }

  /** Appends about {@code sizeBytes} to a buffer. */
  public static void chargeGrowth(int sizeBytes) {
    Meter.recordGrowth(Math.max(sizeBytes, 0));
  }

  public static void chargeDigest(@Nullable Object bytes) {
    Meter.chargeWork(OperandSizes.countElements(bytes));
  }

  public static void chargeSort(@Nullable Object elements) {
    OperandSizes.chargeTraversal(elements, computeLog2(OperandSizes.countElements(elements)), 0);
    chargeSortRange(0, OperandSizes.countElements(elements));
  }

  public static void chargeSortRange(int fromIndex, int toIndex) {
    Meter.chargeWork((double) (toIndex - fromIndex) * computeLog2(toIndex - fromIndex));
  }

  /** Looks for each element of {@code keys} in {@code searched}; both may be text. */
  public static void chargeSearch(@Nullable Object searched, @Nullable Object keys) {
    chargeScan(keys);
    if (!(searched instanceof Set)) {
      OperandSizes.chargeTraversal(searched, OperandSizes.countElements(keys), 0);
    }
  }

  public static void chargeLookup(@Nullable Object key) {
    Meter.chargeWork(LOOKUP_ITERATIONS);
    chargeScan(key);
  }

  public static void chargeInsert(@Nullable Object key) {
    chargeAppend();
    chargeScan(key);
  }

  public static void chargeAppend() {
    Meter.chargeWork(LOOKUP_ITERATIONS);
    Meter.chargeAllocation(ENTRY_BYTES);
  }

  /** Finds an index of {@code list}, which a linked list does by traversal. */
  public static void chargeSeek(@Nullable Object list) {
    if (list instanceof AbstractSequentialList<?> linked) {
      Meter.chargeWork(linked.size());
    }
  }

  /** Inserts or removes the element at {@code index}. */
  public static void chargeShift(@Nullable Object list, int index) {
    chargeAppend();
    if (list instanceof AbstractSequentialList) {
      Meter.chargeWork(index);
    } else {
      chargeRange(index, OperandSizes.countElements(list));
    }
  }

  /** Moves the elements of {@code value} from {@code index} on. */
  public static void chargeTail(@Nullable Object value, int index) {
    if (index >= 0) {
      chargeRange(index, OperandSizes.countElements(value));
    }
  }

  /** Makes {@code value} have {@code elementCount} elements. */
  public static void chargeResize(@Nullable Object value, int elementCount) {
    chargeCapacity(Math.max(0, Math.max(0, elementCount) - OperandSizes.countElements(value)));
  }

  /** A range view of a sorted map counts its entries one by one. */
  public static void chargeViewSize(@Nullable Object sorted) {
    if (!(sorted instanceof TreeMap || sorted instanceof TreeSet)) {
      chargeCopy(sorted);
    }
  }

  /** Allocates a copy of {@code value}. */
  public static void chargeDuplicate(@Nullable Object value) {
    chargeElements(value, 0, OperandSizes.countElements(value));
  }

  /** Allocates a range of elements of the same type as those of {@code value}. */
  public static void chargeElements(@Nullable Object value, int fromIndex, int toIndex) {
    chargeBytes(((double) toIndex - fromIndex) * OperandSizes.getElementBytes(value));
  }

  public static void chargeCapacity(int elementCount) {
    chargeBytes((double) elementCount * OperandSizes.REFERENCE_BYTES);
  }

  public static void chargeDimensions(@Nullable Object dimensions) {
    if (dimensions instanceof int[] lengths) {
      chargeBytes(
          Arrays.stream(lengths)
              .asDoubleStream()
              .reduce(OperandSizes.REFERENCE_BYTES, (product, length) -> product * length));
    }
  }

  public static void chargeBits(int bitCount) {
    chargeBytes(Math.abs((double) bitCount) / Byte.SIZE);
  }

  /** Grows {@code bits} to hold {@code bitIndex}. */
  public static void chargeBitIndex(@Nullable Object bits, int bitIndex) {
    if (bits instanceof BitSet set && bitIndex - set.length() > Long.SIZE) {
      chargeBits(bitIndex - set.length());
    }
  }

  public static void chargeBitRange(int fromIndex, int toIndex) {
    Meter.chargeWork(((double) toIndex - fromIndex) / Long.SIZE);
  }

  public static void chargeRepeat(@Nullable Object text, int count) {
    chargeBytes((double) OperandSizes.countElements(text) * count);
  }

  public static void chargeIndent(@Nullable Object text, int spaceCount) {
    chargeScan(text);
    if (text instanceof String string) {
      chargeBytes((double) string.lines().count() * spaceCount);
    }
  }

  public static void chargeReplace(
      @Nullable Object text, @Nullable Object target, @Nullable Object replacement) {
    if (text instanceof String string && target instanceof CharSequence removed) {
      int matchCount =
          removed.isEmpty()
              ? string.length() + 1
              : (string.length() - string.replace(removed, "").length()) / removed.length();
      chargeRepeat(replacement, matchCount);
    }
  }

  /** Parses {@code format}, and pads to its widths. */
  public static void chargeFormat(@Nullable Object format) {
    if (format instanceof String string) {
      Meter.chargeWork(FORMAT_ITERATIONS_PER_CHARACTER * (double) string.length());
      FORMAT_WIDTH
          .matcher(string)
          .results()
          .forEach(width -> chargeBytes(Double.parseDouble(width.group(1))));
    }
  }

  /** Multiplies, divides, parses or prints a big number. */
  public static void chargeSquare(@Nullable Object number) {
    chargeSquaredWords(OperandSizes.countWords(number));
  }

  /** Parses {@code elementCount} elements of {@code array} as a big number. */
  public static void chargeSquarePart(@Nullable Object array, int elementCount) {
    chargeDigits(OperandSizes.countSliceElements(array, 0, elementCount));
  }

  /** Scales a decimal number by a power of ten. */
  public static void chargeDigits(int digitCount) {
    chargeSquaredWords((double) digitCount / OperandSizes.DIGITS_PER_WORD);
  }

  public static void chargePower(@Nullable Object base, int exponent) {
    chargeSquaredWords(OperandSizes.countWords(base) * exponent);
  }

  private static boolean isShortKey(@Nullable Object key) {
    return OperandSizes.countElements(key) <= MAX_SHORT_KEY_LENGTH;
  }

  private static void chargeSlicePasses(
      @Nullable Object value, long fromIndex, long toIndex, int passCount) {
    double elementCount = OperandSizes.countSliceElements(value, fromIndex, toIndex);
    Meter.chargeWork(elementCount * passCount / Meter.COPIED_ELEMENTS_PER_ITERATION);
  }

  private static void chargeSquaredWords(double wordCount) {
    Meter.chargeWork(
        LOOKUP_ITERATIONS * Math.abs(wordCount)
            + wordCount * wordCount / SQUARED_WORDS_PER_ITERATION);
  }

  private static void chargeBytes(double sizeBytes) {
    Meter.chargeAllocation((int) Math.max(sizeBytes, 0));
  }

  private static int computeLog2(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }
}
