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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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

  /** The components of one fragment in successive epochs. */
  private static final class OpenFragment {
    final List<Integer> streamIds;
    long firstEpoch;

    OpenFragment(List<Integer> streamIds, long firstEpoch) {
      this.streamIds = streamIds;
      this.firstEpoch = firstEpoch;
    }
  }

  private final EntryTable table;
  private final StepGraph steps = new StepGraph(this::recordEdit);
  private final Map<Stage, Set<Integer>> streamIdsByStage = new HashMap<>();

  /** The lists in the plans of each stage. Equal ones are shared, and so compared at once. */
  private final Map<Stage, Map<List<Integer>, List<Integer>>> listsByStage = new HashMap<>();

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
    ComponentTimeline old = steps.findTimeline(streamId);
    ComponentTimeline timeline =
        component == null
            ? null
            : ComponentTimeline.create(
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
    List<ComponentTimeline> timelines =
        region.components().stream()
            .map(component -> requireNonNull(steps.findTimeline(component.streamId())))
            .toList();
    ConnectedParts parts =
        new ConnectedParts(timelines, Region.indexSealedStreams(region.groups()));
    if (parts.isSplit()) {
      partsByRegion.put(regionId, parts);
    }
    if (wasSplit || parts.isSplit()) {
      for (ComponentTimeline timeline : timelines) {
        steps.getSpans(timeline.streamId()).forEach(span -> changedStages.add(span.stage()));
      }
    }
  }

  private Contribution createContribution(Stage stage) {
    if (requireNonNull(streamIdsByStage.get(stage)).isEmpty()) {
      streamIdsByStage.remove(stage);
      listsByStage.remove(stage);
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

  /** An epoch that only swaps versions takes time in proportion to its edits. */
  private List<FragmentPlan> planFragments(Stage stage) {
    ConnectedParts parts = partsByRegion.get(stage.regionId());
    Map<List<Integer>, List<Integer>> oldLists = listsByStage.getOrDefault(stage, Map.of());
    Map<List<Integer>, List<Integer>> lists = new HashMap<>();
    listsByStage.put(stage, lists);
    List<FragmentPlan> plans = new ArrayList<>();
    Map<Integer, Member> members = new HashMap<>();
    Map<Integer, OpenFragment> fragmentsByStream = new HashMap<>();
    Map<List<Integer>, OpenFragment> fragments = new LinkedHashMap<>();
    for (Map.Entry<Long, Map<Integer, Member>> edits : collectEdits(stage, parts).entrySet()) {
      long epoch = edits.getKey();
      Consumer<OpenFragment> endPlan =
          fragment -> {
            if (fragment.firstEpoch != epoch) {
              plans.add(
                  new FragmentPlan(
                      fragment.firstEpoch, epoch, -stage.finishUs(), fragment.streamIds));
              fragment.firstEpoch = epoch;
            }
          };
      edits
          .getValue()
          .keySet()
          .forEach(id -> Optional.ofNullable(fragmentsByStream.get(id)).ifPresent(endPlan));
      if (applyEdits(members, edits.getValue().values())
          || (parts != null && parts.getEpochs().contains(epoch))) {
        Map<List<Integer>, OpenFragment> ended = fragments;
        fragments = new LinkedHashMap<>();
        fragmentsByStream.clear();
        for (List<Integer> sorted : groupMembers(members.values(), parts, epoch)) {
          List<Integer> streamIds =
              lists.computeIfAbsent(sorted, _ -> oldLists.getOrDefault(sorted, sorted));
          OpenFragment fragment =
              Objects.requireNonNullElse(
                  ended.remove(streamIds), new OpenFragment(streamIds, epoch));
          fragments.put(streamIds, fragment);
          streamIds.forEach(streamId -> fragmentsByStream.put(streamId, fragment));
        }
        ended.values().forEach(endPlan);
      }
    }
    return plans;
  }

  /** Returns true if a member comes, goes or gets other inputs. */
  private static boolean applyEdits(Map<Integer, Member> members, Collection<Member> edits) {
    boolean isRewired = false;
    for (Member member : edits) {
      Member old =
          member.revision() == null
              ? members.remove(member.streamId())
              : members.put(member.streamId(), member);
      isRewired |= old == null || !hasSameInputs(old, member);
    }
    return isRewired;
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
