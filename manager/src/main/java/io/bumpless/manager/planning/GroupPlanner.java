package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Deployment;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.Regions;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SignalPlan;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.RateHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Puts the substations and delayed inputs of a new network into groups, and new groups on gateways.
 */
final class GroupPlanner {

  private static final int MAX_AUTOMATIC_GROUP_SIZE = 64;

  private final PlanRequest request;
  private final StreamIds streamIds;
  private final Map<String, GroupPlan> runningGroups;
  private final Map<String, String> groupNamesBySubstation;
  private final Map<String, Map<String, DelayedLink>> linksByGroupAndProducer = new HashMap<>();
  private final Map<String, Map<String, SignalPlan>> signalsByGroupAndName = new HashMap<>();
  private final Map<String, Integer> groupCountsByGateway = new HashMap<>();

  GroupPlanner(PlanRequest request, StreamIds streamIds) {
    this.request = request;
    this.streamIds = streamIds;
    runningGroups = indexRunningGroups(request.desired().deployment());
    for (GroupPlan group : runningGroups.values()) {
      group
          .targetMembership()
          .gateways()
          .forEach(gateway -> groupCountsByGateway.merge(gateway, 1, Integer::sum));
    }
    groupNamesBySubstation = getGroupNames(request.desired().deployment());
    assignNewSubstations();
  }

  /** Returns the group of each running substation. */
  static Map<String, String> getGroupNames(Deployment deployment) {
    Map<String, String> groupNames = new HashMap<>();
    indexRunningGroups(deployment)
        .forEach(
            (name, group) ->
                group
                    .revisions()
                    .getLast()
                    .substations()
                    .forEach(substation -> groupNames.put(substation.name(), name)));
    return groupNames;
  }

  /** Log format 2 can have two automatic groups with one name. The newer one is renamed. */
  private static Map<String, GroupPlan> indexRunningGroups(Deployment deployment) {
    List<GroupPlan> groups =
        deployment.groups().values().stream()
            .filter(group -> !group.revisions().getLast().substations().isEmpty())
            .toList();
    Set<String> usedNames =
        groups.stream().map(GroupPlan::name).collect(Collectors.toCollection(HashSet::new));
    Map<String, GroupPlan> groupsByName = new LinkedHashMap<>();
    for (GroupPlan group : groups) {
      groupsByName.put(
          groupsByName.containsKey(group.name())
              ? allocateName(group.name(), usedNames)
              : group.name(),
          group);
    }
    return groupsByName;
  }

