package io.bumpless.components.estimator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ejml.data.Complex_F64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeastSquaresTest {
  private static final int BUS_COUNT = 30;

  /**
   * The residual of a unit error is a column of a projection, so its squared norm is the
   * sensitivity.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void sensitivitiesEqualTheResidualsOfUnitErrors(int seed) {
    Random random = new Random(seed);
    List<Measurement> measurements =
        Stream.generate(() -> createMeasurement(random)).limit(128).toList();
    LeastSquares equations =
        new LeastSquares(
            Jacobian.fromModel(
                new MeasurementModel(
                    IntStream.range(0, BUS_COUNT).boxed().toList(),
                    measurements,
                    List.of(),
                    List.of(),
                    List.of())),
            random.longs(2).toArray());

    double[] sensitivities = equations.computeSensitivities().fractions();

    assertThat(2 * Arrays.stream(sensitivities).sum())
        .isPositive()
        .isCloseTo(equations.getDegreesOfFreedom(), within(1e-7));
    for (int index = 0; index < measurements.size(); index++) {
      double[] values = new double[2 * measurements.size()];
      values[2 * index] = 1;
      equations.solveVoltages(values);
      assertThat(sensitivities[index]).isCloseTo(equations.sumSquaredResiduals(), within(1e-8));
    }
  }

  private static Measurement createMeasurement(Random random) {
    return new Measurement(
        "random",
        Measurement.NO_BRANCH,
        random.nextDouble(1, 5),
        random
            .ints(0, BUS_COUNT)
            .distinct()
            .limit(random.nextInt(8) == 0 ? 1 : 2)
            .mapToObj(
                bus ->
                    new Measurement.Term(
                        bus, new Complex_F64(random.nextGaussian(), random.nextGaussian())))
            .toList());
  }
}
