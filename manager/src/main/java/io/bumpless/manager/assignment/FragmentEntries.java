package io.bumpless.manager.assignment;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.assignment.EntryTable.Contribution;
import io.bumpless.manager.assignment.StepGraph.Span;
import io.bumpless.manager.assignment.StepGraph.Stage;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.RegionMap;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.plan.TopologicalOrder;
import io.bumpless.protocol.WorkerAssignment.FragmentPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import io.bumpless.protocol.assignment.AssignmentEntry.FragmentEntry;
import io.bumpless.protocol.assignment.EntryKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the fragments of each epoch since the cut in an {@link EntryTable}. A fragment that an
 * epoch leaves unchanged spans it. Only the stages that an edit touches are derived again.
 */
final class FragmentEntries {
  /** A component enters a stage or gets a revision in it, or leaves it if that is null. */
  private record Member(int streamId, @Nullable Revision revision) {
    ComponentDefinition getDefinition() {
      return requireNonNull(requireNonNull(revision).definition());
    }
  }

  private final EntryTable table;
  private final StepGraph steps = new StepGraph(this::recordEdit);
  private final Map<Stage, Set<Integer>> streamIdsByStage = new HashMap<>();

  /** Only the regions that have several parts in some epoch. */
  private final Map<Integer, ConnectedParts> partsByRegion = new HashMap<>();

  private final Set<Stage> changedStages = new LinkedHashSet<>();
  private final Set<Integer> rewiredRegionIds = new TreeSet<>();
  private Set<Integer> affectedStreamIds = new HashSet<>();

  FragmentEntries(EntryTable table) {
    this.table = table;
  }

  StepGraph getSteps() {
    return steps;
  }

  /** Takes the component {@code streamId} as it is in {@code regions}, or its absence. */
  void updateComponent(int streamId, RegionMap regions) {
    DeployedComponent component = regions.getDeployment().components().get(streamId);
    Timeline old = steps.findTimeline(streamId);
    Timeline timeline =
        component == null
            ? null
            : Timeline.create(
                component, regions.getRegion(streamId).getId(), regions.getDeployment());
    if (timeline != null && timeline.equals(old)) {
      return;
    }
    if (old == null || timeline == null || !timeline.hasSameEdges(old)) {
      rewiredRegionIds.add(old == null ? 0 : old.regionId());
      rewiredRegionIds.add(timeline == null ? 0 : timeline.regionId());
    }
    steps.setTimeline(streamId, timeline);
  }

  /** Updates the table. Returns the components for which other fragments may now be consumers. */
  Set<Integer> updateFragments(RegionMap regions) {
    steps.recomputeSpans();
    rewiredRegionIds.forEach(regionId -> updateParts(regionId, regions.findRegion(regionId)));
    rewiredRegionIds.clear();
    changedStages.forEach(stage -> table.setContribution(stage, createContribution(stage)));
    changedStages.clear();
    Set<Integer> streamIds = affectedStreamIds;
    affectedStreamIds = new HashSet<>();
    return streamIds;
  }

  private void recordEdit(StepGraph.SpanEdit edit) {
    affectedStreamIds.add(edit.streamId());
    for (Span span : edit.before()) {
      changedStages.add(span.stage());
      affectedStreamIds.addAll(span.revision().inputStreamIds());
      requireNonNull(streamIdsByStage.get(span.stage())).remove(edit.streamId());
    }
    for (Span span : edit.after()) {
      changedStages.add(span.stage());
      affectedStreamIds.addAll(span.revision().inputStreamIds());
      streamIdsByStage.computeIfAbsent(span.stage(), _ -> new HashSet<>()).add(edit.streamId());
    }
  }

  private void updateParts(int regionId, @Nullable Region region) {
    boolean wasSplit = partsByRegion.remove(regionId) != null;
    if (region == null || region.getId() != regionId) {
      return;
    }
    List<Timeline> timelines =
        region.components().stream()
            .map(component -> requireNonNull(steps.findTimeline(component.streamId())))
            .toList();
    ConnectedParts parts =
        new ConnectedParts(timelines, Region.indexSealedStreams(region.groups()));
    if (parts.isSplit()) {
      partsByRegion.put(regionId, parts);
    }
    if (wasSplit || parts.isSplit()) {
      for (Timeline timeline : timelines) {
        steps.getSpans(timeline.streamId()).forEach(span -> changedStages.add(span.stage()));
      }
    }
  }