  private static String allocateName(String preferredName, Set<String> usedNames) {
    return Stream.iterate(preferredName, name -> name + "-2")
        .filter(usedNames::add)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the group of a substation of the running or the new network. */
  String getGroupName(String substation) {
    return requireNonNull(groupNamesBySubstation.get(substation));
  }

  /**
   * Routes a delayed input through the group of {@code substation}, and returns its sealed stream.
   */
  int addDelayedLink(String substation, String producer, RateHistory rates, String consumer) {
    String groupName = getGroupName(substation);
    DelayedLink link =
        linksByGroupAndProducer
            .computeIfAbsent(groupName, _ -> new TreeMap<>())
            .computeIfAbsent(producer, _ -> createLink(groupName, producer, rates));
    link.consumers().add(consumer);
    return link.sealedStreamId();
  }

  /** Routes {@code signal} through the group of {@code substation}, and returns its stream. */
  int addSignal(String substation, String signal, String consumer) {
    String groupName = getGroupName(substation);
    SignalPlan plan =
        signalsByGroupAndName
            .computeIfAbsent(groupName, _ -> new TreeMap<>())
            .computeIfAbsent(signal, _ -> createSignalPlan(groupName, signal));
    plan.consumers().add(consumer);
    return plan.streamId();
  }

  /** Returns each group of {@code groupNames} with its new revision. */
  List<GroupPlan> createPlans(Set<String> groupNames, long epoch) {
    Map<String, List<SubstationPlan>> substationsByGroup = new HashMap<>();
    for (SubstationSpec substation : request.network().substations()) {
      substationsByGroup
          .computeIfAbsent(getGroupName(substation.name()), _ -> new ArrayList<>())
          .add(
              new SubstationPlan(
                  substation.name(),
                  streamIds.get(substation.name()),
                  streamIds.get(substation.commandFrom())));
    }
    List<GroupPlan> plans = new ArrayList<>();
    Timing timing = request.network().timing();
    long firstTick = chooseFirstTick(timing);
    for (String name : groupNames) {
      List<DelayedLink> links =
          List.copyOf(linksByGroupAndProducer.getOrDefault(name, Map.of()).values());
      List<GroupRevision> revisions =
          List.of(
              new GroupRevision(
                  new Epoch(epoch, Epoch.NOT_ACTIVATED),
                  timing,
                  substationsByGroup.getOrDefault(name, List.of()),
                  links,
                  List.copyOf(signalsByGroupAndName.getOrDefault(name, Map.of()).values())));
      GroupPlan running = runningGroups.get(name);
      plans.add(
          running != null
              ? running.withRevisions(name, 0, revisions)
              : createGroup(name, firstTick, revisions));
    }
    return plans;
  }

  private GroupPlan createGroup(String name, long firstTick, List<GroupRevision> revisions) {
    List<String> gateways = chooseGateways();
    List<Long> incarnations =
        gateways.stream()
            .flatMap(gateway -> Stream.ofNullable(request.observation().gateways().get(gateway)))
            .map(GatewayReport.Status::incarnation)
            .toList();
    return new GroupPlan(
        streamIds.allocate(), name, gateways, firstTick, 0, revisions, incarnations);
  }

  /**
   * Running groups ignore a forward step of the gateways' clocks. A new group that followed it
   * would delay the committed change, and all later ones, by the whole offset.
   */
  private long chooseFirstTick(Timing timing) {
    long unsealedTick =
        request.observation().gateways().values().stream()
            .flatMap(gateway -> gateway.groups().stream())
            .filter(status -> request.desired().deployment().groups().containsKey(status.groupId()))
            .mapToLong(status -> status.sealedTick() + 1)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.min(timing.getTickAt(request.unixUs()), unsealedTick);
  }

  /**
   * Each new rate gets a new sealed stream. So what a gateway offers without knowing of that rate
   * reaches no consumer.
   */
  private DelayedLink createLink(String groupName, String producer, RateHistory rates) {
    int producerStreamId = streamIds.get(producer);
    int sealedStreamId =
        Stream.ofNullable(runningGroups.get(groupName))
            .flatMap(group -> group.revisions().getLast().delayedLinks().stream())
            .filter(link -> link.producerStreamId() == producerStreamId)
            .filter(link -> link.rates().getNewestRate().equals(rates.getNewestRate()))
            .mapToInt(DelayedLink::sealedStreamId)
            .findFirst()
            .orElseGet(streamIds::allocate);
    return new DelayedLink(producer, producerStreamId, sealedStreamId, new ArrayList<>(), rates);
  }

  private SignalPlan createSignalPlan(String groupName, String signal) {
    int streamId =
        Stream.ofNullable(runningGroups.get(groupName))
            .flatMap(group -> group.revisions().getLast().signals().stream())
            .filter(plan -> plan.name().equals(signal))
            .mapToInt(SignalPlan::streamId)
            .findFirst()
            .orElseGet(streamIds::allocate);
    return new SignalPlan(signal, streamId, new ArrayList<>());
  }

  private void assignNewSubstations() {
    Set<String> usedNames = new HashSet<>(runningGroups.keySet());
    request
        .desired()
        .transitions()
        .forEach(transition -> transition.groups().forEach(group -> usedNames.add(group.name())));
    assignGroups(request.network(), usedNames, groupNamesBySubstation);
  }

  /**
   * Adds the group of each new substation of {@code network} to {@code groupNamesBySubstation}.
   * Those without a group share one with others of their region, so that no regions merge.
   */
  static void assignGroups(
      Network network, Set<String> usedNames, Map<String, String> groupNamesBySubstation) {
    List<String> ungrouped = new ArrayList<>();
    for (SubstationSpec substation : network.substations()) {
      if (substation.group() != null) {
        groupNamesBySubstation.put(substation.name(), substation.group());
        usedNames.add(substation.group());
      } else if (!groupNamesBySubstation.containsKey(substation.name())) {
        ungrouped.add(substation.name());
      }
    }
    if (ungrouped.isEmpty()) {
      return;
    }
    Regions regions = new Regions();
    regions.addNetwork(network, SubstationSpec::name);
    for (List<String> members :
        ungrouped.stream().collect(Collectors.groupingBy(regions::getKey)).values()) {
      for (List<String> window :
          members.stream().gather(Gatherers.windowFixed(MAX_AUTOMATIC_GROUP_SIZE)).toList()) {
        String groupName =
            allocateName(Deployment.AUTOMATIC_GROUP_PREFIX + window.getFirst(), usedNames);
        window.forEach(substation -> groupNamesBySubstation.put(substation, groupName));
      }
    }
  }

  /** Prefers gateways that are up, then undrained, then unused zones, then few groups. */
  private List<String> chooseGateways() {
    List<Topology.Node> gateways =
        request.topology().nodes().stream()
            .filter(node -> node.role() == NodeRole.GATEWAY)
            .toList();
    List<Topology.Node> chosen = new ArrayList<>();
    Comparator<Topology.Node> preference =
        Comparator.<Topology.Node, Boolean>comparing(chosen::contains)
            .thenComparing(node -> !request.observation().gateways().containsKey(node.name()))
            .thenComparing(node -> request.desired().drainedNodes().contains(node.name()))
            .thenComparing(
                node -> chosen.stream().anyMatch(other -> other.zone().equals(node.zone())))
            .thenComparing(node -> groupCountsByGateway.getOrDefault(node.name(), 0));
    while (chosen.size() < Math.min(GroupPlan.MEMBER_COUNT, gateways.size())) {
      chosen.add(Collections.min(gateways, preference));
      groupCountsByGateway.merge(chosen.getLast().name(), 1, Integer::sum);
    }
    return gateways.stream().filter(chosen::contains).map(Topology.Node::name).toList();
  }
}
