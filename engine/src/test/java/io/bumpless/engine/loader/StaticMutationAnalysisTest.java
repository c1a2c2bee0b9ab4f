package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.sharing.ClassSharing;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.analysis.integration.IterativeLegendreGaussIntegrator;
import org.apache.commons.math3.complex.Complex;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.fitting.PolynomialCurveFitter;
import org.apache.commons.math3.linear.LUDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.transform.DftNormalization;
import org.apache.commons.math3.transform.FastFourierTransformer;
import org.apache.commons.math3.transform.TransformType;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.ejml.simple.SimpleMatrix;
import org.example.library.Buffers;
import org.example.library.LockedBuffers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A class named Writes* modifies the content of a static field. One named Reads* does not. */
class StaticMutationAnalysisTest {
  @ParameterizedTest
  @MethodSource("listTypes")
  void findsExactlyTheTypesThatWriteStaticContent(Class<?> type) {
    assertThat(new ClassSharing(TestJars.analyzeClass(type)).hasStaticScratch())
        .as(type.getSimpleName())
        .isEqualTo(type.getSimpleName().startsWith("Writes"));
  }

  @Test
  void findsSetupScratchInAToStringThatTheJdkCalls() {
    assertThat(hasSetupScratch(PrintingSetupType.class)).isTrue();
  }

  private static boolean hasSetupScratch(Class<?> type) {
    return new ClassSharing(TestJars.analyzeClass(type)).hasStaticScratchInSetup();
  }

  public static final class PrintingSetupType implements ComponentType {
    private static final Printer PRINTER = new Printer();

    @Override
    public String getName() {
      return "printing-setup";
    }

    @Override
    public Component create(Setup setup) {
      int sizeBytes = ("" + PRINTER).length();
      return step -> step.getOutput().allocate(sizeBytes);
    }
  }

  static Stream<Class<?>> listTypes() {
    return Arrays.stream(StaticMutationAnalysisTest.class.getDeclaredClasses())
        .filter(type -> type.getSuperclass() == Base.class);
  }

  abstract static class Base implements ComponentType {
    double sum;

