package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GatewayReport.GroupStatus;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.assignment.GatewayAssembler;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Assigns groups, activates epochs and advances cuts on request. Every scope has all groups. */
final class ScriptedManager implements Role {
  static final Timing TIMING = new Timing(20, 100_000, 40_000);

  private static final long POLL_INTERVAL_NS = 45_000_000;

  record Group(
      int id,
      List<String> gateways,
      long firstTick,
      long firstEpoch,
      List<String> initialGateways,
      Membership target) {
    Group withMembers(List<String> newGateways, Membership newTarget) {
      return new Group(id, newGateways, firstTick, firstEpoch, initialGateways, newTarget);
    }

    boolean isChangingMembers() {
      return !gateways.equals(target.gateways());
    }
  }

  final Timing timing;
  final Map<Long, Timing> timingsByEpoch = new TreeMap<>();
  private final Environment environment;
  private final List<String> gateways;
  private final List<Group> groups = new ArrayList<>();
  private final Map<Integer, Long> cutTicks = new TreeMap<>();
  private final Map<String, GatewayReport.Status> statuses = new TreeMap<>();
  private Epoch appliedEpoch = new Epoch(0, 0);
  private LongPredicate hasLinks = _ -> false;
  private final Map<Long, Long> activationTicksByEpoch = new TreeMap<>();
  private int decidingIndex;
  private long committedEpoch;
  private long preparedEpoch;
  private long version;
  private int nextGroupId;

  ScriptedManager(Environment environment, List<String> gateways, Timing timing) {
    this.timing = timing;
    this.environment = environment;
    this.gateways = gateways;
  }

  List<Group> getGroups() {
    return groups;
  }

  /** Selects the epochs in which each group has a delayed link. Prepared ones must not change. */
  void setLinkEpochs(LongPredicate hasLinks) {
    this.hasLinks = hasLinks;
  }

  Epoch getAppliedEpoch() {
    return appliedEpoch;
  }

  Map<Long, Long> getActivationTicksByEpoch() {
    return activationTicksByEpoch;
  }

  boolean isApplied() {
    return appliedEpoch.number() == committedEpoch;
  }

  /** Prepares a group for the next epoch. Consecutive groups have different members if possible. */
  void addGroup() {
    int groupId = nextGroupId++;
    int memberCount = Math.min(3, gateways.size());
    List<String> members =
        IntStream.range(0, memberCount)
            .mapToObj(
                index ->
                    gateways.get((3 * groupId + (groupId + index) % memberCount) % gateways.size()))
            .toList();
    preparedEpoch = committedEpoch + 1;
    groups.add(
        new Group(
            groupId,
            members,
            timing.getTickAt(environment.clock().getUnixUs()),
            preparedEpoch,
            members,
            new Membership(0, members)));
    version++;
  }

  /** Asks a group to change to {@code members}. Its other hosts leave once they have taken over. */
  void changeMembers(int groupIndex, List<String> members) {
    Group group = groups.get(groupIndex);
    List<String> hosts =
        Stream.concat(group.gateways().stream(), members.stream()).distinct().toList();
    groups.set(
        groupIndex,
        group.withMembers(hosts, new Membership(group.target().version() + 1, members)));
    version++;
  }

  void removeLastGroup() {
    groups.removeLast();
    version++;
  }

  /** Commits an epoch. It may activate together with those that are not applied yet. */
  void commitEpoch() {
    if (isApplied()) {
      decidingIndex = (int) ((committedEpoch + 1) % groups.size());
    }
    preparedEpoch = ++committedEpoch;
    version++;
    pollGateways();
  }

  /** Moves each cut to the last tick that a majority of its group has read, and that is applied. */
  void advanceCuts() {
    advanceCuts(groups);
  }

  void advanceCuts(List<Group> cutGroups) {
    for (Group group : cutGroups) {
      long[] resultTicks = getStatuses(group).mapToLong(GroupStatus::resultTick).sorted().toArray();
      int index = resultTicks.length - (group.gateways().size() / 2 + 1);
      if (index >= 0) {
        long endTick = findNextEpoch(group).map(Epoch::activationTick).orElse(Long.MAX_VALUE);
        cutTicks.merge(group.id(), Math.min(resultTicks[index], endTick - 1), Math::max);
      }
    }
    version++;
  }

  /** Returns true if every member of every group is a voter that has read {@code tick}. */
  boolean isReadEverywhere(long tick) {
    return groups.stream()
        .allMatch(
            group ->
                getStatuses(group)
                        .filter(status -> status.isVoter() && status.resultTick() >= tick)
                        .count()
                    == group.gateways().size());
  }

