package io.bumpless.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.SubstationReply;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordedTickTest {
  @Test
  void keepsOnlyTheAbsenceOfALateLinkForACandidate() {
    RecordedTick recorded = new RecordedTick(7);
    recorded.absentLinks().add(new SubstationReply.AbsentLink(7, "failed", "relay"));
    recorded.absentLinks().add(new SubstationReply.AbsentLink(7, "late", "relay"));

    RecordedTick candidateTick = recorded.withoutAbsencesOf(Set.of("failed"));

    assertThat(candidateTick.isLinkAbsent("failed", "relay")).isFalse();
    assertThat(candidateTick.isLinkAbsent("late", "relay")).isTrue();
    assertThat(recorded.isLinkAbsent("failed", "relay")).isTrue();
  }
}