    abstract void run();

    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      return _ -> run();
    }
  }

  static final class Holder {
    double[] values = {1};

    void clear() {
      values[0] = 0;
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Singleton {
    INSTANCE;

    final double[] values = {1};
  }

  static final class Helpers {
    private Helpers() {}

    static double[] pass(double[] values) {
      return values;
    }

    static void fill(double[] values) {
      values[0] = 0;
    }

    static IntSupplier createCounter() {
      int[] count = {0};
      return () -> count[0]++;
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Counter implements IntSupplier {
    INSTANCE;

    private int count;

    @Override
    public int getAsInt() {
      return count++;
    }
  }

  static final class Printer {
    private final StringBuilder text = new StringBuilder();

    @Override
    public String toString() {
      text.setLength(0);
      return text.append(1).toString();
    }
  }

  public static final class WritesInCollector extends Base {
    private static final List<int[]> ROWS = List.of(new int[1], new int[1]);

    @Override
    void run() {
      sum += ROWS.stream().collect(Collectors.groupingBy(row -> row[0]++)).size();
    }
  }

  public static final class ReadsInCollector extends Base {
    private static final List<int[]> ROWS = List.of(new int[1], new int[1]);

    @Override
    void run() {
      sum += ROWS.stream().collect(Collectors.groupingBy(row -> row[0])).size();
    }
  }

  public static final class WritesCollected extends Base {
    private static final List<int[]> ROWS = List.of(new int[1], new int[1]);

    @Override
    void run() {
      List<int[]> rows = new ArrayList<>();
      sum += ROWS.stream().collect(Collectors.toCollection(() -> rows)).size();
      rows.getFirst()[0]++;
    }
  }

  public static final class WritesInSortKey extends Base {
    private static final List<int[]> ROWS = List.of(new int[1], new int[1]);

    @Override
    void run() {
      sum += ROWS.stream().max(Comparator.comparingInt(row -> row[0]++)).orElseThrow()[0];
    }
  }

  public static final class ReadsInSortKey extends Base {
    private static final List<int[]> ROWS = List.of(new int[1], new int[1]);

    @Override
    void run() {
      sum += ROWS.stream().max(Comparator.comparingInt(row -> row[0])).orElseThrow()[0];
    }
  }

  public static final class WritesEnumByInterface extends Base {

    @Override
    void run() {
      for (IntSupplier counter : new ArrayList<IntSupplier>(EnumSet.allOf(Counter.class))) {
        sum += counter.getAsInt();
      }
    }
  }

  static final class Curve {
    private final double[] values = {1};
    private int hash;

    @Override
    public boolean equals(Object other) {
      return other instanceof Curve curve && Arrays.equals(values, curve.values);
    }

    @Override
    public int hashCode() {
      hash = hash == 0 ? Arrays.hashCode(values) : hash;
      return hash;
    }

    @Override
    public String toString() {
      return Arrays.deepToString(new Object[] {values});
    }
  }

  public static final class ReadsValueObject extends Base {
    private static final Curve CURVE = new Curve();

    @Override
    void run() {
      sum += CURVE.values[0];
    }
  }

  public static final class WritesInToString extends Base {
    private static final Printer PRINTER = new Printer();

    @Override
    void run() {
      sum += ("" + PRINTER).length();
    }
  }

  public static final class WritesConditionalArray extends Base {
    private static final double[] VALUES =
        Boolean.parseBoolean("true") ? new double[1] : new double[0];

    @Override
    void run() {
      VALUES[0]++;
    }
  }

  public static final class WritesElement extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      VALUES[0] = 3;
    }
  }

  public static final class WritesRow extends Base {
    private static final double[][] ROWS = {{1}, {2}};

    @Override
    void run() {
      for (double[] row : ROWS) {
        row[0]++;
      }
    }
  }

  public static final class WritesHelper extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      Helpers.fill(Helpers.pass(VALUES));
    }
  }

  public static final class WritesField extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      Holder holder = new Holder();
      holder.values = VALUES;
      holder.clear();
    }
  }

  public static final class WritesObject extends Base {
    private static final Holder HOLDER = new Holder();

    @Override
    void run() {
      HOLDER.clear();
    }
  }

  public static final class WritesFill extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      Arrays.fill(VALUES, 0);
    }
  }

  public static final class WritesCopyTarget extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      System.arraycopy(new double[2], 0, VALUES, 0, 2);
    }
  }

  public static final class WritesCollection extends Base {
    private static final List<Integer> VALUES = new ArrayList<>(List.of(1));

    @Override
    void run() {
      VALUES.set(0, 2);
    }
  }

  public static final class WritesView extends Base {
    private static final Map<Integer, Integer> VALUES = new HashMap<>(Map.of(1, 2));

    @Override
    void run() {
      VALUES.keySet().clear();
    }
  }

  public static final class WritesMapValue extends Base {
    private static final Map<Integer, int[]> ROWS = Map.of(1, new int[1]);

    @Override
    void run() {
      ROWS.get(1)[0]++;
    }
  }

  public static final class WritesCallback extends Base {
    private static final List<int[]> ROWS = List.of(new int[1]);

    @Override
    void run() {
      ROWS.forEach(row -> row[0]++);
    }
  }

  public static final class WritesStored extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      List<double[]> rows = new ArrayList<>();
      rows.add(VALUES);
      rows.getFirst()[0]++;
    }
  }

  public static final class WritesCaptured extends Base {
    private static final IntSupplier COUNTER = Helpers.createCounter();

    @Override
    void run() {
      sum += COUNTER.getAsInt();
    }
  }

  public static final class WritesBuffer extends Base {
    private static final ByteBuffer BUFFER = ByteBuffer.wrap(new byte[] {1});

    @Override
    void run() {
      sum += BUFFER.get();
    }
  }

  public static final class WritesFormat extends Base {
    private static final DecimalFormat FORMAT = new DecimalFormat("0.0");

    @Override
    void run() {
      sum += FORMAT.format(1.0).length();
    }
  }

  public static final class WritesHandler extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      double[] target = new double[1];
      try {
        target = VALUES;
        Helpers.pass(target);
      } catch (IllegalStateException _) {
        target[0]++;
      }
    }
  }

  public static final class WritesLoop extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      double[] target = new double[1];
      for (int i = 0; i < 2; i++) {
        target[0]++;
        target = VALUES;
      }
    }
  }

  public static final class WritesEnumField extends Base {
    @Override
    void run() {
      Singleton.valueOf("INSTANCE").values[0]++;
    }
  }

  public static final class ReadsEmptyArray extends Base {
    private static final double[] EMPTY = new double[0];

    @Override
    void run() {
      Holder holder = new Holder();
      holder.values = EMPTY;
      new Holder().clear();
    }
  }

  public static final class WritesInLibrary extends Base {
    @Override
    void run() {
      sum += Buffers.getScratch()[0]++;
    }
  }

  public static final class WritesInLibraryBySdkCall extends Base {
    @Override
    public Component create(Setup setup) {
      return step -> sum += Buffers.readValue(step.getInput(0));
    }

    @Override
    void run() {}
  }

  public static final class WritesInLibraryByJdkCall extends Base {
    @Override
    void run() {
      sum += Buffers.readValue(DoubleBuffer.allocate(1));
    }
  }

  public static final class WritesInLibraryThroughAnArray extends Base {
    @Override
    void run() {
      sum += Buffers.getRows()[0][0]++;
    }
  }

  public static final class WritesInLibraryWithLock extends Base {
    @Override
    void run() {
      sum += LockedBuffers.getScratch()[0]++;
    }
  }

  public static final class WritesBehindLibraryWithLock extends Base {
    @Override
    void run() {
      sum += LockedBuffers.addValue(1);
    }
  }

  public static final class WritesInLibraryFunction extends Base {
    private static final DoubleUnaryOperator FILTER = Buffers::addValue;

    @Override
    void run() {
      sum += FILTER.applyAsDouble(1);
    }
  }

  public static final class WritesEntryInLambda extends Base {
    private static final Map<String, Double> VALUES = new HashMap<>(Map.of("north", 1.0));

    @Override
    void run() {
      VALUES.entrySet().forEach(entry -> entry.setValue(sum));
    }
  }

  public static final class WritesEntryOfStream extends Base {
    private static final Map<String, Double> VALUES = new HashMap<>(Map.of("north", 1.0));

    @Override
    void run() {
      VALUES.entrySet().stream().findFirst().orElseThrow().setValue(sum);
    }
  }

  public static final class ReadsEntryInLambda extends Base {
    private static final Map<String, Double> VALUES = new HashMap<>(Map.of("north", 1.0));

    @Override
    void run() {
      VALUES.entrySet().forEach(entry -> sum += entry.getValue());
    }
  }

  public static final class WritesListedArrayInLambda extends Base {
    private static final double[] REAL = {1};
    private static final double[] IMAGINARY = {1};

    @Override
    void run() {
      List.of(REAL, IMAGINARY).forEach(part -> part[0] = sum);
    }
  }

  public static final class WritesInWrappedFunction extends Base {
    private static final double[] VALUES = {1, 2};
    private static final Comparator<Double> ORDER =
        Comparator.comparingDouble(value -> VALUES[0] += value);

    @Override
    void run() {
      sum += ORDER.compare(1.0, 2.0);
    }
  }

  public static final class ReadsTableThatALambdaFilled extends Base {
    private static final double[] VALUES = new double[2];

    static {
      IntStream.range(0, 2).forEach(index -> VALUES[index] = index);
    }

    @Override
    void run() {
      sum += VALUES[1];
    }
  }

  public static final class ReadsBuffer extends Base {
    private static final ByteBuffer BUFFER = ByteBuffer.wrap(new byte[] {1});

    @Override
    void run() {
      sum += BUFFER.get(BUFFER.limit() - 1);
    }
  }

  public static final class WritesQueue extends Base {
    private static final Queue<Long> QUEUE = new PriorityQueue<>(Comparator.reverseOrder());

    @Override
    void run() {
      QUEUE.add(1L);
    }
  }

  public static final class ReadsLoop extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      for (double value : VALUES) {
        sum += value;
      }
      double[] own = new double[1];
      own[0] = sum;
    }
  }

  public static final class ReadsHelper extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      sum += Helpers.pass(VALUES)[0];
      Helpers.fill(Helpers.pass(new double[1]));
    }
  }

  public static final class ReadsCopy extends Base {
    private static final double[] VALUES = {1, 2};

    @Override
    void run() {
      double[] own = VALUES.clone();
      System.arraycopy(VALUES, 0, own, 0, 2);
      own[0] = Arrays.stream(VALUES).sum() + Arrays.binarySearch(VALUES, 1);
    }
  }

  public static final class ReadsMap extends Base {
    private static final Map<Integer, Double> LIMITS = new HashMap<>(Map.of(1, 2.0));

    @Override
    void run() {
      for (var entry : LIMITS.entrySet()) {
        sum += entry.getValue();
      }
      new HashMap<>(LIMITS).put(2, LIMITS.get(1));
    }
  }

  public static final class ReadsStream extends Base {
    private static final List<int[]> ROWS = List.of(new int[1]);

    @Override
    void run() {
      sum += ROWS.stream().mapToInt(row -> row[0]).sum();
    }
  }

  public static final class ReadsObject extends Base {
    private static final Holder HOLDER = new Holder();

    @Override
    void run() {
      sum += HOLDER.values[0];
      new Holder().clear();
    }
  }

  public static final class ReadsComparator extends Base {
    private static final Comparator<String> ORDER = Comparator.comparing(String::length);

    @Override
    void run() {
      new ArrayList<>(List.of("a")).sort(ORDER);
    }
  }

  public static final class ReadsConstantFromAStream extends Base {
    private static final double[] VALUES = createValues();

    private static double[] createValues() {
      ByteBuffer content = ByteBuffer.allocate(2 * Double.BYTES);
      return DoubleStream.generate(content::getDouble).limit(2).toArray();
    }

    @Override
    void run() {
      sum += VALUES[0];
    }
  }

  public static final class WritesInAComparatorThatALoopCreates extends Base {
    private static final double[] VALUES = {1};
    private static final Comparator<Double> ORDER = createOrder();

    private static Comparator<Double> createOrder() {
      List<Comparator<Double>> orders = new ArrayList<>();
      List.of(1).forEach(_ -> orders.add(Comparator.comparingDouble(value -> VALUES[0] += value)));
      return orders.getFirst();
    }

    @Override
    void run() {
      sum += ORDER.compare(1.0, 2.0);
    }
  }

  public static final class ReadsEnum extends Base {
    @Override
    void run() {
      for (Singleton each : Singleton.values()) {
        sum += each.values[0] + each.ordinal();
      }
    }
  }

  public static final class ReadsEjml extends Base {
    private static final DMatrixRMaj GAIN = CommonOps_DDRM.identity(2);

    @Override
    void run() {
      DMatrixRMaj product = new DMatrixRMaj(2, 2);
      CommonOps_DDRM.add(GAIN, GAIN, product);
      sum += new SimpleMatrix(product).invert().get(0);
    }
  }

  public static final class ReadsCommonsMath extends Base {
    @Override
    void run() {
      sum +=
          new LUDecomposition(MatrixUtils.createRealIdentityMatrix(2)).getDeterminant()
              + new NormalDistribution().cumulativeProbability(1);
      sum +=
          new FastFourierTransformer(DftNormalization.STANDARD)
              .transform(new double[2], TransformType.FORWARD)[0]
              .add(Complex.I)
              .abs();
      sum += new DescriptiveStatistics(new double[1]).getPercentile(50);
      // It caches its rules in a static field, in a class that has a lock.
      sum += new IterativeLegendreGaussIntegrator(3, 1e-3, 1e-3).integrate(100, x -> x, 0, 1);
      sum += PolynomialCurveFitter.create(1).fit(List.of())[0];
    }
  }
}
