package io.bumpless.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ProvenanceTest {
  @Test
  void distinguishesVersionsWithEqualHashCodesAndParameters() {
    assertThat(
            List.of(
                computeIdentity("Aa", Map.of()),
                computeIdentity("BB", Map.of()),
                computeIdentity("Aa", Map.of("gain", "12")),
                computeIdentity("Aa", Map.of("gain", "13")),
                computeIdentity("Aa", Map.of("gain1", "2"))))
        .doesNotHaveDuplicates();
  }

  /** Stored results hold identities, so the function is a format. */
  @Test
  void matchesIndependentlyComputedValue() {
    assertThat(computeIdentity("1", Map.of("gain", "2"))).isEqualTo(0xbd6d367cb878402fL);
  }

  private static long computeIdentity(String version, Map<String, String> params) {
    return Provenance.computeIdentity(
        new ComponentDefinition(
            "relay",
            "probe",
            null,
            version,
            List.of("sub"),
            List.of(),
            5,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false,
            SemanticsVersion.INITIAL,
            StepRate.EVERY_TICK));
  }
}
