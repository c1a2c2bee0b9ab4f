package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.client.substation.CycleResult;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentDefinition.FailedInputPolicy;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What substations see of a bad version, with every production role. */
class BadChangeTest {
  private static final List<String> SUBSTATIONS = List.of("strict", "tolerant", "unrelated");

  /** Passes its rehearsal, and hangs inside one JDK call from a given tick on. */
  public static final class LateHangType implements ComponentType {
    @Override
    public String getName() {
      return "late-hang";
    }

    @Override
    public Component create(Setup setup) {
      long hangTick = setup.getParameters().getLong("hang_tick", 0, Long.MAX_VALUE);
      return step -> {
        String text = "a".repeat(step.getTick() < hangTick ? 1 : 100);
        step.getOutput().allocate(Long.BYTES).setLong(0, text.matches("(.*a){20}b") ? 1 : 0);
      };
    }
  }

  private final SavedStateFixture fixture = new SavedStateFixture(1);

  @ParameterizedTest
  @CsvSource({"throw, Probe.injectFault", "hang, budget exhausted", "nondeterministic, diverge"})
  void rollsBackEveryEditWithoutAMissedCycle(String fault, String expectedReason) {
    ChangeStatus initial = applyProbe(Map.of());
    long firstTick = getCurrentTick();

    ChangeStatus change = applyProbe(Map.of("fault", fault));

    assertThat(change.state()).isEqualTo(ChangeState.ROLLED_BACK);
    assertThat(change.reason()).contains("aggregator", expectedReason);
    fixture.feed.drainCycles();
    for (String substation : SUBSTATIONS) {
      assertThat(getCycles(substation, firstTick, Long.MAX_VALUE))
          .allMatch(cycle -> cycle.status() == CycleStatus.ON_TIME)
          .allMatch(cycle -> requireNonNull(cycle.command()).epoch() == initial.epoch());
    }
  }

  @Test
  void containsAndReplacesAVersionThatHangsAfterActivation() throws Exception {
    applyProbe(Map.of());
    byte[] jar = createJar();
    String sha256 = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
    fixture.callLeader(service -> service.storeArtifact(sha256, jar));
    long hangTick = getCurrentTick() + 60;

    ChangeStatus upgrade = applyAggregator("late-hang", sha256, Map.of("hang_tick", "" + hangTick));
    fixture.simulation.runFor(Duration.ofSeconds(5));
    ChangeStatus replacement = applyProbe(Map.of());

    assertThat(List.of(upgrade, replacement))
        .map(ChangeStatus::state)
        .containsOnly(ChangeState.APPLIED);
    fixture.feed.drainCycles();
    assertStatus("strict", upgrade.activationTick(), hangTick, CycleStatus.ON_TIME);
    assertStatus("strict", hangTick, replacement.activationTick(), CycleStatus.FAILED);
    assertStatus("strict", replacement.activationTick(), Long.MAX_VALUE, CycleStatus.ON_TIME);
    assertStatus("tolerant", upgrade.activationTick(), Long.MAX_VALUE, CycleStatus.ON_TIME);
    assertStatus("unrelated", upgrade.activationTick(), Long.MAX_VALUE, CycleStatus.ON_TIME);
  }

  private ChangeStatus applyProbe(Map<String, String> parameters) {
    Map<String, String> stateless = new TreeMap<>(parameters);
    stateless.put("state_bytes", "0");
    return applyAggregator("probe", null, stateless);
  }

  /** Every component is on every worker, and every one gets a new version. */
  private ChangeStatus applyAggregator(
      String type, @Nullable String sha256, Map<String, String> parameters) {
    List<ComponentDefinition> definitions =
        List.of(
            new ComponentDefinition(
                "aggregator",
                type,
                sha256,
                "" + getCurrentTick(),
                List.of("strict"),
                List.of(),
                200,
                new TreeMap<>(parameters),
                FailedInputPolicy.FAIL,
                false),
            createRelay("strict", FailedInputPolicy.FAIL, "aggregator"),
            createRelay("tolerant", FailedInputPolicy.ABSENT, "aggregator", "tolerant"),
            createRelay("unrelated", FailedInputPolicy.FAIL, "unrelated"));
    ChangeStatus status =
        fixture.applyNetwork(
            new Network(
                NetworkGenerator.TIMING,
                SUBSTATIONS.stream()
                    .map(name -> new SubstationSpec(name, name + "-relay", null))
                    .toList(),
                definitions.stream()
                    .map(definition -> new ComponentSpec(definition, 3, List.of()))
                    .toList()));
    fixture.feed.setSubstations(SUBSTATIONS);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    return status;
  }

  private ComponentDefinition createRelay(
      String substation, FailedInputPolicy policy, String... inputs) {
    return new ComponentDefinition(
        substation + "-relay",
        "probe",
        null,
        "" + getCurrentTick(),
        List.of(inputs),
        List.of(),
        200,
        new TreeMap<>(),
        policy,
        false);
  }

  private void assertStatus(String substation, long firstTick, long endTick, CycleStatus expected) {
    assertThat(getCycles(substation, firstTick, endTick))
        .map(CycleResult::status)
        .containsOnly(expected);
  }

  private List<CycleResult> getCycles(String substation, long firstTick, long endTick) {
    List<CycleResult> cycles =
        fixture.feed.getSentPayloads().keySet().stream()
            .filter(
                id ->
                    id.substation().equals(substation)
                        && id.tick() >= firstTick
                        && id.tick() < endTick)
            .map(fixture.feed.getResults()::get)
            .toList();
    assertThat(cycles).hasSizeGreaterThan(20);
    return cycles;
  }

  private long getCurrentTick() {
    return NetworkGenerator.TIMING.getTickAt(fixture.simulation.getUnixUs());
  }

  private static byte[] createJar() throws IOException {
    String classFile = LateHangType.class.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes);
        InputStream classBytes =
            requireNonNull(LateHangType.class.getResourceAsStream("/" + classFile))) {
      jar.putNextEntry(new ZipEntry("META-INF/services/" + ComponentType.class.getName()));
      jar.write(LateHangType.class.getName().getBytes(StandardCharsets.UTF_8));
      jar.putNextEntry(new ZipEntry(classFile));
      classBytes.transferTo(jar);
    }
    return bytes.toByteArray();
  }
}
