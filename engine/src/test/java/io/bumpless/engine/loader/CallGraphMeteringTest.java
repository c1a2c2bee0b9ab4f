package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.loader.bytecode.MethodReference;
import io.bumpless.engine.loader.instrument.CallGraphMetering;
import io.bumpless.engine.loader.support.ComponentAbortedError;
import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.model.SemanticsVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fixture has no loop, and takes time that is exponential in its argument. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallGraphMeteringTest {
  interface Node {
    long countLeaves(long depth);
  }

  public static final class MutualRecursion implements LongUnaryOperator {
    @Override
    public long applyAsLong(long depth) {
      return depth == 0 ? 1 : descend(depth) + descend(depth);
    }

    private long descend(long depth) {
      return applyAsLong(depth - 1);
    }
  }

  abstract static class Splitter {
    abstract long descend(long depth);

    long split(long depth) {
      return depth == 0 ? 1 : descend(depth) + descend(depth);
    }
  }

  public static final class OverridingMethod extends Splitter implements LongUnaryOperator {
    @Override
    public long applyAsLong(long depth) {
      return split(depth);
    }

    @Override
    long descend(long depth) {
      return split(depth - 1);
    }
  }

  public static final class OwnLambda implements LongUnaryOperator {
    private final Node node = this::applyAsLong;

    @Override
    public long applyAsLong(long depth) {
      return depth == 0 ? 1 : node.countLeaves(depth - 1) + node.countLeaves(depth - 1);
    }
  }

  public static final class JdkCallback implements LongUnaryOperator {
    @Override
    public long applyAsLong(long depth) {
      return depth == 0 ? 1 : descend(depth) + descend(depth);
    }

    private long descend(long depth) {
      return Optional.of(depth - 1).map(this::applyAsLong).orElseThrow();
    }
  }

  interface Visitable {
    void forEach(Consumer<? super Long> visitor);
  }

  /** Calls a method of its own interface, which the JDK implements. */
  public static final class InheritedCallback implements LongUnaryOperator, Consumer<Long> {
    private static final class Steps extends ArrayList<Long> implements Visitable {
      private static final long serialVersionUID = 1;

      Steps() {
        super(List.of(1L, 1L));
      }
    }

    private final Visitable steps = new Steps();
    private long remainingDepth;
    private long leafCount;

    @Override
    public long applyAsLong(long depth) {
      remainingDepth = depth;
      accept(0L);
      return leafCount;
    }

    @Override
    public void accept(Long step) {
      remainingDepth -= step;
      if (remainingDepth == 0) {
        leafCount++;
      } else {
        steps.forEach(this);
      }
      remainingDepth += step;
    }
  }

  /** Has no recursion either: each method calls the next one eight times. */
  public static final class FanOut implements LongUnaryOperator {
    @Override
    public long applyAsLong(long depth) {
      return depth > 3 ? level11(depth) : level0(depth);
    }

    private static long level11(long value) {
      return level10(level10(level10(level10(level10(level10(level10(level10(value))))))));
    }

    private static long level10(long value) {
      return level9(level9(level9(level9(level9(level9(level9(level9(value))))))));
    }

    private static long level9(long value) {
      return level8(level8(level8(level8(level8(level8(level8(level8(value))))))));
    }

    private static long level8(long value) {
      return level7(level7(level7(level7(level7(level7(level7(level7(value))))))));
    }

    private static long level7(long value) {
      return level6(level6(level6(level6(level6(level6(level6(level6(value))))))));
    }

    private static long level6(long value) {
      return level5(level5(level5(level5(level5(level5(level5(level5(value))))))));
    }

    private static long level5(long value) {
      return level4(level4(level4(level4(level4(level4(level4(level4(value))))))));
    }

    private static long level4(long value) {
      return level3(level3(level3(level3(level3(level3(level3(level3(value))))))));
    }

    private static long level3(long value) {
      return level2(level2(level2(level2(level2(level2(level2(level2(value))))))));
    }

    private static long level2(long value) {
      return level1(level1(level1(level1(level1(level1(level1(level1(value))))))));
    }

    private static long level1(long value) {
      return level0(level0(level0(level0(level0(level0(level0(level0(value))))))));
    }

    private static long level0(long value) {
      return 1L << value;
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        MutualRecursion.class,
        OverridingMethod.class,
        OwnLambda.class,
        JdkCallback.class,
        InheritedCallback.class,
        FanOut.class
      })
  void abortsExponentialWork(Class<?> fixture) throws ReflectiveOperationException {
    var operator =
        (LongUnaryOperator)
            TestJars.createLoader(SemanticsVersion.CURRENT, fixture)
                .loadClass(fixture.getName())
                .getConstructor()
                .newInstance();

    assertThat(ExecutionBudget.callWithOwnBudget(1, () -> operator.applyAsLong(3))).isEqualTo(8);
    assertThatThrownBy(() -> ExecutionBudget.callWithOwnBudget(1, () -> operator.applyAsLong(60)))
        .isInstanceOf(ComponentAbortedError.class)
        .hasMessageContaining("loop iterations and calls");
  }

  @Test
  void metersNoAccessorOfALibrary() {
    assertThat(
            CallGraphMetering.findUnmeteredMethods(
                TestJars.analyzeClass(LibraryTest.LibraryType.class)))
        .extracting(MethodReference::toString)
        .contains("org.ejml.data.DMatrixRMaj.get");
  }
}
