package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameVoterTest implements CopyComparator.Listener {
  private static final long TICK = 100;

  /** The last two share a replica index, as during a move. */
  private final StreamRoute route =
      new StreamRoute(List.of("a", "b", "c", "d"), List.of(0, 1, 2, 2), 2, false, 0, List.of());

  private final List<Publisher> publishers = new ArrayList<>();
  private final List<Integer> outvotedIndexes = new ArrayList<>();
  private final FrameVoter voter = new FrameVoter(route, false, new FrameViews(), this);

  @BeforeEach
  void addPublishers() {
    for (String name : route.publishers()) {
      publishers.add(new Publisher(null));
      publishers.getLast().voteMask = route.getVoteMask(name);
    }
    voter.setPublishers(route, publishers.toArray(Publisher[]::new));
    voter.restartAt(TICK);
  }

  @Test
  void twoHostsOfOneReplicaIndexAreNoQuorum() {
    addCopy(2, 1, 1, 7);
    addCopy(3, 1, 1, 7);
    assertThat(voter.accepted.getEndTick()).isEqualTo(TICK);
    assertThat(voter.findDisputedTick()).isEqualTo(Long.MAX_VALUE);

    addCopy(0, 1, 1, 7);
    assertThat(voter.accepted.getEndTick()).isEqualTo(TICK + 1);
  }

  @Test
  void equalValuesWithDifferentEpochsAreDisputedUntilAThirdCopyDecides() {
    addCopy(0, 1, 1, 7);
    addCopy(1, 1, 2, 7);
    assertThat(voter.findDisputedTick()).isNotEqualTo(Long.MAX_VALUE);

    addCopy(2, 1, 2, 7);
    Frame accepted = new Frame();
    assertThat(voter.accepted.readFrame(TICK, accepted)).isTrue();
    assertThat(accepted.getEpoch()).isEqualTo(2);
    assertThat(outvotedIndexes).containsExactly(0);
  }

  @Test
  void acceptsOnlyThePartOfARangeThatAQuorumCovers() {
    addCopy(0, 1_000, 1, 7);
    addCopy(1, 10, 1, 7);
    assertThat(voter.accepted.getEndTick()).isEqualTo(TICK + 10);

    addCopy(2, 500, 1, 7);
    assertThat(voter.accepted.getEndTick()).isEqualTo(TICK + 500);
  }

  @Test
  void outvotesTheOwnPipelineOnlyWithAQuorumOfOthers() {
    voter.addCopy(publishers.getFirst(), createFrame(1, 1, 6), true);
    assertThat(voter.accepted.getEndTick()).isEqualTo(TICK + 1);

    addCopy(1, 1, 1, 7);
    assertThat(outvotedIndexes).isEmpty();
    addCopy(2, 1, 1, 7);
    assertThat(outvotedIndexes).containsExactly(0);
  }

  @Test
  void voterThatSkipsGapsNeverSkipsADisputedTick() {
    FrameVoter skipping = new FrameVoter(route, true, new FrameViews(), this);
    skipping.setPublishers(route, publishers.toArray(Publisher[]::new));
    skipping.restartAt(TICK);
    for (int index = 0; index < 2; index++) {
      skipping.addCopy(publishers.get(index), createFrame(1, 1, index), false);
      Frame agreed = createFrame(1, 1, 7);
      agreed.setHeader(TICK + 1, TICK + 2, 1);
      skipping.addCopy(publishers.get(index), agreed, false);
    }
    assertThat(skipping.accepted.getEndTick()).isEqualTo(TICK);
    assertThat(skipping.findDisputedTick()).isEqualTo(TICK);

    skipping.addCopy(publishers.get(2), createFrame(1, 1, 0), false);

    assertThat(skipping.accepted.getFirstTick()).isEqualTo(TICK);
    assertThat(skipping.findDisputedTick()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void equalTicksWithoutInputsBecomeOneRange() {
    voter.setPublishers(route, publishers.toArray(Publisher[]::new));
    voter.restartAt(TICK);
    for (int index = 0; index < 100; index++) {
      Frame frame = createFrame(1, 1, 0);
      frame.setHeader(TICK + index, TICK + index + 1, index < 60 ? 1 : 2);
      voter.addCopy(publishers.getFirst(), frame, true);
    }

    Frame range = new Frame();
    voter.accepted.readFrame(TICK, range);
    assertThat(range.getEndTick()).isEqualTo(TICK + 60);
    assertThat(voter.accepted.getFrameCount()).isEqualTo(2);
  }

  @Override
  public void handleOutvoted(Publisher publisher, Frame wrong, Frame right) {
    outvotedIndexes.add(publishers.indexOf(publisher));
  }

  private void addCopy(int publisherIndex, int tickCount, long epoch, int checksum) {
    voter.addCopy(publishers.get(publisherIndex), createFrame(tickCount, epoch, checksum), false);
  }

  private static Frame createFrame(int tickCount, long epoch, int checksum) {
    FrameBuilder builder = new FrameBuilder();
    builder.startFrame(TICK, TICK + tickCount, epoch, 1);
    builder.addValue(new Value(), checksum, 0);
    return builder.getFrame();
  }
}
