package io.bumpless.manager.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.WorkerAssignment.Revision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The regions of one deployment. It is immutable. Swaps, moves and most cuts change no edge, so the
 * map of the next deployment only replaces the entries that they edit.
 */
public final class RegionMap {
  public static final RegionMap EMPTY = create(Deployment.EMPTY);

  private static final long NO_POSITION = -1;

  private final Deployment deployment;
  private final List<Region> regions;

  /** The index of the region of each component and group, and its own index in that region. */
  private final Long2LongHashMap positionsById;

  private RegionMap(Deployment deployment, List<Region> regions, Long2LongHashMap positionsById) {
    this.deployment = deployment;
    this.regions = regions;
    this.positionsById = positionsById;
  }

  static RegionMap create(Deployment deployment) {
    List<Region> regions = Region.findAll(deployment);
    Long2LongHashMap positionsById = new Long2LongHashMap(NO_POSITION);
    for (int regionIndex = 0; regionIndex < regions.size(); regionIndex++) {
      Region region = regions.get(regionIndex);
      long position = (long) regionIndex << Integer.SIZE;
      for (int index = 0; index < region.groups().size(); index++) {
        positionsById.put(region.groups().get(index).groupId(), position | index);
      }
      for (int index = 0; index < region.components().size(); index++) {
        positionsById.put(region.components().get(index).streamId(), position | index);
      }
    }
    return new RegionMap(deployment, regions, positionsById);
  }

  /** Returns the regions of {@code next}. If no edge differs, the unedited ones are shared. */
  public RegionMap updateTo(Deployment next) {
    int[] streamIds = IdMap.findChangedIds(deployment.components(), next.components());
    int[] groupIds = IdMap.findChangedIds(deployment.groups(), next.groups());
    if (!matchEntries(
            streamIds, deployment.components(), next.components(), RegionMap::hasSameInputs)
        || !matchEntries(groupIds, deployment.groups(), next.groups(), GroupPlan::hasSameStreams)) {
      return create(next);
    }
    List<Region> updated = new ArrayList<>(regions);
    Map<Integer, Region> copiesByIndex = new HashMap<>();
    IntFunction<Region> copies =
        id -> copiesByIndex.computeIfAbsent(getRegionIndex(id), this::copyRegion);
    for (int id : streamIds) {
      copies.apply(id).components().set((int) positionsById.get(id), next.getComponent(id));
    }
    for (int id : groupIds) {
      copies.apply(id).groups().set((int) positionsById.get(id), next.groups().get(id));
    }
    copiesByIndex.forEach(updated::set);
    return new RegionMap(next, updated, positionsById);
  }

  /** Returns true only if the same components and groups are connected by the same edges. */
  @SuppressWarnings("ReferenceEquality")
  public boolean hasSameEdges(RegionMap other) {
    return positionsById == other.positionsById;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  /** Returns the regions by ascending identifier. */
  public List<Region> getRegions() {
    return regions;
  }

  /** Returns the region of a component or group, or null if there is none with {@code id}. */
  public @Nullable Region findRegion(int id) {
    return positionsById.containsKey(id) ? regions.get(getRegionIndex(id)) : null;
  }

  public Region getRegion(int id) {
    return requireNonNull(findRegion(id));
  }

  private int getRegionIndex(int id) {
    return (int) (positionsById.get(id) >> Integer.SIZE);
  }

  private Region copyRegion(int index) {
    Region region = regions.get(index);
    return new Region(new ArrayList<>(region.groups()), new ArrayList<>(region.components()));
  }

  private static <T> boolean matchEntries(
      int[] ids,
      SortedMap<Integer, T> before,
      SortedMap<Integer, T> after,
      BiPredicate<T, T> isEquivalent) {
    return Arrays.stream(ids)
        .allMatch(
            id -> {
              T first = before.get(id);
              T second = after.get(id);
              return first != null && second != null && isEquivalent.test(first, second);
            });
  }

  private static boolean hasSameInputs(DeployedComponent first, DeployedComponent second) {
    return first.revisions().equals(second.revisions())
        || listInputs(first).equals(listInputs(second));
  }

  private static List<List<Integer>> listInputs(DeployedComponent component) {
    return component.revisions().stream().map(Revision::inputStreamIds).distinct().toList();
  }
}
