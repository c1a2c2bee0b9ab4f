package io.bumpless.manager.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.plan.Fragments;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jgrapht.alg.util.UnionFind;

/**
 * The fragments of one region in each epoch from its cut on. One that an epoch leaves unchanged
 * spans it.
 */
final class FragmentTimeline {
  /** The revision of a component in one epoch. */
  private record Member(DeployedComponent component, WorkerAssignment.Revision revision) {}

  private record StepKey(int streamId, long revisionEpoch) {}

  private final Map<Integer, Integer> groupIdsByStream;
  private final List<WorkerAssignment.FragmentPlan> plans = new ArrayList<>();
  private final Set<Integer> exportedStreamIds = new HashSet<>();

  /** The fragments of the last epoch that was added. */
  private Map<List<StepKey>, WorkerAssignment.FragmentPlan> openPlans = new LinkedHashMap<>();

  /** The partitions of each connected part. Swaps and cuts change none, so they are reused. */
  final Map<List<Fragments.Step>, List<Fragments.Fragment>> partitions = new HashMap<>();

  private final Map<List<Fragments.Step>, List<Fragments.Fragment>> previousPartitions;

  FragmentTimeline(
      Region region,
      Deployment overlap,
      Map<List<Fragments.Step>, List<Fragments.Fragment>> previousPartitions) {
    this.previousPartitions = previousPartitions;
    groupIdsByStream = Region.indexSealedStreams(region.groups());
    NavigableMap<Long, List<Member>> editsByEpoch = new TreeMap<>();
    for (DeployedComponent component : region.components()) {
      for (WorkerAssignment.Revision revision : component.revisions()) {
        // A selected state is ahead of its region's cut, so the earlier revisions are not retired.
        boolean isAfterCut =
            component.hasSelectedCut()
                || overlap.getActivationTick(revision.epoch()) > component.cutTick();
        editsByEpoch
            .computeIfAbsent(isAfterCut ? revision.epoch() : 0, _ -> new ArrayList<>())
            .add(new Member(component, revision));
      }
    }
    Map<Integer, Member> members = new TreeMap<>();
    editsByEpoch.forEach(
        (epoch, edits) -> {
          edits.forEach(edit -> members.put(edit.component().streamId(), edit));
          members.values().removeIf(member -> member.revision().definition() == null);
          addEpoch(epoch, members);
        });
    plans.addAll(openPlans.values());
  }

  List<WorkerAssignment.FragmentPlan> getPlans() {
    return plans;
  }

  /** Returns true if another fragment reads that component in some epoch. */
  boolean isExported(int streamId) {
    return exportedStreamIds.contains(streamId);
  }

  private void addEpoch(long epoch, Map<Integer, Member> members) {
    Map<List<StepKey>, WorkerAssignment.FragmentPlan> ended = openPlans;
    openPlans = new LinkedHashMap<>();
    for (List<Member> connected : findConnectedParts(members)) {
      Map<String, Member> membersByName = new HashMap<>();
      connected.forEach(member -> membersByName.put(member.component().spec().name(), member));
      for (Fragments.Fragment fragment : partitionMembers(connected)) {
        List<Member> steps =
            fragment.steps().stream()
                .map(step -> requireNonNull(membersByName.get(step.name())))
                .toList();
        List<StepKey> key =
            steps.stream()
                .map(step -> new StepKey(step.component().streamId(), step.revision().epoch()))
                .toList();
        List<Integer> streamIds = key.stream().map(StepKey::streamId).toList();
        WorkerAssignment.FragmentPlan unchanged = ended.remove(key);
        openPlans.put(
            key,
            new WorkerAssignment.FragmentPlan(
                unchanged == null ? epoch : unchanged.firstEpoch(),
                Long.MAX_VALUE,
                fragment.priority(),
                streamIds));
        Set<Integer> internalIds = new HashSet<>(streamIds);
        steps.stream()
            .flatMap(step -> step.revision().inputStreamIds().stream())
            .filter(streamId -> !internalIds.contains(streamId))
            .forEach(exportedStreamIds::add);
      }
    }
    for (WorkerAssignment.FragmentPlan plan : ended.values()) {
      plans.add(
          new WorkerAssignment.FragmentPlan(
              plan.firstEpoch(), epoch, plan.priority(), plan.streamIds()));
    }
  }

  /**
   * Parts that only another epoch connects switch epochs independently, so they share no fragment.
   */
  private Collection<List<Member>> findConnectedParts(Map<Integer, Member> members) {
    Set<Integer> ids = new HashSet<>(members.keySet());
    ids.addAll(groupIdsByStream.values());
    UnionFind<Integer> sets = new UnionFind<>(ids);
    members.forEach(
        (streamId, member) ->
            member.revision().inputStreamIds().stream()
                .map(input -> groupIdsByStream.getOrDefault(input, input))
                .filter(ids::contains)
                .forEach(input -> sets.union(streamId, input)));
    Map<Integer, List<Member>> parts = new LinkedHashMap<>();
    members.forEach(
        (streamId, member) ->
            parts.computeIfAbsent(sets.find(streamId), _ -> new ArrayList<>()).add(member));
    return parts.values();
  }

  private List<Fragments.Fragment> partitionMembers(List<Member> members) {
    return partitions.computeIfAbsent(
        members.stream().map(FragmentTimeline::createStep).toList(),
        steps ->
            Objects.requireNonNullElseGet(
                previousPartitions.get(steps), () -> Fragments.partition(steps)));
  }

  private static Fragments.Step createStep(Member member) {
    ComponentDefinition definition = requireNonNull(member.revision().definition());
    return new Fragments.Step(
        definition.name(),
        definition.inputs(),
        member.component().hosting().hosts(),
        member.component().hosting().plannedFinishUs());
  }
}