  private Contribution createContribution(Stage stage) {
    if (requireNonNull(streamIdsByStage.get(stage)).isEmpty()) {
      streamIdsByStage.remove(stage);
      return Contribution.NONE;
    }
    List<FragmentEntry> entries = new ArrayList<>();
    Set<EntryKey> epochKeys = new TreeSet<>();
    for (FragmentPlan plan : planFragments(stage)) {
      entries.add(new FragmentEntry(stage.regionId(), plan));
      epochKeys.add(EntryKey.Kind.EPOCH.createKey(0, plan.firstEpoch()));
      epochKeys.add(EntryKey.Kind.EPOCH.createKey(0, plan.endEpoch()));
    }
    return Contribution.createFor(stage.hosts(), entries, epochKeys);
  }

  private List<FragmentPlan> planFragments(Stage stage) {
    ConnectedParts parts = partsByRegion.get(stage.regionId());
    List<FragmentPlan> plans = new ArrayList<>();
    Map<Integer, Member> members = new HashMap<>();
    Map<List<Integer>, Long> firstEpochsByFragment = new LinkedHashMap<>();
    for (Map.Entry<Long, Map<Integer, Member>> edits : collectEdits(stage, parts).entrySet()) {
      long epoch = edits.getKey();
      boolean isRegrouped = parts != null && parts.getEpochs().contains(epoch);
      for (Member member : edits.getValue().values()) {
        Member old =
            member.revision() == null
                ? members.remove(member.streamId())
                : members.put(member.streamId(), member);
        isRegrouped |= old == null || !hasSameInputs(old, member);
      }
      Map<List<Integer>, Long> ended = firstEpochsByFragment;
      firstEpochsByFragment = new LinkedHashMap<>();
      for (List<Integer> streamIds :
          isRegrouped
              ? groupMembers(members.values(), parts, epoch)
              : List.copyOf(ended.keySet())) {
        Long firstEpoch =
            streamIds.stream().anyMatch(edits.getValue()::containsKey)
                ? null
                : ended.remove(streamIds);
        firstEpochsByFragment.put(streamIds, firstEpoch == null ? epoch : firstEpoch);
      }
      ended.forEach(
          (streamIds, firstEpoch) ->
              plans.add(new FragmentPlan(firstEpoch, epoch, -stage.finishUs(), streamIds)));
    }
    return plans;
  }

  /** Returns the edits by epoch and stream. Those of the last epoch end every fragment. */
  private NavigableMap<Long, Map<Integer, Member>> collectEdits(
      Stage stage, @Nullable ConnectedParts parts) {
    NavigableMap<Long, Map<Integer, Member>> editsByEpoch = new TreeMap<>();
    if (parts != null) {
      parts.getEpochs().forEach(epoch -> editsByEpoch.put(epoch, new HashMap<>()));
    }
    for (int streamId : requireNonNull(streamIdsByStage.get(stage))) {
      for (Span span : steps.getSpans(streamId)) {
        if (span.stage().equals(stage)) {
          editsByEpoch
              .computeIfAbsent(span.firstEpoch(), _ -> new HashMap<>())
              .put(streamId, new Member(streamId, span.revision()));
          editsByEpoch
              .computeIfAbsent(span.endEpoch(), _ -> new HashMap<>())
              .put(streamId, new Member(streamId, null));
        }
      }
    }
    return editsByEpoch;
  }

  private static boolean hasSameInputs(Member old, Member member) {
    return member.revision() != null
        && member.getDefinition().inputs().equals(old.getDefinition().inputs());
  }

  /** Returns the streams of each connected part, in execution order. */
  private static List<List<Integer>> groupMembers(
      Collection<Member> members, @Nullable ConnectedParts parts, long epoch) {
    Map<Integer, List<Member>> membersByPart = new TreeMap<>();
    for (Member member : members) {
      int part = parts == null ? 0 : parts.findPart(member.streamId(), epoch);
      membersByPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(member);
    }
    return membersByPart.values().stream().map(FragmentEntries::sortMembers).toList();
  }

  private static List<Integer> sortMembers(List<Member> members) {
    return TopologicalOrder.sort(
            members,
            member -> member.getDefinition().name(),
            member -> member.getDefinition().inputs())
        .stream()
        .map(Member::streamId)
        .toList();
  }
}
