package io.bumpless.engine.loader;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.DerivedCache;
import io.bumpless.sdk.Metric;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import io.bumpless.sdk.WritableBytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.text.DateFormat;
import java.text.MessageFormat;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collections;
import java.util.Currency;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGeneratorFactory;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Component types whose plain Java behaviour differs between processes, or exhausts one. */
final class DeterminismFixtures {
  private DeterminismFixtures() {}

  private static final Clock STORED_CLOCK = Clock.systemUTC();

  private enum Phase {
    A,
    B,
    C,
    NEUTRAL,
    GROUND
  }

  private record Terminal(Phase phase, int index) {}

  private static class Bus implements Cloneable {
    int number;

    Bus copyAs(int copyNumber) {
      try {
        Bus copy = (Bus) super.clone();
        copy.number = copyNumber;
        return copy;
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static final class SlackBus extends Bus {}

  private static final class BufferFullError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    BufferFullError() {
      super("buffer is full");
    }

    @Override
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    public Throwable fillInStackTrace() {
      throw this;
    }
  }

  /** Outputs the value of the expression that its version names, as text. */
  public static final class ExpressionType implements ComponentType {
    @Override
    public String getName() {
      return "expression";
    }

    @Override
    public Component create(Setup setup) {
      String name = setup.getVersion();
      return step -> {
        byte[] text =
            evaluateExpression(name, (int) step.getTick())
                .toString()
                .getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }
  }

  @SuppressWarnings({
    "DefaultCharset",
    "JavaTimeDefaultTimeZone",
    "JavaUtilDate",
    "deprecation",
    "StringCaseLocaleUsage"
  })
  private static Object evaluateExpression(String name, int tick) {
    double nan = Double.longBitsToDouble(-tick);
    return switch (name) {
      case "mapOf" -> Map.of("d", 1, "a", 2, "c", 3, "b", 4, "e", 5);
      case "ofEntries" ->
          Map.copyOf(
              Map.ofEntries(Map.entry(3, 0), Map.entry(1, 0), Map.entry(4, 0), Map.entry(2, 0)));
      case "setOf" -> List.of(Set.of(3, 1, 4, 2), Set.of(new Integer[] {3, 1, 4, 2}));
      case "setReference" -> Optional.of(List.of(3, 1, 4, 2, 3)).map(Set::copyOf).orElseThrow();
      case "collector" -> Stream.of(3, 1, 4, 2, 5).collect(Collectors.toUnmodifiableSet());
      case "namedGroups" ->
          Pattern.compile("(?<phase>.)(?<bus>.)(?<unit>.)(?<limit>.)(?<gain>.)").namedGroups();
      case "aliases" -> StandardCharsets.UTF_16BE.aliases();
      case "enumHash" ->
          List.of(
              Phase.A.hashCode(),
              DayOfWeek.MONDAY.hashCode() == ("MONDAY".hashCode() | Integer.MIN_VALUE));
      case "recordKeys" ->
          Stream.of(Phase.values())
              .map(phase -> new Terminal(phase, 1))
              .collect(Collectors.toSet());
      case "objectKeys" -> Stream.generate(SlackBus::new).limit(100).collect(Collectors.toSet());
      case "cloneKeys" ->
          IntStream.range(0, 100).mapToObj(new Bus()::copyAs).collect(Collectors.toSet()).stream()
              .map(bus -> bus.number)
              .toList();
      case "identityHash" ->
          List.of(System.identityHashCode(new Bus()), System.identityHashCode(new int[0]));
      case "random" ->
          List.of(
              Math.random(),
              new Random().nextLong(),
              new SplittableRandom().nextLong(),
              UUID.randomUUID());
      case "clock" ->
          List.of(
              System.currentTimeMillis(),
              System.nanoTime(),
              Instant.now(),
              LocalTime.now(ZoneOffset.ofHours(1)),
              Calendar.getInstance().getTimeInMillis());
      case "oversizedText" ->
          HexFormat.of().withPrefix("0".repeat(1 << 16)).formatHex(new byte[1 << 16]);
      case "century" ->
          Stream.of(new SimpleDateFormat("yy"), DateFormat.getInstance())
              .map(format -> ((SimpleDateFormat) format).get2DigitYearStart().toInstant())
              .toList();
      case "parsedCentury" -> {
        MessageFormat applied = new MessageFormat("");
        applied.applyPattern("{0,date,yy}");
        yield Stream.of(
                new Date(Date.parse("6/1/49")),
                new MessageFormat("{0,date,yy}").parse("49", new ParsePosition(0))[0],
                applied.parse("49", new ParsePosition(0))[0])
            .map(date -> ((Date) date).toInstant().atZone(ZoneOffset.UTC).getYear())
            .toList();
      }
      case "catalogs" ->
          Stream.of(
                  ZoneId.SHORT_IDS.keySet().stream(),
                  Currency.getAvailableCurrencies().stream(),
                  Stream.of(Locale.getAvailableLocales()),
                  Locale.availableLocales(),
                  Stream.of(DateFormat.getAvailableLocales()),
                  Stream.of(TimeZone.getAvailableIDs()),
                  Calendar.getAvailableCalendarTypes().stream(),
                  RandomGeneratorFactory.all().map(RandomGeneratorFactory::name))
              .map(entries -> entries.map(Object::toString).toList())
              .map(names -> names.equals(names.stream().sorted().toList()))
              .toList();
      case "secureRandom" ->
          RandomGeneratorFactory.of("SecureRandom").create(new byte[8]).nextLong();
      case "errorSubclass" -> throw new BufferFullError();
      case "zoneRules" ->
          List.of(
              ZoneId.of("Europe/Berlin").getRules().isDaylightSavings(Instant.now()),
              LocalDate.now().getEra().getValue());
      case "storedClock" ->
          List.of(STORED_CLOCK.millis(), Clock.tickSeconds(ZoneOffset.UTC).millis());
      case "calendar" ->
          List.of(
              new GregorianCalendar().getTimeInMillis(),
              new GregorianCalendar(TimeZone.getDefault(), Locale.US).getTimeInMillis(),
              Stream.generate(GregorianCalendar::new).findFirst().orElseThrow().getTimeInMillis());
      case "staleView" -> {
        List<Integer> samples = new ArrayList<>(List.of(1, 2));
        List<List<Integer>> windows = new ArrayList<>(List.of(samples.subList(0, 1)));
        samples.clear();
        yield windows.toArray().length;
      }
      case "nestedContent" -> {
        List<Integer> samples = new ArrayList<>(Collections.nCopies(10_000, 1));
        List<List<Integer>> windows = new ArrayList<>();
        for (int index = 0; index < 10_000; index++) {
          windows.add(samples);
        }
        Collections.swap(windows, 0, 1);
        windows.forEach(_ -> {});
        windows.clear();
        yield windows.size();
      }
      case "internalError" -> throw new InternalError("invalid input");
      case "outOfMemoryError" -> throw new OutOfMemoryError("queue is full");
      case "locale" ->
          List.of("%.1f".formatted(1.5), "i".toUpperCase(), new Date(), "\u00e9".getBytes().length);
      case "nan" -> {
        ByteBuffer buffer = ByteBuffer.allocate(24).putDouble(nan);
        buffer.asDoubleBuffer().put(new double[] {nan}).put(new double[] {0, nan}, 1, 1);
        yield LongStream.of(
                Double.doubleToRawLongBits(nan),
                buffer.getLong(0),
                buffer.getLong(8),
                buffer.getLong(16))
            .distinct()
            .mapToObj(Long::toHexString)
            .toList();
      }
      case "regex" -> "1".repeat(tick).matches("(\\d|,|\\.)*");
      case "flatRegex" -> "1".repeat(tick).matches("[\\d,.]*");
      case "streamRecursion" -> recurseThroughStreams(tick);
      case "cyclicText" -> {
        AtomicReference<Object> cycle = new AtomicReference<>();
        cycle.set(cycle);
        yield cycle;
      }
      default -> throw new IllegalArgumentException(name);
    };
  }

  /** Returns the indexes of {@code buses} in the order in which a {@code HashSet} has them. */
  private static List<Integer> listHashOrder(List<Bus> buses) {
    return new HashSet<>(buses).stream().map(buses::indexOf).toList();
  }

  private static int recurseThroughStreams(int depth) {
    return depth == 0
        ? 0
        : 1 + IntStream.of(depth - 1).map(DeterminismFixtures::recurseThroughStreams).sum();
  }

  /** Keeps 1 MiB per step where its version says. It outputs its step count and the MiB kept. */
  public static final class LeakType implements ComponentType {
    private static List<byte[]> staticHistory;
    private final List<byte[]> typeHistory = new ArrayList<>();

    @Override
    public String getName() {
      return "leak";
    }

    @Override
    public Component create(Setup setup) {
      Table count = setup.declareTable("count", Long.BYTES, 1);
      Metric steps = setup.declareMetric("steps");
      String holder = setup.getVersion();
      List<byte[]> ownHistory = new ArrayList<>();
      return step -> {
        List<byte[]> history =
            switch (holder) {
              case "static" -> getStaticHistory();
              case "type" -> typeHistory;
              default -> ownHistory;
            };
        byte[] block = new byte[1 << 20];
        history.add(holder.equals("none") ? null : block);
        steps.add(1);
        count.setLong(0, 0, count.getLong(0, 0) + 1);
        WritableBytes output = step.getOutput().allocate(2 * Long.BYTES);
        output.setLong(0, count.getLong(0, 0));
        output.setLong(Long.BYTES, history.size());
      };
    }

    private static List<byte[]> getStaticHistory() {
      if (staticHistory == null) {
        staticHistory = new ArrayList<>();
      }
      return staticHistory;
    }
  }

  /** Makes the JDK retain about 256 KiB in each step, and outputs one byte for each MiB. */
  public static final class BufferLeakType implements ComponentType {
    @Override
    public String getName() {
      return "buffer-leak";
    }

    @Override
    public Component create(Setup setup) {
      if (setup.getVersion().equals("stream")) {
        List<List<Double>> history = new ArrayList<>();
        return step -> {
          history.add(IntStream.range(0, 10_000).asDoubleStream().boxed().toList());
          step.getOutput().allocate(history.size() / 4);
        };
      }
      byte[] block = new byte[256 << 10];
      ByteArrayOutputStream buffer = new ByteArrayOutputStream();
      return step -> {
        buffer.write(block, 0, block.length);
        step.getOutput().allocate(buffer.size() >> 20);
      };
    }
  }

  /** Allocates a scratch object in its first step, and outputs the order of a set of objects. */
  public static final class LazyScratchType implements ComponentType {
    private Bus scratch;
    private Bus[] scratchBuses;

    @Override
    public String getName() {
      return "lazy-scratch";
    }

    @Override
    public Component create(Setup setup) {
      String origin = setup.getVersion();
      Bus template = new Bus();
      return step -> {
        if (scratch == null) {
          scratchBuses = origin.equals("array") ? createBuses() : null;
          scratch =
              switch (origin) {
                case "constructor" -> new Bus();
                case "factory" -> createBus();
                case "clone" -> template.copyAs(1);
                default -> scratchBuses[1];
              };
        }
        TextOutputs.writeText(
            step,
            listHashOrder(
                List.of(scratch, new Bus(), createBus(), template.copyAs(2), createBuses()[1])));
      };
    }

    private static Bus createBus() {
      return new Bus();
    }

    private static Bus[] createBuses() {
      return new Bus[] {createBus(), createBus()};
    }
  }

  /** Outputs the order of keys with equal hash codes. Each tick inserts them in another order. */
  public static final class CollidingKeyType implements ComponentType {
    private record Branch(int from, int to) {}

    private static final List<Object> CONSTANT_KEYS = createKeys();

    @Override
    public String getName() {
      return "colliding-keys";
    }

    @Override
    public Component create(Setup setup) {
      String origin = setup.getVersion();
      List<Object> createdKeys = createKeys();
      DerivedCache<List<Object>> cachedKeys = setup.declareCache(_ -> createKeys());
      return step -> {
        List<Object> keys =
            switch (origin) {
              case "constant" -> CONSTANT_KEYS;
              case "create" -> createdKeys;
              case "cache" -> cachedKeys.get(new long[0]);
              default -> createKeys();
            };
        List<Object> shuffled = new ArrayList<>(keys);
        Collections.shuffle(shuffled);
        Set<Object> set = new HashSet<>(shuffled);
        byte[] text = set.toString().getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }

    private static List<Object> createKeys() {
      return IntStream.range(0, 40)
          .<Object>mapToObj(
              index ->
                  index % 2 == 0 ? new Branch(index, -31 * index) : List.of(index, -31 * index))
          .toList();
    }
  }

  /** Uses as many scratch objects as the number of the tick, and outputs their order or a hash. */
  public static final class PoolType implements ComponentType {
    @Override
    public String getName() {
      return "pool";
    }

    @Override
    public Component create(Setup setup) {
      List<Bus> pool = new ArrayList<>();
      String output = setup.getVersion();
      return step -> {
        while (pool.size() < step.getTick()) {
          pool.add(new Bus());
        }
        TextOutputs.writeText(
            step,
            switch (output) {
              case "hash" -> pool.getLast().hashCode();
              case "concurrent-order" -> listConcurrentOrder(pool);
              default -> listHashOrder(pool);
            });
      };
    }

    /** Returns the indexes of {@code keys} in the iteration order of a ConcurrentHashMap. */
    private static String listConcurrentOrder(List<Bus> keys) {
      ConcurrentHashMap<Bus, Integer> indexes = new ConcurrentHashMap<>();
      keys.forEach(key -> indexes.put(key, indexes.size()));
      return indexes.values().toString();
    }
  }
}
