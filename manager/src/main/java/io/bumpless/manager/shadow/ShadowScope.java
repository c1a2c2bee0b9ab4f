package io.bumpless.manager.shadow;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.model.Timing;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ShadowPlan;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.assignment.RouteTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.DirectedAcyclicGraph;

/** The components and commands of one region that a transition can affect. */
final class ShadowScope {
  private final Region region;
  private final long epoch;
  private final Map<Integer, Integer> producersBySealedStream = new HashMap<>();
  private final RouteTable liveRoutes = new RouteTable();
  private final Set<Integer> memberIds = new HashSet<>();
  private final List<DeployedComponent> members = new ArrayList<>();
  private final List<ShadowPlan.Command> commands = new ArrayList<>();

  ShadowScope(Region region, long epoch) {
    this.region = region;
    this.epoch = epoch;
    Map<String, Integer> liveCommandIds = new HashMap<>();
    List<GatewayAssignment.SubstationPlan> substations = new ArrayList<>();
    for (GatewayAssignment.GroupPlan group : region.groups()) {
      GatewayAssignment.GroupRevision newest = group.revisions().getLast();
      substations.addAll(newest.substations());
      newest
          .delayedLinks()
          .forEach(
              link -> producersBySealedStream.put(link.sealedStreamId(), link.producerStreamId()));
      group.revisions().reversed().stream()
          .filter(revision -> revision.epoch().number() != epoch)
          .findFirst()
          .ifPresent(
              running -> {
                running
                    .getSealedStreamIds()
                    .forEach(
                        streamId ->
                            liveRoutes.addStream(
                                streamId, StreamRoute.createUnvoted(group.gateways(), List.of())));
                running
                    .substations()
                    .forEach(
                        substation ->
                            liveCommandIds.put(substation.name(), substation.commandStreamId()));
              });
    }
    region.components().stream()
        .filter(component -> !isNew(component))
        .forEach(
            component ->
                liveRoutes.addStream(
                    component.streamId(),
                    component.hosting().createRoute(false, component.trust().generation())));
    collectMembers();
    for (GatewayAssignment.SubstationPlan substation : substations) {
      Integer liveId = liveCommandIds.get(substation.name());
      int shadowId = substation.commandStreamId();
      if (liveId != null && (liveId != shadowId || memberIds.contains(shadowId))) {
        commands.add(new ShadowPlan.Command(substation.name(), liveId, shadowId));
      }
    }
  }

  /** Returns the new and changed components and those downstream of them, in topological order. */
  List<DeployedComponent> getMembers() {
    return members;
  }

  /**
   * Returns true if nothing that is affected has a live input or command, as in a move or a new
   * region.
   */
  boolean isEmpty() {
    return createLiveRoutes().isEmpty();
  }

  boolean isNew(DeployedComponent component) {
    return component.creationEpoch() == epoch;
  }

  boolean isChanged(DeployedComponent component) {
    return component.revisions().getLast().epoch() == epoch;
  }

  /** Members without an entry in {@code sourcesByStream} start from their initial state. */
  ShadowPlan createPlan(
      ShadowPlan.Id id, Timing timing, Map<Integer, ShadowPlan.StateSource> sourcesByStream) {
    List<ShadowPlan.Member> planned = new ArrayList<>();
    for (DeployedComponent member : members) {
      SortedMap<Integer, Integer> delayedProducers = new TreeMap<>(producersBySealedStream);
      delayedProducers.keySet().retainAll(getInputIds(member));
      delayedProducers.values().retainAll(memberIds);
      planned.add(
          new ShadowPlan.Member(
              member.streamId(),
              requireNonNull(member.revisions().getLast().definition()),
              isChanged(member),
              getInputIds(member),
              member.revisions().getLast().heldInputs(),
              delayedProducers,
              sourcesByStream.get(member.streamId())));
    }
    return new ShadowPlan(id, timing, planned, commands, createLiveRoutes());
  }

  private List<StreamRoute> createLiveRoutes() {
    Set<Integer> streamIds = new TreeSet<>();
    members.forEach(member -> streamIds.addAll(getInputIds(member)));
    commands.forEach(command -> streamIds.add(command.shadowStreamId()));
    streamIds.removeAll(memberIds);
    commands.forEach(command -> streamIds.add(command.liveStreamId()));
    return liveRoutes.createRoutes(streamIds.stream());
  }

  private void collectMembers() {
    Map<Integer, DeployedComponent> components = new LinkedHashMap<>();
    Map<Integer, List<Integer>> consumersByStream = new HashMap<>();
    Queue<Integer> frontier = new ArrayDeque<>();
    for (DeployedComponent component : region.components()) {
      if (!component.isRemoved()) {
        components.put(component.streamId(), component);
        getInputIds(component)
            .forEach(
                inputId ->
                    consumersByStream
                        .computeIfAbsent(
                            producersBySealedStream.getOrDefault(inputId, inputId),
                            _ -> new ArrayList<>())
                        .add(component.streamId()));
        if (isChanged(component)) {
          frontier.add(component.streamId());
        }
      }
    }
    DirectedAcyclicGraph<Integer, DefaultEdge> graph =
        new DirectedAcyclicGraph<>(DefaultEdge.class);
    for (Integer streamId = frontier.poll(); streamId != null; streamId = frontier.poll()) {
      if (graph.addVertex(streamId)) {
        frontier.addAll(consumersByStream.getOrDefault(streamId, List.of()));
      }
    }
    memberIds.addAll(graph.vertexSet());
    for (int streamId : graph.vertexSet()) {
      getInputIds(requireNonNull(components.get(streamId))).stream()
          .filter(memberIds::contains)
          .forEach(inputId -> graph.addEdge(inputId, streamId));
    }
    graph.forEach(streamId -> members.add(components.get(streamId)));
  }

  private static List<Integer> getInputIds(DeployedComponent component) {
    return component.revisions().getLast().inputStreamIds();
  }
}
