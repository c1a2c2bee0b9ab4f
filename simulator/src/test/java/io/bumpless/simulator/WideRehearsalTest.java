package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.WorkerPeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One edited component has many consumers on other workers, as in a connected grid. */
class WideRehearsalTest {
  private static final int CONSUMER_COUNT = 60;

  private final FaultFixture fixture = new FaultFixture(1, 9);
  private final List<WorkerPeerMessage.RehearsalReply> replies = new ArrayList<>();

  @BeforeEach
  void applyFirstVersion() {
    fixture.applyNetwork(createNetwork(1));
    fixture.runSeconds(2);
  }

  @Test
  void exchangesOutputsInBatchesAndComputesNoControl() {
    recordReplies(0);

    fixture.applyNetwork(createNetwork(2));

    // Each of three consumers of a stream gets it from each of its three hosts.
    assertThat(replies.stream().mapToInt(reply -> reply.outputs().size()).sum())
        .isEqualTo(9 * (1 + CONSUMER_COUNT));
    assertThat(replies)
        .hasSizeLessThan(9 * CONSUMER_COUNT / 5)
        .allMatch(reply -> reply.pass() == WorkerPeerMessage.RehearsalPass.SCREENING);
    checkCycles();
  }

  @Test
  void asksAgainForLostOutputs() {
    recordReplies(20);

    fixture.applyNetwork(createNetwork(2));

    assertThat(replies).hasSizeGreaterThan(20);
    checkCycles();
  }

  private void recordReplies(int lostCount) {
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof WorkerPeerMessage.RehearsalReply reply)
                    || (replies.add(reply) && replies.size() > lostCount));
  }

  private void checkCycles() {
    fixture.runSeconds(1);
    new HistoryChecker(fixture.testbed.feed).checkHistory(fixture.activations);
    fixture.testbed.checkDeadlines(_ -> true);
  }

  private static Network createNetwork(int sourceVersion) {
    List<ComponentSpec> components = new ArrayList<>();
    components.add(Probes.createProbe("source", sourceVersion, "a", 0, 1, 2));
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      components.add(Probes.createProbe("filter-" + index, 1, "source", 3, 4, 5));
      String name = index == 0 ? "a-relay" : "monitor-" + index;
      components.add(Probes.createProbe(name, 1, "filter-" + index, 6, 7, 8));
    }
    return Probes.createNetwork(components.toArray(ComponentSpec[]::new));
  }
}