  @Override
  public void start() {
    environment.scheduler().scheduleRepeating(POLL_INTERVAL_NS, this::pollGateways);
  }

  @Override
  public void handleMessage(String gateway, Message message) {
    GatewayReport.Status status = (GatewayReport.Status) message;
    statuses.put(gateway, status);
    if (status.assignmentVersion() < version) {
      environment
          .transport()
          .send(
              gateway,
              AssignmentMessage.Update.createComplete(
                  version, GatewayAssembler.splitAssignment(createAssignment(gateway))));
    }
    groups.replaceAll(this::finishMemberChange);
    status.groups().forEach(group -> group.unappliedEpochs().forEach(this::checkActivationTick));
    while (!isApplied() && groups.stream().allMatch(group -> findNextEpoch(group).isPresent())) {
      appliedEpoch = findNextEpoch(groups.getFirst()).orElseThrow();
    }
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  boolean hasTargetMembers(Group group) {
    Membership target = group.target();
    return getStatuses(group, target.gateways())
            .filter(status -> status.isVoter() && status.membershipVersion() == target.version())
            .count()
        == target.gateways().size();
  }

  private Group finishMemberChange(Group group) {
    Membership target = group.target();
    if (!group.isChangingMembers() || !hasTargetMembers(group)) {
      return group;
    }
    version++;
    return group.withMembers(target.gateways(), target);
  }

  private void checkActivationTick(Epoch epoch) {
    assertThat(activationTicksByEpoch.computeIfAbsent(epoch.number(), _ -> epoch.activationTick()))
        .as("the activation tick of epoch %d", epoch.number())
        .isEqualTo(epoch.activationTick());
  }

  /** Returns the lowest epoch that is not applied, if a member has reported its go. */
  private Optional<Epoch> findNextEpoch(Group group) {
    return getStatuses(group)
        .flatMap(status -> status.unappliedEpochs().stream())
        .filter(epoch -> epoch.number() == appliedEpoch.number() + 1)
        .findFirst();
  }

  private Stream<GroupStatus> getStatuses(Group group) {
    return getStatuses(group, group.gateways());
  }

  private Stream<GroupStatus> getStatuses(Group group, List<String> hosts) {
    return hosts.stream()
        .flatMap(host -> Stream.ofNullable(statuses.get(host)))
        .flatMap(status -> status.groups().stream())
        .filter(status -> status.groupId() == group.id());
  }

  private void pollGateways() {
    gateways.forEach(
        gateway ->
            environment
                .transport()
                .send(gateway, new GatewayCommand.Poll(0, true, environment.clock().getUnixUs())));
    if (!isApplied()) {
      Group deciding = groups.get(decidingIndex);
      int[] scope = groups.stream().mapToInt(Group::id).toArray();
      var request =
          new GatewayCommand.Activate(
              committedEpoch,
              LongStream.range(appliedEpoch.number() + 1, committedEpoch).boxed().toList(),
              deciding.id(),
              scope,
              appliedEpoch.activationTick() + 1);
      deciding.gateways().forEach(gateway -> environment.transport().send(gateway, request));
    }
  }

  private GatewayAssignment createAssignment(String gateway) {
    return new GatewayAssignment(
        preparedEpoch,
        groups.stream()
            .filter(group -> group.gateways().contains(gateway))
            .map(this::createPlan)
            .toList(),
        List.of(),
        groups.stream()
            .map(group -> new GroupLocation(group.id(), group.gateways(), List.of()))
            .toList(),
        List.of(LinkProducer.ROUTE),
        List.of(),
        List.of());
  }

  private GroupPlan createPlan(Group group) {
    List<SubstationPlan> substations =
        IntStream.range(0, InputFeed.SUBSTATIONS_PER_GROUP)
            .map(index -> InputFeed.getHandle(group.id(), index))
            .mapToObj(handle -> new SubstationPlan(Integer.toString(handle), handle, -1))
            .toList();
    List<GroupRevision> revisions =
        LongStream.rangeClosed(group.firstEpoch(), preparedEpoch)
            .mapToObj(number -> new Epoch(number, Epoch.NOT_ACTIVATED))
            .map(
                epoch ->
                    new GroupRevision(
                        epoch,
                        timingsByEpoch.getOrDefault(epoch.number(), timing),
                        substations,
                        hasLinks.test(epoch.number()) ? List.of(LinkProducer.LINK) : List.of()))
            .toList();
    long cutTick = cutTicks.getOrDefault(group.id(), 0L);
    return new GroupPlan(
        group.id(),
        "group-" + group.id(),
        group.gateways(),
        group.firstTick(),
        cutTick,
        revisions,
        List.of(),
        group.initialGateways(),
        group.target());
  }
}
