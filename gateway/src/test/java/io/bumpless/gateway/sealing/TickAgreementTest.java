package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Takes random steps of the Spin models with the real {@link TickInstance}, so that the code cannot
 * depart from them unnoticed. A member keeps answering with its estimate after it has decided, as
 * it does while the tick's other part is open.
 */
class TickAgreementTest {
  private static final Membership MEMBERS = new Membership(0, List.of("a", "b", "c"));
  private static final int SEED_COUNT = 50_000;
  private static final int STEP_COUNT = 60;

  @Test
  void membersAgreeWhateverInputsTheyHaveAndWhicheverDiskOneRestartsOn() {
    int decidedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Run run = new Run(seed);
      for (int step = 0; step < STEP_COUNT; step++) {
        run.takeStep();
      }
      decidedCount += run.decision == null ? 0 : 1;
    }
    assertThat(decidedCount).isGreaterThan(SEED_COUNT / 4);
  }

  private static final class Member {
    final String name;

    /** Those of the running process. Each can arrive at any time, and more than once. */
    final List<Estimate> sent = new ArrayList<>();

    TickInstance instance;
    @Nullable Estimate oldDisk;
    boolean mayVoteFirst;

    Member(String name) {
      this.name = name;
      instance = new TickInstance(name);
      mayVoteFirst = !name.equals("c");
    }

    void sendEstimate(@Nullable Estimate estimate) {
      if (estimate != null) {
        sent.add(instance.setOwnEstimate(estimate, 0));
      }
    }
  }

  private static final class Run {
    final int seed;
    final SplittableRandom random;
    final List<Member> members = MEMBERS.gateways().stream().map(Member::new).toList();
    @Nullable SealRecord decision;

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    void takeStep() {
      Member member = members.get(random.nextInt(3));
      Member peer = members.get(random.nextInt(3));
      int choice = random.nextInt(40);
      if (choice == 0) {
        restartMember(member);
      } else if (choice == 1) {
        member.oldDisk = member.instance.getOwnEstimate();
      } else if (choice < 12 && member.instance.getOwnEstimate() == null) {
        boolean isVote = member.mayVoteFirst && random.nextInt(4) > 0;
        member.sendEstimate(new Estimate(Estimate.FIRST_ROUND, isVote, createRecord()));
      } else if (choice < 28 && !peer.equals(member) && !peer.sent.isEmpty()) {
        member.instance.addEstimate(peer.name, peer.sent.get(random.nextInt(peer.sent.size())), 0);
      } else {
        member.sendEstimate(member.instance.deriveEstimate(MEMBERS, random.nextBoolean()));
      }
      checkDecision(member);
    }

    private void checkDecision(Member member) {
      Estimate own = member.instance.getOwnEstimate();
      if (own != null && member.instance.isDecided(own, MEMBERS)) {
        decision = Objects.requireNonNullElse(decision, own.sealRecord());
        if (!SealRecords.areEqual(decision, own.sealRecord())) {
          throw new AssertionError("seed " + seed + ": two records are decided");
        }
      }
    }

    private void restartMember(Member member) {
      Estimate[] disks = {member.instance.getOwnEstimate(), member.oldDisk, null};
      Estimate disk = disks[random.nextInt(disks.length)];
      member.instance = new TickInstance(member.name);
      member.sent.clear();
      member.mayVoteFirst = false;
      if (disk != null) {
        member.instance.restoreOwnEstimate(disk, 0);
      }
      List<Estimate> answers = new ArrayList<>();
      for (Member peer : members) {
        if (!peer.equals(member)) {
          peer.instance.discardEstimate(member.name);
          Estimate answer = peer.instance.getOwnEstimate();
          answers.addAll(answer == null ? List.of() : List.of(answer));
        }
      }
      member.sendEstimate(member.instance.deriveRecoveredEstimate(answers));
    }

    /** Returns one of two payloads for one of two streams. */
    private SealRecord createRecord() {
      return new SealRecord(
          100,
          new int[] {random.nextInt(2)},
          new int[] {1},
          new byte[] {(byte) random.nextInt(2)},
          null,
          null,
          0,
          null,
          SealRecord.Part.WHOLE);
    }
  }
}
