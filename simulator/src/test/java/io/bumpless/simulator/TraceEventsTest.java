package io.bumpless.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The events from which a critical path is rebuilt, in one tick without faults. */
class TraceEventsTest {
  private record Event(String node, EventKind kind, int id, String peer) {}

  private final FaultFixture fixture = new FaultFixture(1, 6);
  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void traceOneTick() {
    fixture.applyNetwork(
        new RegionalNetwork(2, 2, 0)
            .createNetwork(definition -> new ComponentSpec(definition, 3, List.of())));
    fixture.runSeconds(3);
    long tracedTick = fixture.testbed.getCurrentTick() - 4;
    for (var node : fixture.testbed.cluster.getTopology().nodes()) {
      Tracer tracer = fixture.simulation.getNode(node.name()).getTracer();
      tracer.readEvents(
          tracer.getFirstIndex(),
          tracer.publishEvents(),
          (kind, id, tick, peer, _) -> {
            if (tick == tracedTick) {
              events.add(new Event(node.name(), kind, id, peer));
            }
          });
    }
  }

  @Test
  void eachGatewayRecordsThePhasesOfItsGroupsInOrder() {
    for (String gateway : fixture.testbed.getNames(NodeRole.GATEWAY)) {
      List<Event> seals =
          listEvents(gateway, EventKind.SEALED).stream().filter(seal -> seal.id() >= 0).toList();
      assertThat(seals).hasSize(2);
      for (Event seal : seals) {
        assertThat(listKinds(gateway, ~seal.id()))
            .contains(EventKind.DELAYED_INPUT_RECEIVED)
            .containsSubsequence(
                EventKind.PROPOSED, EventKind.VOTE_COUNTED, EventKind.VOTE_COUNTED);
        assertThat(listKinds(gateway, seal.id()))
            .contains(EventKind.INPUT_RECEIVED)
            .containsSubsequence(
                EventKind.VOTE_COUNTED,
                EventKind.VOTE_COUNTED,
                EventKind.SEALED,
                EventKind.COMMAND_SENT,
                EventKind.COMMAND_SENT);
      }
    }
  }

  @Test
  void eachVoteFollowsTheProposalThatItNames() {
    assertThat(listEvents("", EventKind.VOTE_STARTED))
        .isNotEmpty()
        .allSatisfy(
            vote -> assertThat(listKinds(vote.peer(), vote.id())).contains(EventKind.PROPOSED));
    assertThat(listEvents("", EventKind.VOTE_COUNTED))
        .allSatisfy(
            vote ->
                assertThat(listKinds(vote.peer(), vote.id()))
                    .containsSubsequence(EventKind.VOTE_STARTED, EventKind.VOTE_COUNTED));
  }

  @Test
  void eachAcceptedFrameNamesThePublisherThatSentIt() {
    assertThat(listEvents("", EventKind.FRAME_ACCEPTED))
        .isNotEmpty()
        .allSatisfy(
            frame ->
                assertThat(events)
                    .contains(
                        new Event(
                            /* node= */ frame.peer(),
                            EventKind.FRAME_SENT,
                            frame.id(),
                            /* peer= */ frame.node())));
  }

  @Test
  void eachFragmentBecomesReadyRightAfterItsLastFrame() {
    assertThat(listEvents("", EventKind.FRAGMENT_READY))
        .isNotEmpty()
        .allSatisfy(
            ready -> {
              assertThat(events.get(events.indexOf(ready) - 1).kind())
                  .isEqualTo(EventKind.FRAME_ACCEPTED);
              assertThat(listKinds(ready.node(), ready.id()))
                  .containsExactly(
                      EventKind.FRAGMENT_READY,
                      EventKind.FRAGMENT_STARTED,
                      EventKind.FRAGMENT_FINISHED);
            });
  }

  private List<Event> listEvents(String nodePrefix, EventKind kind) {
    return events.stream()
        .filter(event -> event.node().startsWith(nodePrefix) && event.kind() == kind)
        .toList();
  }

  private List<EventKind> listKinds(String node, int id) {
    return events.stream()
        .filter(event -> event.node().equals(node) && event.id() == id)
        .map(Event::kind)
        .toList();
  }
}
