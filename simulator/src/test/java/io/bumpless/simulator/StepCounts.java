package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.InputAnswer;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Networks whose only component commands substation {@code a} with its step count. */
final class StepCounts {
  private StepCounts() {}

  static Network createNetwork(
      byte[] jar, String type, int version, int replicaCount, Map<String, String> params) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "a-relay",
            type,
            Sha256.computeHex(jar),
            Integer.toString(version),
            List.of("a"),
            List.of(),
            200,
            new TreeMap<>(params),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return Probes.createNetwork(new ComponentSpec(definition, replicaCount, List.of()));
  }

  /** Checks that the last command is after {@code minTick}, and counts every accepted input. */
  static void checkLastCommand(SubstationFeed feed, long minTick) {
    Collection<CycleResult> results = feed.getResults().values();
    CycleResult last =
        results.stream()
            .filter(result -> result.command() != null)
            .max(Comparator.comparingLong(CycleResult::tick))
            .orElseThrow();
    assertThat(last.tick()).isGreaterThan(minTick);
    assertThat(results.stream().filter(CycleResult::hasFailed).count())
        .as("failed cycles")
        .isZero();
    long acceptedCount =
        results.stream()
            .filter(result -> result.tick() <= last.tick())
            .filter(result -> result.input() == InputAnswer.ACCEPTED)
            .count();
    ByteBuffer payload = ByteBuffer.wrap(requireNonNull(last.command()).payload());
    assertThat(payload.order(ByteOrder.LITTLE_ENDIAN).getLong()).isEqualTo(acceptedCount);
  }
}
