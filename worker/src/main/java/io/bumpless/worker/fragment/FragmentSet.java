package io.bumpless.worker.fragment;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The fragments of one region on this worker. It rebuilds them one {@link Scope} at a time. */
public final class FragmentSet {
  /** The fragments that were built for the components of one {@link FragmentGroup}. */
  private static final class BuiltGroup {
    final List<Integer> streamIds;
    final List<Fragment> fragments = new ArrayList<>();

    BuiltGroup(List<Integer> streamIds) {
      this.streamIds = streamIds;
    }
  }

  /**
   * What must be rebuilt at once, so that no two fragments step one replica. It has several groups
   * only after a plan has regrouped components.
   */
  public static final class Scope {
    private final List<Integer> streamIds = new ArrayList<>();
    private final List<FragmentGroup> planned = new ArrayList<>();
    private final Set<BuiltGroup> built = new LinkedHashSet<>();

    /** Returns the components of the planned groups, and those that only built ones have. */
    public List<Integer> getStreamIds() {
      return streamIds;
    }

    public List<Fragment> listFragments() {
      return built.stream().flatMap(group -> group.fragments.stream()).toList();
    }
  }

  private final ReplicaServices services;
  private final FragmentHost host;
  private final Set<Fragment> fragments = new LinkedHashSet<>();
  private final Int2ObjectHashMap<BuiltGroup> builtGroupsByStream = new Int2ObjectHashMap<>();
  private final Set<BuiltGroup> incompleteGroups = new LinkedHashSet<>();

  public FragmentSet(ReplicaServices services, FragmentHost host) {
    this.services = services;
    this.host = host;
  }

  public Collection<Fragment> getFragments() {
    return fragments;
  }

  /** Returns the fragments of the group of {@code streamId}, oldest first. */
  public List<Fragment> getFragments(int streamId) {
    BuiltGroup group = builtGroupsByStream.get(streamId);
    return group == null ? List.of() : group.fragments;
  }

  /** Returns one component of each group that lacks a state, or runs a plan in several pieces. */
  public List<Integer> listIncompleteStreamIds() {
    return incompleteGroups.stream().map(group -> group.streamIds.getFirst()).toList();
  }

  /** Returns the scope of {@code streamId}, given the planned group of each component. */
  public Scope findScope(int streamId, IntFunction<@Nullable FragmentGroup> plannedGroups) {
    Scope scope = new Scope();
    IntHashSet visitedIds = new IntHashSet();
    Queue<Integer> frontier = new ArrayDeque<>(List.of(streamId));
    while (!frontier.isEmpty()) {
      int nextId = frontier.remove();
      if (visitedIds.contains(nextId)) {
        continue;
      }
      FragmentGroup planned = plannedGroups.apply(nextId);
      if (planned != null) {
        scope.planned.add(planned);
      }
      for (Integer memberId : planned == null ? List.of(nextId) : planned.streamIds()) {
        visitedIds.add(memberId);
        scope.streamIds.add(memberId);
        BuiltGroup built = builtGroupsByStream.get(memberId);
        if (built != null && scope.built.add(built)) {
          frontier.addAll(built.streamIds);
        }
      }
    }
    return scope;
  }

