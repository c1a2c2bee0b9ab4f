package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.Instance;
import io.bumpless.model.Timing;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ojalgo.OjAlgoUtils;
import org.ojalgo.concurrent.ProcessingService;
import org.ojalgo.matrix.MatrixR064;
import org.ojalgo.matrix.decomposition.Eigenvalue;
import org.ojalgo.matrix.decomposition.SingularValue;
import org.ojalgo.matrix.store.R064Store;
import org.ojalgo.matrix.store.SparseStore;
import org.ojalgo.optimisation.Expression;
import org.ojalgo.optimisation.ExpressionsBasedModel;
import org.ojalgo.optimisation.Variable;

/** ojAlgo inspects its machine, and uses thread pools, thread-local values and standard output. */
class OjAlgoTest {
  private static final ComponentCode CODE = TestJars.loadCode(SolverType.class);

  /** Outputs the result of the problem that its version names. */
  public static final class SolverType implements ComponentType {
    @Override
    public String getName() {
      return "solver";
    }

    @Override
    public Component create(Setup setup) {
      String problem = setup.getVersion();
      R064Store admittances = createAdmittances(60);
      return step -> TextOutputs.writeText(step, solveProblem(problem, admittances));
    }

    static String solveProblem(String problem, R064Store admittances) {
      MatrixR064 matrix = MatrixR064.FACTORY.copy(admittances);
      double result =
          switch (problem) {
            case "product" -> matrix.multiply(matrix.transpose()).getTrace();
            case "solve" -> matrix.solve(MatrixR064.FACTORY.makeIdentity(60)).norm();
            case "blocks" -> admittances.below(admittances).multiply(admittances).norm();
            case "sparse" -> SparseStore.R064.copy(admittances).multiply(admittances).norm();
            case "singularValues" -> {
              SingularValue<Double> values = SingularValue.R064.make(admittances);
              values.decompose(admittances);
              yield values.getCondition();
            }
            case "eigenvalues" -> {
              Eigenvalue<Double> values = Eigenvalue.R064.make(admittances, true);
              values.decompose(admittances);
              yield values.getD().doubleValue(0, 0);
            }
            case "threads" -> OjAlgoUtils.ENVIRONMENT.threads;
            case "endlessTask" -> runEndlessTask();
            default -> dispatchGenerators(problem);
          };
      return String.format(Locale.ROOT, "%.6f", result);
    }

    static R064Store createAdmittances(int busCount) {
      R064Store admittances = R064Store.FACTORY.make(busCount, busCount);
      for (int bus = 0; bus < busCount; bus++) {
        admittances.set(bus, bus, 3 + bus % 7);
        admittances.set(bus, (bus + 1) % busCount, -1);
        admittances.set((bus + 1) % busCount, bus, -1);
      }
      return admittances;
    }

    private static double dispatchGenerators(String problem) {
      ExpressionsBasedModel model = new ExpressionsBasedModel();
      Expression balance = model.addExpression("balance").level(310);
      Expression losses = model.addExpression("losses").weight(1);
      for (int unit = 0; unit < 6; unit++) {
        Variable power = model.addVariable("power" + unit).lower(0).upper(100).weight(10 + unit);
        balance.set(power, 1);
        if (problem.equals("quadratic")) {
          losses.set(power, power, 0.02);
        } else if (problem.equals("mixedInteger")) {
          Variable isOn = model.addVariable("on" + unit).binary().weight(300 - 40 * unit);
          model.addExpression("limit" + unit).upper(0).set(power, 1).set(isOn, -100);
        }
      }
      return model.minimise().getValue();
    }

    private static double runEndlessTask() {
      long[] count = new long[1];
      try {
        ProcessingService.INSTANCE.process(
            List.of(1),
            _ -> {
              while (count[0] >= 0) {
                count[0]++;
              }
            });
      } catch (RuntimeException _) {
        return -1;
      }
      return 0;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "product",
        "solve",
        "blocks",
        "sparse",
        "singularValues",
        "eigenvalues",
        "linear",
        "quadratic",
        "mixedInteger"
      })
  void computesWhatAPlainJvmDoes(String problem) {
    String expected = SolverType.solveProblem(problem, SolverType.createAdmittances(60));
    Instance instance = loadInstance(problem);

    assertThat(List.of(TestJars.runTextStep(instance, 0), TestJars.runTextStep(instance, 1)))
        .containsOnly(expected);
  }

  @Test
  void seesOneCoreOnEveryMachine() {
    assertThat(TestJars.runTextStep(loadInstance("threads"), 0)).isEqualTo("1.000000");
  }

  @Test
  void taskCannotHideAnExhaustedBudget() {
    assertThat(TestJars.runTextStep(loadInstance("endlessTask"), 0))
        .startsWith("execution budget exhausted");
  }

  private static Instance loadInstance(String problem) {
    return new Instance(
        CODE, TestJars.defineComponent("solver", problem), new Timing(20, 0, 0), ClassScope.LIVE);
  }
}
