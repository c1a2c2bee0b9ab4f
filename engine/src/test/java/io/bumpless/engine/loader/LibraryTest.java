package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.math3.analysis.integration.IterativeLegendreGaussIntegrator;
import org.apache.commons.math3.analysis.polynomials.PolynomialsUtils;
import org.apache.commons.math3.linear.SingularMatrixException;
import org.apache.commons.math3.ode.nonstiff.AdamsNordsieckTransformer;
import org.apache.commons.math3.util.FastMath;
import org.ejml.simple.SimpleMatrix;
import org.example.library.LockedSamples;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class LibraryTest {
  /** Outputs the result of the library that its version names, as text. */
  public static final class LibraryType implements ComponentType {
    private static final Logger LOGGER = LoggerFactory.getLogger(LibraryType.class);

    @Override
    public String getName() {
      return "library";
    }

    @Override
    public Component create(Setup setup) {
      String library = setup.getVersion();
      return step -> {
        byte[] text = callLibrary(library).toString().getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }

    private static Object callLibrary(String library) {
      AtomicInteger formatCount = new AtomicInteger();
      Object argument =
          new Object() {
            @Override
            public String toString() {
              return "call " + formatCount.incrementAndGet();
            }
          };
      return switch (library) {
        case "fastMath" -> Math.round(1000 * FastMath.exp(FastMath.log(3)));
        case "mathMessage" -> new SingularMatrixException().getMessage();
        case "simpleMatrix" ->
            SimpleMatrix.ones(60, 60).mult(SimpleMatrix.identity(60).invert()).elementSum();
        case "catchUnderLock" -> LockedSamples.countValidSamples(3000);
        case "slf4j" -> {
          LOGGER.info("{}", argument);
          LOGGER.debug("{}", argument);
          yield formatCount;
        }
        default -> {
          java.util.logging.Logger.getLogger("relay")
              .log(java.util.logging.Level.INFO, "{0}", argument);
          yield formatCount;
        }
      };
    }
  }

  @ParameterizedTest
  @CsvSource({
    "fastMath, 3000",
    "mathMessage, matrix is singular",
    "simpleMatrix, 3600.0",
    "catchUnderLock, 1500",
    "slf4j, 1",
    "jdkLogging, 1"
  })
  void runsLibraryInAStep(String library, String expected) {
    assertThat(
            TestJars.runTextStep(TestJars.loadInstance(LibraryType.class, "library", library), 1))
        .isEqualTo(expected);
  }

  /** Evaluates the Chebyshev polynomial whose degree is the tick. */
  public static final class PolynomialType implements ComponentType {
    @Override
    public String getName() {
      return "polynomial";
    }

    @Override
    public Component create(Setup setup) {
      return step -> {
        // This leaves about 50 KiB of the allocation budget.
        byte[] ballast = new byte[(8 << 20) + (16_000 << 10) - (50 << 10)];
        double value =
            PolynomialsUtils.createChebyshevPolynomial((int) step.getTick()).value(0.1)
                + PolynomialsUtils.createJacobiPolynomial(2, 0, 0).value(1)
                + ballast[0];
        byte[] text = "%.4f".formatted(value).getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }
  }

  @Test
  void cacheOfALibraryIsNeitherChargedNorCorrupted() {
    Instance instance = TestJars.loadInstance(PolynomialType.class, "polynomial", "1");

    assertThat(TestJars.runTextStep(instance, 5000)).contains("execution budget exhausted");
    assertThat(TestJars.runTextStep(instance, 100)).isEqualTo("0.1702");
  }

  /** Reads the cache that its version names. Filling that allocates more than the step has left. */
  public static final class ColdCacheType implements ComponentType {
    private static final int TABLE_SIZE = 1 << 20;
    private static final Map<Integer, byte[]> TABLES_BY_SIZE = new HashMap<>();
    private static byte @Nullable [] lazyTable;
    private static byte @Nullable [] resetTable;
    private static byte @Nullable [] invalidatedTable;

    private static final class NestedCaller {
      static byte[] callFactory() {
        return createLazyTable();
      }

      static void invalidateTable() {
        invalidatedTable = null;
      }
    }

    private static byte[] getInvalidatedTable() {
      if (invalidatedTable == null) {
        invalidatedTable = createInvalidatedTable();
      }
      return invalidatedTable;
    }

    private static byte[] createInvalidatedTable() {
      return new byte[TABLE_SIZE];
    }

    @Override
    public String getName() {
      return "cold-cache";
    }

    @Override
    public Component create(Setup setup) {
      String cache = setup.getVersion();
      return step -> {
        int ballastBytes = step.getTick() == 0 ? 1 : (8 << 20) + (16_000 << 10) - (50 << 10);
        byte[] ballast = new byte[ballastBytes];
        byte[] text = Long.toString(readCache(cache) + ballast[0]).getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }

    private static long readCache(String cache) {
      return switch (cache) {
        case "gauss" ->
            Math.round(
                new IterativeLegendreGaussIntegrator(8, 1e-6, 1e-6)
                    .integrate(1000, x -> x * x, 0, 3));
        case "adams" -> AdamsNordsieckTransformer.getInstance(9) != null ? 1 : 0;
        case "lazyConstant" -> getLazyTable().length;
        case "otherCaller" -> NestedCaller.callFactory().length;
        case "nestmateVariable" -> {
          NestedCaller.invalidateTable();
          yield getInvalidatedTable().length;
        }
        case "variable" -> {
          resetTable = null;
          yield getResetTable().length;
        }
        default -> TABLES_BY_SIZE.computeIfAbsent(TABLE_SIZE, size -> new byte[size]).length;
      };
    }

    private static byte[] getLazyTable() {
      if (lazyTable == null) {
        lazyTable = createLazyTable();
      }
      return lazyTable;
    }

    private static byte[] getResetTable() {
      if (resetTable == null) {
        resetTable = createResetTable();
      }
      return resetTable;
    }

    private static byte[] createLazyTable() {
      return new byte[TABLE_SIZE];
    }

    private static byte[] createResetTable() {
      return new byte[TABLE_SIZE];
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gauss", "adams", "lazyConstant", "map"})
  void coldCacheFailsNoStepThatPassesWithAWarmOne(String cache) {
    Instance running = TestJars.loadInstance(ColdCacheType.class, "cold-cache", cache);
    Instance restarted = TestJars.loadInstance(ColdCacheType.class, "cold-cache", cache);
    TestJars.runTextStep(running, 0);

    assertThat(TestJars.runTextStep(running, 1))
        .containsOnlyDigits()
        .isEqualTo(TestJars.runTextStep(restarted, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"variable", "nestmateVariable", "otherCaller"})
  void chargesAFactoryCallThatComputesNoConstant(String cache) {
    Instance instance = TestJars.loadInstance(ColdCacheType.class, "cold-cache", cache);

    assertThat(TestJars.runTextStep(instance, 1)).contains("execution budget exhausted");
  }

  @ParameterizedTest
  @CsvSource({
    "com/example/Relay, java/io/PrintStream, println, use Step.log",
    "com/example/Relay, java/util/concurrent/ThreadLocalRandom, current, use new Random()"
  })
  void refusalNamesAnAlternative(String caller, String owner, String method, String expected) {
    MethodReference callee = new MethodReference(owner, method, "()V");

    assertThat(callee.isForbidden()).isTrue();
    assertThat(new MethodReference(caller, "run", "()V").describeCall(callee)).contains(expected);
  }
}