  /**
   * Makes the fragments of {@code scope} match its plans and the ticks of its replicas. None may be
   * in the middle of a tick, except in a slow step. Such a fragment stays as it is.
   *
   * @param discarded no fragment takes over the input frames of these replicas
   * @return true if a fragment was added or closed
   */
  public boolean rebuild(
      Scope scope, IntFunction<@Nullable Replica> replicas, Set<Replica> discarded) {
    Set<Fragment> unplanned = new LinkedHashSet<>(scope.listFragments());
    List<Fragment> stepping = unplanned.stream().filter(Fragment::isInSlowStep).toList();
    stepping.forEach(unplanned::remove);
    Map<PlanSplitter.Piece, Fragment> reusable = new HashMap<>();
    for (Fragment fragment : unplanned) {
      if (discarded.isEmpty() || Collections.disjoint(discarded, fragment.getReplicas())) {
        reusable.put(PlanSplitter.Piece.of(fragment), fragment);
      }
    }
    scope.built.forEach(incompleteGroups::remove);
    scope.streamIds.forEach(builtGroupsByStream::remove);

    // A fragment must be known to stay before another can take over its subscriptions.
    Map<BuiltGroup, Map<PlanSplitter.Piece, WorkerAssignment.FragmentPlan>> missing =
        new LinkedHashMap<>();
    for (FragmentGroup planned : scope.planned) {
      PlanSplitter splitter = new PlanSplitter(planned, services.epochs(), replicas);
      BuiltGroup group = addGroup(planned, splitter.isComplete());
      missing.put(group, keepFragments(group, splitter.getPlansByPiece(), reusable));
      group.fragments.forEach(unplanned::remove);
    }
    stepping.forEach(this::addSteppingGroup);
    Map<PlanSplitter.Piece, Fragment> predecessors = new HashMap<>();
    for (Fragment fragment : unplanned) {
      PlanSplitter.Piece piece = PlanSplitter.Piece.of(fragment);
      if (reusable.containsKey(piece)) {
        predecessors.put(piece.keepFirstStep(), fragment);
      }
    }
    missing.forEach((group, plansByPiece) -> addFragments(group, plansByPiece, predecessors));
    for (Fragment fragment : unplanned) {
      fragment.close();
      fragments.remove(fragment);
    }
    missing.keySet().forEach(group -> group.fragments.forEach(Fragment::updateTicks));
    return !unplanned.isEmpty() || !missing.values().stream().allMatch(Map::isEmpty);
  }

  /** Passes on new activation ticks, and queues the fragments that are ready. */
  public void updateTicks() {
    fragments.forEach(Fragment::updateTicks);
  }

  /** Like the other overload, for the group of {@code streamId}. */
  public void updateTicks(int streamId) {
    getFragments(streamId).forEach(Fragment::updateTicks);
  }

  private BuiltGroup addGroup(FragmentGroup planned, boolean isComplete) {
    BuiltGroup group = new BuiltGroup(planned.streamIds());
    planned.streamIds().forEach(streamId -> builtGroupsByStream.put(streamId, group));
    if (!isComplete) {
      incompleteGroups.add(group);
    }
    return group;
  }

  private void addSteppingGroup(Fragment fragment) {
    int streamId = fragment.getReplicas().getFirst().getStreamId();
    BuiltGroup group = new BuiltGroup(List.of(streamId));
    group.fragments.add(fragment);
    builtGroupsByStream.put(streamId, group);
  }

  /** Moves matching fragments from {@code reusable} to {@code group}. Returns the other pieces. */
  private static Map<PlanSplitter.Piece, WorkerAssignment.FragmentPlan> keepFragments(
      BuiltGroup group,
      Map<PlanSplitter.Piece, WorkerAssignment.FragmentPlan> plansByPiece,
      Map<PlanSplitter.Piece, Fragment> reusable) {
    Map<PlanSplitter.Piece, WorkerAssignment.FragmentPlan> missing = new LinkedHashMap<>();
    plansByPiece.forEach(
        (piece, plan) -> {
          Fragment fragment = reusable.remove(piece);
          if (fragment == null) {
            missing.put(piece, plan);
          } else {
            fragment.applyPlan(plan);
            group.fragments.add(fragment);
          }
        });
    return missing;
  }

  private void addFragments(
      BuiltGroup group,
      Map<PlanSplitter.Piece, WorkerAssignment.FragmentPlan> plansByPiece,
      Map<PlanSplitter.Piece, Fragment> predecessors) {
    plansByPiece.forEach(
        (piece, plan) -> {
          Fragment predecessor = predecessors.get(piece.keepFirstStep());
          Fragment fragment =
              new Fragment(services, host, plan, piece.revisions(), piece.tick(), predecessor);
          group.fragments.add(fragment);
          fragments.add(fragment);
        });
    group.fragments.sort(Comparator.comparingLong(Fragment::getNextTick));
  }
}
