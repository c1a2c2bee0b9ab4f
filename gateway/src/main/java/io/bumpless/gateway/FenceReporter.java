package io.bumpless.gateway;

import io.bumpless.gateway.delivery.Delivery;
import io.bumpless.gateway.sealing.GroupSealer;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.StreamReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reports up to which tick this gateway may have passed on the values of fenced streams, so that a
 * resolution alters no delivered result.
 */
final class FenceReporter {
  private final GroupSealer sealer;
  private final Delivery delivery;
  private List<GatewayAssignment.GroupPlan> groups = List.of();
  private Set<Integer> fencedStreamIds = Set.of();

  FenceReporter(GroupSealer sealer, Delivery delivery) {
    this.sealer = sealer;
    this.delivery = delivery;
  }

  void applyAssignment(GatewayAssignment assignment) {
    groups = assignment.groups();
    fencedStreamIds =
        assignment.routes().stream()
            .filter(route -> route.publishers().isEmpty())
            .flatMap(route -> route.streamIds().stream())
            .collect(Collectors.toSet());
  }

  /** Returns {@code report} with its fenced ends. */
  StreamReport addFencedEnds(StreamReport report) {
    if (fencedStreamIds.isEmpty()) {
      return report;
    }
    List<StreamReport.Position> ends = new ArrayList<>();
    List<StreamReport.Position> commandEnds = new ArrayList<>();
    List<StreamReport.Position> linkEnds = new ArrayList<>();
    for (GatewayAssignment.GroupPlan group : groups) {
      linkEnds.addAll(sealer.listLinkEnds(group.groupId()));
      ends.addAll(sealer.listAcceptedEnds(group.groupId()));
      ends.addAll(delivery.listAcceptedEnds(group.groupId()));
      commandEnds.addAll(listCommandEnds(group));
    }
    commandEnds.removeIf(end -> !fencedStreamIds.contains(end.streamId()));
    ends.removeIf(end -> !fencedStreamIds.contains(end.streamId()));
    linkEnds.removeIf(end -> !fencedStreamIds.contains(end.streamId()));
    ends.addAll(linkEnds);
    return new StreamReport(
        report.disputes(),
        ends,
        commandEnds,
        linkEnds,
        report.suspects(),
        report.silentPublishers());
  }

  private List<StreamReport.Position> listCommandEnds(GatewayAssignment.GroupPlan group) {
    long loggedEndTick = delivery.getResultTick(group.groupId()) + 1;
    return Stream.concat(
            delivery.listAcceptedEnds(group.groupId()).stream(),
            listLoggedEnds(group.revisions(), loggedEndTick).stream())
        .toList();
  }

  /** A logged result needs only the command streams of the revision of its tick. */
  static List<StreamReport.Position> listLoggedEnds(
      List<GatewayAssignment.GroupRevision> revisions, long loggedEndTick) {
    List<StreamReport.Position> ends = new ArrayList<>();
    long endTick = loggedEndTick;
    for (GatewayAssignment.GroupRevision revision : revisions.reversed()) {
      if (revision.epoch().activationTick() < endTick) {
        for (GatewayAssignment.SubstationPlan plan : revision.substations()) {
          ends.add(new StreamReport.Position(plan.commandStreamId(), endTick));
        }
        endTick = revision.epoch().activationTick();
      }
    }
    return ends;
  }
}
