package io.bumpless.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.Payloads;
import io.bumpless.testkit.TestDefinition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatpowerCaseTest {
  /** The base impedance is (20 kV)^2 / 10 MVA = 40 ohms. Appended statements start at line 10. */
  private static final String FEEDER =
      """
      function mpc = feeder
      mpc.version = '2'; mpc.baseMVA = 10;
      mpc.bus = [ % the operator's [buses
        1 3 0 0 0 0 1 1 0 20 1 1.1 0.9
        2 1 2 0 0 0 1 1 0 20 1 1.1 0.9
      ];
      mpc.branch = [1, 2, 0.4, 0, 0, Inf, 0, ... ratings ]
        0, 0, 0, 1, -360, 360];
      mpc.bus_name = {'100% ['; 'it''s; mpc.branch = ['};
      """;

  /** A current of 1 pu flows from bus 1 at 1 pu, so bus 2 is at 1 pu minus the resistance. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      value = {
        "end => 0.6",
        "mpc.note = {'it''s for eval (2019)' \"Grand-eval (HV)\"}; => 0.6",
        "retrieval(1) = 2; % eval(command) => 0.6",
        "mpc.branch(:, 3:4) = mpc.branch(:, 3:4) / 40; => 0.99",
        "[F_BUS, T_BUS, ...~ BR_R, BR_X] = idx_brch;~Vbase = mpc.bus(1, BASE_KV) * 1e3;~"
            + "Sbase = mpc.baseMVA * 1e6;~"
            + "mpc.branch(:, [BR_R BR_X]) = mpc.branch(:, [BR_R BR_X]) / (Vbase^2 / Sbase); => 0.99",
        "mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD, QD]) / 1e3; => 0.6",
        "%{~mpc.branch = [1 2 0.1 0 0 0 0 0 0 0 1];~%} => 0.6",
        "mpc.branch = [1 2 0.1 0 0 0 0 0 0 0 1]; => 0.9",
        "return~mpc.branch = [1 2 0.1 0 0 0 0 0 0 0 1]; => 0.6",
        "if fixed == 1~mpc.gen(k, 2) = 0;~end => 0.6",
        "mpc.bus = [1 3; 2 4]; => 0"
      })
  void readsTheGridThatMatpowerReads(String statements, double expectedVoltagePu) {
    try (ComponentHarness harness = createHarness(statements)) {
      double[] estimate =
          Payloads.decodeDoubles(harness.step(Payloads.encodeDoubles(50, 0, 1, 0, 0, 1, 0, 0)));

      assertThat(estimate[5]).isCloseTo(expectedVoltagePu, within(1e-9));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      value = {
        "mpc.branch(1, 11) = 0; => 10 => cannot be evaluated",
        "mpc.bus(2, :) = []; => 10 => cannot be evaluated",
        "mpc.bus(:, 2) = 4; => 10 => cannot be evaluated",
        "mpc.bus(:, [2, 3]) = 4; => 10 => cannot be evaluated",
        "~mpc = ext2int(mpc); => 11 => cannot be evaluated",
        "eval('mpc.branch(1, 11) = 0'); => 10 => cannot be evaluated",
        "text = evalc (['mpc.branch(1, 11)' '= 0']); => 10 => cannot be evaluated",
        "feval('eval', 'mpc.branch(1, 11) = 0'); => 10 => cannot be evaluated",
        "if isempty(evalc(command))~end => 10 => cannot be evaluated",
        "evalin('caller', 'mpc.branch(1, 11) = 0'); => 10 => cannot be evaluated",
        "builtin('eval', 'mpc.branch(1, 11) = 0'); => 10 => cannot be evaluated",
        "total = row' * eval('mpc.branch(1, 11) = 0'); => 10 => cannot be evaluated",
        "convert_units => 10 => cannot be evaluated",
        "mpc.branch = [1 2 4 0 0 0 0 0 0 0 1] / 2; => 10 => cannot be evaluated",
        "mpc.bus = [1 2]'; => 10 => cannot be evaluated",
        "if ohms~mpc.branch(:, 3:4) = mpc.branch(:, 3:4) / 40;~end => 11 => cannot be evaluated",
        "if (ohms) mpc.branch(1, 3) = 2; end => 10 => cannot be evaluated",
        "Vbase = f(1); Sbase = 1;~mpc.branch(:, 3:4) = mpc.branch(:, 3:4) / (Vbase^2 / Sbase) => 11 => cannot be evaluated",
        "mpc.branch = [~1 2 0.5 - 0.1 0 0 0 0 0 0 1]; => 11 => has an expression",
        "mpc.branch = [~1 2 1/4 0 0 0 0 0 0 0 1]; => 11 => no number in column 3",
        "mpc.bus = [1 3~2]; => 11 => has 1 columns",
        "mpc.bus = [1~2.5]; => 11 => no integer in column 1",
        "mpc.bus = [1~3]; => 7 => two different buses",
        "mpc.gen = [1 => 10 => unbalanced brackets"
      })
  void refusesWithTheLine(String statements, int expectedLine, String expectedCause) {
    assertThatThrownBy(() -> createHarness(statements))
        .hasMessageContainingAll("line " + expectedLine + " of parameter case", expectedCause);
  }

  private static ComponentHarness createHarness(String statements) {
    return new ComponentHarness(
        TestDefinition.ofBuiltIn("state-estimator")
            .setWcetUs(5000)
            .setParameter("case", FEEDER + statements.replace("~", "\r\n"))
            .setParameter("measurements", "V1 F1"));
  }
}
