package io.bumpless.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.manager.assignment.AssignmentDelta;
import io.bumpless.protocol.AssignmentMessage.Update;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.Transport.TrafficClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The digest of each version is that version. */
class AssignmentSenderTest {
  private static final int LARGE_BYTES = 1 << 20;
  private static final int SMALL_BYTES = 100;

  private record Sent(TrafficClass trafficClass, Update update) {}

  private final List<Sent> sent = new ArrayList<>();
  private long nowNs;

  private final Transport transport =
      new Transport() {
        @Override
        public void send(String peer, TrafficClass trafficClass, Message message) {
          sent.add(new Sent(trafficClass, (Update) message));
        }

        @Override
        public boolean isWritable(String peer, TrafficClass trafficClass) {
          return true;
        }
      };

  private final AssignmentSender sender =
      new AssignmentSender(
          () -> nowNs, transport, "worker", onEncoded -> onEncoded.accept(new byte[LARGE_BYTES]));

  @BeforeEach
  void sendFirstVersion() {
    addDelta(1, true);
  }

  @Test
  void slowTransferNeitherDelaysPollsNorIsRepeated() {
    addDelta(2, true);
    for (int second = 0; second < 60; second++) {
      nowNs += 1_000_000_000;
      reportVersion(0);
    }

    assertThat(sent)
        .hasSizeGreaterThan(10)
        .allMatch(each -> each.trafficClass() == TrafficClass.BULK);
    assertThat(sent).filteredOn(each -> each.update().edits().length > SMALL_BYTES).hasSize(1);
  }

  @Test
  void smallDeltaUsesTheCycleConnectionOnceTheTransferHasEnded() {
    reportVersion(1);

    addDelta(2, true);

    assertThat(sent.getLast().trafficClass()).isEqualTo(TrafficClass.CYCLE);
    assertThat(sent.getLast().update().baseDigest()).isEqualTo(1);
  }

  @Test
  void oneLossCausesOneWholeAssignment() {
    reportVersion(1);
    addDelta(2, true);
    addDelta(3, true);
    addDelta(4, true);
    List<Sent> refused = List.copyOf(sent.subList(2, 4));
    sent.clear();

    refused.forEach(each -> sender.handleMissingBase(each.update().attempt()));

    assertThat(sent)
        .singleElement()
        .matches(each -> each.update().isComplete() && each.update().version() == 4);
  }

  @Test
  void nodeStaysCurrentWhileOnlyACutIsOnItsWay() {
    reportVersion(1);

    addDelta(2, false);
    assertThat(sender.isAcknowledged()).isTrue();

    addDelta(3, true);
    assertThat(sender.isAcknowledged()).isFalse();
  }

  private void addDelta(long version, boolean changesPlans) {
    sender.addDelta(
        version,
        new AssignmentDelta(version - 1, version, new byte[SMALL_BYTES], changesPlans),
        true);
  }

  private void reportVersion(long version) {
    sender.setReportedVersion(version);
    sender.sendIfDue();
  }
}
