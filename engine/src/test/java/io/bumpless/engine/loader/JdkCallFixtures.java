package io.bumpless.engine.loader;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.Vector;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Code whose work is inside JDK calls and grows with {@code size}, selected by name. */
public final class JdkCallFixtures implements BiFunction<String, Integer, Object> {
  private static final String BACKTRACKING_REGEX = "(.*a){20}b";
  private static final int ELEMENT_COUNT = 5_000;

  private record Key(List<Integer> values) {}

  private record CollidingKey(int value) {
    @Override
    public boolean equals(Object other) {
      return other instanceof CollidingKey key && key.value == value;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @SuppressWarnings("serial")
  private static final class InheritingList extends ArrayList<Integer> {}

  @Override
  @SuppressWarnings("JdkObsolete")
  public Object apply(String name, Integer size) {
    String text = "a".repeat(Math.min(size, 200));
    return switch (name) {
      case "power" -> BigInteger.valueOf(3).pow(size);
      case "shift" -> BigInteger.ONE.shiftLeft(size);
      case "squaring" -> applyRepeatedly(size, BigInteger.TEN, value -> value.multiply(value));
      case "scale" -> BigDecimal.ONE.divide(BigDecimal.valueOf(3), size, RoundingMode.UP);
      case "precision" -> BigDecimal.TWO.sqrt(new MathContext(size));
      case "exponent" -> new BigDecimal("1e" + size).add(BigDecimal.ONE);
      case "repeat" -> "ab".repeat(size);
      case "indent" -> "a\nb".indent(size);
      case "formatWidth" -> String.format("%" + size + "d", 1);
      case "concatenation" -> applyRepeatedly(size, "a", value -> value + value);
      case "append" ->
          applyRepeatedly(size, new StringBuilder("a"), value -> value.append(value)).toString();
      case "insert" ->
          applyRepeatedly(size, new StringBuilder("a"), value -> value.insert(0, value)).toString();
      case "window" -> Stream.of(1, 2).gather(Gatherers.windowFixed(size)).toList();
      case "replace" -> applyRepeatedly(size / 2, "aa", value -> value.replace("a", value));
      case "replaceAll" -> applyRepeatedly(size / 2, "aa", value -> value.replaceAll("[a]", value));
      case "matches" -> text.matches(BACKTRACKING_REGEX);
      case "split" -> List.of(text.split(BACKTRACKING_REGEX, -1));
      case "matcher" -> Pattern.compile(BACKTRACKING_REGEX).matcher("").reset(text).find();
      case "predicate" -> Pattern.compile(BACKTRACKING_REGEX).asPredicate().test(text);
      case "range" -> LongStream.range(0, (long) size * size).sum();
      case "rangeToArray" -> IntStream.range(0, size).toArray().length;
      case "infiniteStream" -> Stream.iterate(1, value -> value).skip(size).findFirst();
      case "randomStream" -> new Random(1).ints().limit(size).sum();
      case "dates" -> LocalDate.EPOCH.datesUntil(LocalDate.EPOCH.plusDays(size)).toList();
      case "copies" -> Collections.nCopies(size, 1).hashCode();
      case "capacity" -> new HashSet<Integer>(size).add(1);
      case "addAll" ->
          applyRepeatedly(size, new ArrayList<>(List.of(1)), JdkCallFixtures::doubleList);
      case "nestedHash" ->
          JdkCallFixtures.<Object>applyRepeatedly(
                  Math.min(size, 60), 1, value -> List.of(value, value))
              .hashCode();
      case "methodReference" -> Optional.of(size).map(BigInteger.TEN::pow);
      case "constructorReference" -> Optional.of(size).map(ArrayList<Integer>::new);
      case "supplierReference" ->
          IntStream.range(0, size).boxed().collect(Collectors.toCollection(TreeSet::new));
      case "sort" -> callRepeatedly(size, new double[ELEMENT_COUNT], Arrays::sort);
      case "fill" -> callRepeatedly(size, new long[100_000], array -> Arrays.fill(array, 1));
      case "clone" -> callRepeatedly(size, new long[100_000], array -> array.clone()[0]++);
      case "checksum" -> callRepeatedly(size, new byte[100_000], new CRC32()::update);
      case "bitRange" -> callRepeatedly(size, new BitSet(), bits -> bits.flip(0, 1_000_000));
      case "listSort" -> callRepeatedly(size / 3, createList(), list -> list.sort(null));
      case "contains" -> sumRepeatedly(size, createList(), list -> list.indexOf(-1));
      case "linkedGet" ->
          sumRepeatedly(size, new LinkedList<>(createList()), list -> list.get(ELEMENT_COUNT / 2));
      case "recordHash" -> sumRepeatedly(size, new Key(createList()), Key::hashCode);
      case "containsAll" ->
          createList().containsAll(createList().subList(0, Math.min(size, ELEMENT_COUNT)));
      case "inherited" -> {
        InheritingList inheriting = new InheritingList();
        inheriting.addAll(createList());
        yield sumRepeatedly(size, inheriting, list -> list.indexOf(-1));
      }
      case "collisions" ->
          IntStream.range(0, Math.min(size, ELEMENT_COUNT))
              .mapToObj(CollidingKey::new)
              .collect(Collectors.toSet())
              .size();
      case "searchFromIndex" ->
          sumRepeatedly(size, "a".repeat(50_000), value -> value.indexOf('b', 1));
      case "deleteFirst" ->
          callRepeatedly(
              size, new StringBuilder("a".repeat(50_000)), value -> value.deleteCharAt(0));
      case "growLength" ->
          callRepeatedly(
              size, new StringBuilder(), value -> value.setLength(value.length() + 10_000));
      case "bulkGet" ->
          callRepeatedly(size, new byte[50_000], value -> ByteBuffer.wrap(value).get(value));
      case "bufferFields" ->
          callRepeatedly(
              size,
              ByteBuffer.allocate(16 * size),
              value -> value.put(new byte[8]).get(new byte[8]));
      case "shrinkLength" ->
          callRepeatedly(
              size,
              new StringBuilder("a".repeat(2 * size)),
              value -> value.setLength(value.length() - 1));
      case "deleteLast" ->
          callRepeatedly(
              size,
              new StringBuilder("a".repeat(2 * size)),
              value -> value.deleteCharAt(value.length() - 1));
      case "reversed" -> sumRepeatedly(size, createList(), list -> list.reversed().get(0));
      case "nextCharacter" -> {
        String fields = "1.25,".repeat(size);
        yield applyRepeatedly(size, 0, index -> fields.indexOf(',', index) + 1);
      }
      case "nextText" -> {
        String fields = "1.25, ".repeat(size);
        yield applyRepeatedly(size, 0, index -> fields.indexOf(", ", index) + 1);
      }
      case "bufferMark" ->
          callRepeatedly(size, ByteBuffer.allocate(50_000), value -> value.mark().reset());
      case "codePoint" ->
          sumRepeatedly(size, new char[50_000], value -> Character.codePointAt(value, 1));
      case "vectorElement" -> readVectorRepeatedly(size);
      case "invalidRange" -> {
        try {
          yield ByteBuffer.allocate(8).put(0, ByteBuffer.allocate(8), 0, Integer.MAX_VALUE);
        } catch (IndexOutOfBoundsException _) {
          yield "caught";
        }
      }
      default -> throw new IllegalArgumentException("unknown fixture " + name);
    };
  }

  private static List<Integer> createList() {
    List<Integer> list = new ArrayList<>();
    for (int index = 0; index < ELEMENT_COUNT; index++) {
      list.add(index);
    }
    return list;
  }

  @SuppressWarnings("JdkObsolete")
  private static int readVectorRepeatedly(int count) {
    return sumRepeatedly(count, new Vector<>(createList()), value -> value.elementAt(1));
  }

  private static List<Integer> doubleList(List<Integer> list) {
    list.addAll(List.copyOf(list));
    return list;
  }

  /** The loop alone stays far within the budget, so only the JDK's work can exhaust it. */
  private static <T> T applyRepeatedly(int count, T initial, Function<T, T> function) {
    T value = initial;
    for (int index = 0; index < Math.min(count, 10_000); index++) {
      value = function.apply(value);
    }
    return value;
  }

  private static <T> int sumRepeatedly(int count, T operand, Function<T, Integer> function) {
    return applyRepeatedly(count, 0, sum -> sum + function.apply(operand));
  }

  private static <T> int callRepeatedly(int count, T operand, Consumer<T> action) {
    return sumRepeatedly(
        count,
        operand,
        value -> {
          action.accept(value);
          return 1;
        });
  }
}
