package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.worker.replica.RecoveryPath;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * A replica copies its state while it receives 20 MiB of inputs a second, and can buffer 32 MiB.
 */
@Tag("slow")
class LongCopyTest {
  private static final int STATE_BYTES = 16 << 20;
  private static final int INPUT_BYTES = 1 << 20;
  private static final List<String> SOURCE_HOSTS = List.of("worker-0", "worker-1", "worker-2");
  private static final List<String> RELAY_HOSTS = List.of("worker-3", "worker-4", "worker-5");

  private final FaultFixture fixture = new FaultFixture(1, 6);

  @Test
  void copiesOnceIfTheInputsFitTheBuffer() {
    assertThat(countCopies(1)).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 642: the replica asks for no replay of the inputs that its producer has dropped",
      withExceptions = AssertionFailedError.class)
  void copiesOnceIfTheProducerHasDroppedTheLaterInputs() {
    assertThat(countCopies(10)).isEqualTo(1);
  }

  private long countCopies(int copySeconds) {
    fixture.applyNetwork(createNetwork());
    fixture.waitForCutAfter(0);
    long initialCount = fixture.simulation.getPathCount(RecoveryPath.COPIED_FROM_PEERS);
    for (String peer : RELAY_HOSTS.subList(0, 2)) {
      fixture.simulation.getNetwork().setSendRate(peer, STATE_BYTES / copySeconds);
    }

    fixture.replaceDisk(RELAY_HOSTS.getLast());
    fixture.runSeconds(2 * copySeconds + 10);

    return fixture.simulation.getPathCount(RecoveryPath.COPIED_FROM_PEERS) - initialCount;
  }

  private static Network createNetwork() {
    return Probes.createNetwork(
        createProbe(
            "source", "a", Map.of("output_bytes", Integer.toString(INPUT_BYTES)), SOURCE_HOSTS),
        createProbe(
            "a-relay",
            "source",
            Map.of("state_bytes", Integer.toString(STATE_BYTES)),
            RELAY_HOSTS));
  }

  private static ComponentSpec createProbe(
      String name, String input, Map<String, String> params, List<String> hosts) {
    return new ComponentSpec(Probes.createDefinition(name, "1", input, 200, params), 3, hosts);
  }
}
