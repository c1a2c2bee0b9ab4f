package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One gateway's part of the cluster's desired state.
 *
 * @param latestEpoch the assignment describes every epoch up to this one that can still activate
 * @param groups the input groups that this gateway hosts
 * @param endedGroups the latest groups that this gateway hosted until their retirement or rollback
 * @param directory every input group of the cluster
 * @param routes the publishers of every command and delayed input of the hosted groups
 * @param gaps those of the hosted groups
 * @param stoppedStreamIds those that a dispute has stopped, whose deliveries the gateway reports
 */
public record GatewayAssignment(
    long latestEpoch,
    List<GroupPlan> groups,
    List<EndedGroup> endedGroups,
    List<GroupLocation> directory,
    List<StreamRoute> routes,
    List<CommandGap> gaps,
    List<Integer> stoppedStreamIds) {

  /**
   * A resolution has selected a state after {@code lastTick}, so no worker computes the stream up
   * to that tick again. The group's commands from {@code firstTick} on had no quorum, and are
   * absent.
   */
  public record CommandGap(int groupId, int streamId, long firstTick, long lastTick) {}

  /**
   * A group that seals no more, but whose results clients may still read.
   *
   * @param endTick the activation tick of its removal, or 0 if it was rolled back
   */
  public record EndedGroup(int groupId, List<String> gateways, long endTick) {
    public boolean hasHistory() {
      return endTick > 0;
    }
  }

  /** Where clients and other groups find a group. It lists prepared substations too. */
  public record GroupLocation(int groupId, List<String> gateways, List<String> substations) {}

  /**
   * One lifetime of an input group.
   *
   * @param gateways those that host the group: its members, and during a change of them also the
   *     previous and the next ones
   * @param firstTick the first tick that the group seals, before its first revision activates
   * @param cutTick the last complete cut, or 0; no worker needs this tick or an earlier one again
   * @param revisions ascending, from the one in force at the cut; one per epoch whose scope has the
   *     group
   * @param initialMemberIncarnations those of the members' processes that ran before the group was
   *     planned, and so cannot have lost a vote in it
   * @param initialGateways the members at {@code firstTick}
   * @param targetMembership the members that the group has, or is to change to
   */
  public record GroupPlan(
      int groupId,
      String name,
      List<String> gateways,
      long firstTick,
      long cutTick,
      List<GroupRevision> revisions,
      @Since(3) List<Long> initialMemberIncarnations,
      @Since(4) List<String> initialGateways,
      @Since(4) Membership targetMembership) {
    /** The members of a group, unless fewer gateways are available. */
    public static final int MEMBER_COUNT = 3;

    public GroupPlan {
      if (initialGateways.isEmpty()) {
        initialGateways = gateways;
        targetMembership = new Membership(0, gateways);
      }
    }

    /** Creates the plan of a group that has its first members. */
    public GroupPlan(
        int groupId,
        String name,
        List<String> gateways,
        long firstTick,
        long cutTick,
        List<GroupRevision> revisions,
        List<Long> initialMemberIncarnations) {
      this(
          groupId,
          name,
          gateways,
          firstTick,
          cutTick,
          revisions,
          initialMemberIncarnations,
          gateways,
          new Membership(0, gateways));
    }

    public GroupPlan(
        int groupId,
        String name,
        List<String> gateways,
        long firstTick,
        long cutTick,
        List<GroupRevision> revisions) {
      this(groupId, name, gateways, firstTick, cutTick, revisions, List.of());
    }

    /** Returns true while the group has hosts that are to leave it. */
    public boolean isChangingMembers() {
      return gateways.size() > targetMembership.gateways().size();
    }

    public GroupPlan withMembers(List<String> hosts, Membership target) {
      return new GroupPlan(
          groupId,
          name,
          hosts,
          firstTick,
          cutTick,
          revisions,
          initialMemberIncarnations,
          initialGateways,
          target);
    }

    public GroupPlan withRevisions(
        String newName, long newCutTick, List<GroupRevision> newRevisions) {
      return new GroupPlan(
          groupId,
          newName,
          gateways,
          firstTick,
          newCutTick,
          newRevisions,
          initialMemberIncarnations,
          initialGateways,
          targetMembership);
    }

    /** See {@link GroupRevision#omitRepeated}. */
    public List<GroupRevision> listDifferingRevisions() {
      return GroupRevision.omitRepeated(revisions);
    }

    /**
     * Returns true if the revisions of {@code other} differ only in their epochs and their count.
     */
    public boolean hasSameStreams(GroupPlan other) {
      List<GroupRevision> own = listDifferingRevisions();
      List<GroupRevision> others = other.listDifferingRevisions();
      return own.size() == others.size()
          && IntStream.range(0, own.size())
              .allMatch(index -> own.get(index).hasSameContent(others.get(index)));
    }

    /** Returns the count of a majority of the hosts, which intersects every majority of members. */
    public int getMajorityCount() {
      return gateways.size() / 2 + 1;
    }
  }

  /** A group from {@code epoch} until its next revision. A removed group has no substations. */
  public record GroupRevision(
      Epoch epoch,
      Timing timing,
      List<SubstationPlan> substations,
      List<DelayedLink> delayedLinks,
      @Since(4) List<SignalPlan> signals) {

    /** Creates a revision without signals. */
    public GroupRevision(
        Epoch epoch,
        Timing timing,
        List<SubstationPlan> substations,
        List<DelayedLink> delayedLinks) {
      this(epoch, timing, substations, delayedLinks, List.of());
    }

    /**
     * Returns those of {@code revisions} that differ from their predecessor in more than the epoch.
     */
    public static List<GroupRevision> omitRepeated(List<GroupRevision> revisions) {
      List<GroupRevision> differing = new ArrayList<>(1);
      for (GroupRevision revision : revisions) {
        if (differing.isEmpty() || !revision.hasSameContent(differing.getLast())) {
          differing.add(revision);
        }
      }
      return differing;
    }

    /** Returns a revision that shares this one's lists. */
    public GroupRevision withEpoch(Epoch newEpoch) {
      return new GroupRevision(newEpoch, timing, substations, delayedLinks, signals);
    }

    /** Returns this revision with the result of {@code mapper} as the rates of each link. */
    public GroupRevision mapRates(UnaryOperator<RateHistory> mapper) {
      for (DelayedLink changed : delayedLinks) {
        if (!mapper.apply(changed.rates()).equals(changed.rates())) {
          return new GroupRevision(
              epoch,
              timing,
              substations,
              delayedLinks.stream()
                  .map(link -> link.withRates(mapper.apply(link.rates())))
                  .toList(),
              signals);
        }
      }
      return this;
    }

    /** Returns true if {@code other} differs at most in its epoch. */
    public boolean hasSameContent(GroupRevision other) {
      return Objects.equals(timing, other.timing)
          && Objects.equals(substations, other.substations)
          && Objects.equals(delayedLinks, other.delayedLinks)
          && Objects.equals(signals, other.signals);
    }

    /** Returns the streams that the group publishes. */
    public List<Integer> getSealedStreamIds() {
      return Stream.concat(
              streamSensorStreamIds().boxed(),
              delayedLinks.stream().map(DelayedLink::sealedStreamId))
          .toList();
    }

    /** Returns the streams in the {@link SealRecord.Part#SENSORS} of a tick. */
    public IntStream streamSensorStreamIds() {
      return IntStream.concat(
          substations.stream().mapToInt(SubstationPlan::inputStreamId),
          signals.stream().mapToInt(SignalPlan::streamId));
    }

    /** Returns the streams that the group reads: its commands, and the producers of its links. */
    public List<Integer> getSubscribedStreamIds() {
      return Stream.concat(
              substations.stream().map(SubstationPlan::commandStreamId),
              delayedLinks.stream().map(DelayedLink::producerStreamId))
          .toList();
    }
  }

  /** A substation, whose inputs the group publishes as {@code inputStreamId}. */
  public record SubstationPlan(String name, int inputStreamId, int commandStreamId) {}

  /**
   * The group seals each output of the producer into {@code sealedStreamId}, at the tick at which
   * it is due: the next one, or what the {@code rates} of a slow producer say.
   */
  public record DelayedLink(
      String producer,
      int producerStreamId,
      int sealedStreamId,
      List<String> consumers,
      @Since(4) RateHistory rates) {

    /** The JSON of an earlier release has no rates. */
    public DelayedLink {
      rates = Objects.requireNonNullElse(rates, RateHistory.EMPTY);
    }

    /** Creates the link of a producer that has never been slow. */
    public DelayedLink(
        String producer, int producerStreamId, int sealedStreamId, List<String> consumers) {
      this(producer, producerStreamId, sealedStreamId, consumers, RateHistory.EMPTY);
    }

    DelayedLink withRates(RateHistory newRates) {
      return new DelayedLink(producer, producerStreamId, sealedStreamId, consumers, newRates);
    }
  }

  /** A signal, whose values the group seals into {@code streamId} for {@code consumers}. */
  public record SignalPlan(String name, int streamId, List<String> consumers) {}
}
