package io.bumpless.engine.loader;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.ejml.data.DMatrixRMaj;
import org.ejml.dense.row.CommonOps_DDRM;
import org.ejml.dense.row.RandomMatrices_DDRM;

/** Code that the tests load through the instrumenting class loader. */
final class Fixtures {
  private Fixtures() {}

  static long sumTo(long count) {
    long sum = 0;
    for (long index = 0; index < count; index++) {
      sum += index;
    }
    return sum;
  }

  public static final class Loop implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      return sumTo(count);
    }
  }

  public static final class IntLoop implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      int limit = (int) count;
      long sum = 0;
      for (int index = -limit; index < limit; index++) {
        sum = 31 * sum + index;
      }
      return sum;
    }
  }

  /** Resembles a counted loop, but its limit can grow as fast as its index. */
  public static final class GrowingLimit implements LongUnaryOperator {
    @Override
    public long applyAsLong(long increment) {
      int limit = 10;
      for (int index = 0; index < limit; index++) {
        limit += (int) increment;
      }
      return limit;
    }
  }

  public static final class NestedLoops implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      long sum = 0;
      for (long index = 0; index < count; index++) {
        sum += sumTo(count);
      }
      return sum;
    }
  }

  /** The inner loop ends by an implicit exception, which must not lose its iteration count. */
  public static final class LoopEndedByException implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      int[] values = new int[(int) count];
      long exceptionCount = 0;
      while (exceptionCount < count) {
        try {
          overrunArray(values);
        } catch (ArrayIndexOutOfBoundsException e) {
          exceptionCount++;
        }
      }
      return exceptionCount;
    }

    private static void overrunArray(int[] values) {
      for (int index = 0; ; index++) {
        values[index] = index;
      }
    }
  }

  public static final class ConstructorLoop implements LongUnaryOperator {
    private record Sum(long value) {
      Sum {
        for (long index = value; index > 0; index--) {
          value += index;
        }
      }
    }

    @Override
    public long applyAsLong(long count) {
      return new Sum(count).value();
    }
  }

  public static final class CatchesThrowable implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      try {
        return sumTo(count);
      } catch (Throwable e) {
        return -1;
      }
    }
  }

  public static final class ReturnsFromFinally implements LongUnaryOperator {
    @Override
    @SuppressWarnings("Finally")
    public long applyAsLong(long count) {
      long sum = -1;
      try {
        sum = sumTo(count);
      } finally {
        return sum;
      }
    }
  }

  public static final class Recursion implements LongUnaryOperator {
    @Override
    public long applyAsLong(long depth) {
      return depth == 1 ? 1 : 1 + applyAsLong(depth - 1);
    }
  }

  public static final class Fibonacci implements LongUnaryOperator {
    @Override
    public long applyAsLong(long index) {
      return index < 2 ? index : applyAsLong(index - 1) + applyAsLong(index - 2);
    }
  }

  public static final class CatchesFromRecursion implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      long exceptionCount = 0;
      while (exceptionCount < count) {
        try {
          throwAtDepth(100);
        } catch (IllegalStateException | IllegalArgumentException e) {
          exceptionCount += e.getMessage().length();
        }
      }
      return exceptionCount;
    }

    private static void throwAtDepth(int depth) {
      if (depth > 0) {
        throwAtDepth(depth - 1);
      }
      throw new IllegalStateException("1");
    }
  }

  public static final class ArrayAllocation implements LongUnaryOperator {
    @Override
    public long applyAsLong(long length) {
      return new double[(int) length].length;
    }
  }

  public static final class MatrixAllocation implements LongUnaryOperator {
    @Override
    public long applyAsLong(long length) {
      double[][][] cube = new double[2][(int) length][(int) length + 1];
      return cube[1][0].length;
    }
  }

  public static final class ArrayGrowth implements LongUnaryOperator {
    @Override
    public long applyAsLong(long length) {
      return Arrays.copyOf(new long[1], (int) length).length;
    }
  }

  public static final class ExpensiveInitializer implements LongUnaryOperator {
    private static final class Constants {
      static final long SUM = sumTo(5_000_000);
    }

    @Override
    public long applyAsLong(long count) {
      return Constants.SUM + sumTo(count);
    }
  }

  public static final class MatrixInversion implements LongUnaryOperator {
    @Override
    public long applyAsLong(long size) {
      DMatrixRMaj matrix = RandomMatrices_DDRM.rectangle((int) size, (int) size, new Random(1));
      DMatrixRMaj square = CommonOps_DDRM.mult(matrix, matrix, null);
      CommonOps_DDRM.invert(square);
      return Double.doubleToLongBits(CommonOps_DDRM.elementSum(square));
    }
  }

  public static final class Sleep implements LongUnaryOperator {
    @Override
    public long applyAsLong(long durationNs) {
      if (durationNs > 0) {
        java.util.concurrent.locks.LockSupport.parkNanos(durationNs);
      }
      return durationNs;
    }
  }

  public static final class ExitByMethodReference implements LongUnaryOperator {
    @Override
    public long applyAsLong(long count) {
      IntStream.range(0, (int) count).forEach(System::exit);
      return count;
    }
  }

  public static final class FindsPrime implements LongUnaryOperator {
    @Override
    public long applyAsLong(long start) {
      return BigInteger.valueOf(start).nextProbablePrime().longValue();
    }
  }

  public static final class StartsThread extends Thread {}

  public static final class ReadsFile implements Callable<String> {
    @Override
    public String call() throws IOException {
      return Files.readString(Path.of("settings"));
    }
  }

  public static final class UnreachablePrint {
    public static void main(String[] arguments) {
      System.out.println(arguments.length);
    }
  }

  public static final class Transcendental implements DoubleUnaryOperator {
    @Override
    public double applyAsDouble(double value) {
      DoubleUnaryOperator exponential = Math::exp;
      return Math.sin(exponential.applyAsDouble(value));
    }
  }

  public static final class ReadsProperty {
    public int readVersion() {
      return Integer.getInteger("java.specification.version", 0);
    }
  }

  public static final class PrintsStackTrace {
    public void printTrace(PrintStream stream) {
      new Exception().printStackTrace(stream);
    }
  }

  public static final class WritesStandardOutput {
    public void writeByte() throws IOException {
      OutputStream stream = System.out;
      stream.write(1);
    }
  }

  public static final class CreatesParallelStream {
    public long countElements(List<Long> values) {
      return StreamSupport.stream(values.spliterator(), true).count();
    }
  }

  public static final class ReducesInParallel {
    public long sumValues(ConcurrentHashMap<Long, Long> map) {
      return map.reduceValuesToLong(1, value -> value, 0, Long::sum);
    }
  }
}
