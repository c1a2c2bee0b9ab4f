package io.bumpless.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParametersTest {
  private enum Mode {
    FAST,
    EXACT
  }

  private enum Unit {
    KILO_VOLT,
    MILLI_WATT,
    mW,
    MW;

    @Override
    public String toString() {
      return this == KILO_VOLT ? "kV" : name();
    }
  }

  @Test
  void matchesTheNameOfAConstantBeforeItsText() {
    assertThat(parseUnit("kilo_volt")).isEqualTo(Unit.KILO_VOLT);
    assertThat(parseUnit("kv")).isEqualTo(Unit.KILO_VOLT);
    assertThat(parseUnit("mW")).isEqualTo(Unit.mW);
    assertThat(parseUnit(" MW")).isEqualTo(Unit.MW);
  }

  private static Unit parseUnit(String text) {
    return new Parameters(Map.of("unit", text)).getEnum("unit", Unit.MILLI_WATT);
  }

  @Test
  void parsesEachType() {
    Parameters parameters =
        new Parameters(
            Map.of(
                "count",
                "1e3",
                "limit",
                " 0.9",
                "armed",
                "TRUE",
                "mode",
                "Exact",
                "gains",
                "[1, -2.5]"));

    assertThat(parameters.getInt("count", 0, 1000)).isEqualTo(1000);
    assertThat(parameters.getDouble("limit", 0, 1)).isEqualTo(0.9);
    assertThat(parameters.getBoolean("armed", false)).isTrue();
    assertThat(parameters.getEnum("mode", Mode.FAST)).isEqualTo(Mode.EXACT);
    assertThat(parameters.getDoubles("gains")).containsExactly(1, -2.5);
    assertThat(parameters.getLong("missing", 0, 9, 7)).isEqualTo(7);
    parameters.checkAllKnown();
  }

  @Test
  void namesParameterValueAndRangeInErrors() {
    for (String text : List.of("1.5", "ten", "11", "", "1e999999999")) {
      assertThatThrownBy(() -> new Parameters(Map.of("count", text)).getInt("count", 0, 10))
          .hasMessage("parameter count is \"" + text + "\"; expected an integer from 0 to 10");
    }
    assertThatThrownBy(() -> new Parameters(Map.of("mode", "x")).getEnum("mode", Mode.FAST))
        .hasMessageEndingWith("expected one of fast, exact");
    assertThatThrownBy(() -> new Parameters(Map.of("limit", "NaN")).getDouble("limit", 0, 1))
        .hasMessageContaining("expected a number");
    assertThatThrownBy(() -> new Parameters(Map.of("gains", "[1,]")).getDoubles("gains"))
        .hasMessageContaining("expected a list of numbers");
    assertThatThrownBy(() -> new Parameters(Map.of()).getDouble("limit", 0, 1))
        .hasMessage("parameter limit is required");
  }

  @Test
  void refusesUnknownParameter() {
    Parameters parameters = new Parameters(Map.of("limt", "1"));

    assertThat(parameters.getInt("limit", 0, 9, 2)).isEqualTo(2);
    assertThatThrownBy(parameters::checkAllKnown)
        .hasMessage("unknown parameter limt; known parameters: limit");
  }
}
