package io.bumpless.engine.loader;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Repeats a JDK call that reads {@code rangeSize} elements of a large operand, selected by name.
 */
public final class RangeCallFixtures implements BiFunction<String, Integer, Object> {
  static final int MAX_RANGE_SIZE = 40_000;

  private static final int SIZE = 2 * MAX_RANGE_SIZE;
  private static final int CALL_COUNT = 2_000;

  @Override
  public Object apply(String name, Integer rangeSize) {
    Supplier<Object> call = requireNonNull(createCalls(rangeSize).get(name));
    for (int index = 1; index < CALL_COUNT; index++) {
      requireNonNull(call.get());
    }
    return call.get();
  }

  static Map<String, Supplier<Object>> createCalls(int count) {
    int from = MAX_RANGE_SIZE;
    int to = from + count;
    String zeros = "0".repeat(SIZE);
    String text = "," + zeros.substring(0, count) + "," + zeros;
    StringBuilder builder = new StringBuilder(text);
    char[] digits = zeros.toCharArray();
    byte[] bytes = new byte[SIZE];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    MemorySegment segment = MemorySegment.ofArray(bytes);
    int bitIndex = 32 * count;
    BitSet bits = new BitSet();
    bits.set(bitIndex);
    bits.set(32 * SIZE);

    Map<String, Supplier<Object>> calls = new TreeMap<>();
    calls.put("bufferPut", () -> buffer.put(0, buffer, from, count).position());
    calls.put("charBufferPut", () -> CharBuffer.wrap(digits).put(zeros, from, to).position());
    calls.put(
        "segmentCopy", () -> runCall(() -> MemorySegment.copy(segment, from, segment, 0, count)));
    calls.put(
        "segmentToArray",
        () ->
            runCall(
                () -> MemorySegment.copy(segment, ValueLayout.JAVA_BYTE, from, bytes, 0, count)));
    calls.put(
        "segmentMismatch", () -> MemorySegment.mismatch(segment, from, to, segment, 0, count));
    calls.put("getChars", () -> runCall(() -> zeros.getChars(from, to, digits, 0)));
    calls.put("regionMatches", () -> zeros.regionMatches(0, zeros, from, count));
    calls.put("codePointCount", () -> zeros.codePointCount(from, to));
    calls.put("offsetByCodePoints", () -> zeros.offsetByCodePoints(SIZE, -count));
    calls.put("parseInt", () -> Integer.parseInt(zeros, from, to, 10));
    calls.put("formatHex", () -> HexFormat.of().formatHex(bytes, from, to));
    calls.put("bigDecimal", () -> new BigDecimal(digits, from, count));
    calls.put("bigInteger", () -> new BigInteger(1, bytes, from, count));
    calls.put("insertAtEnd", () -> builder.insert(builder.length(), zeros, from, to).length());
    calls.put("indexOfInRange", () -> zeros.indexOf(',', from, to));
    calls.put("indexOfTextInRange", () -> zeros.indexOf(",", from, to));
    calls.put("builderIndexOf", () -> builder.indexOf(",", 1));
    calls.put("lastIndexOf", () -> text.lastIndexOf(',', count));
    calls.put("lastIndexOfText", () -> text.lastIndexOf(",", count));
    calls.put("nextSetBit", () -> bits.nextSetBit(0));
    calls.put("previousSetBit", () -> bits.previousSetBit(bitIndex - 1));
    calls.put("bitRange", () -> bits.get(0, bitIndex));
    return calls;
  }

  private static boolean runCall(Runnable call) {
    call.run();
    return true;
  }
}
