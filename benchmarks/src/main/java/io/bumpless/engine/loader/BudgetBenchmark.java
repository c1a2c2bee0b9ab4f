package io.bumpless.engine.loader;

import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.instrument.InstrumentedCode;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.model.SemanticsVersion;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What instrumentation costs numeric code. It is in this package to reach the class loader. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup method.
public class BudgetBenchmark {
  @Param({"ScaledSum", "MatrixProduct", "CholeskySolve"})
  public String kernelName;

  @Param({"false", "true"})
  public boolean isInstrumented;

  private DoubleSupplier kernel;

  @Setup
  public void loadKernel() throws ReflectiveOperationException {
    String className = Kernels.class.getName() + "$" + kernelName;
    ClassLoader loader =
        isInstrumented
            ? new InstrumentingClassLoader(
                new InstrumentedCode(
                    ClassFileSource.openClassPath(),
                    List.of(className.replace('.', '/')),
                    SemanticsVersion.CURRENT))
            : Kernels.class.getClassLoader();
    kernel =
        loader.loadClass(className).asSubclass(DoubleSupplier.class).getConstructor().newInstance();
  }

  @Benchmark
  public double runKernel() {
    ExecutionBudget.arm(ExecutionBudget.SETUP_US);
    return kernel.getAsDouble();
  }
}
