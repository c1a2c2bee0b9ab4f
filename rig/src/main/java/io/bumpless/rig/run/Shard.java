package io.bumpless.rig.run;

import io.bumpless.model.SubstationSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The share of the substations that one of several load generators feeds.
 *
 * @param index which of {@code count} load generators this is, from 0
 * @param isByGroup keeps the substations of a declared group together, as a concentrator does
 */
public record Shard(int index, int count, boolean isByGroup) {
  public static final Shard WHOLE = new Shard(0, 1, false);

  /** Returns the names in this shard. The first entry of a name in {@code substations} decides. */
  Set<String> selectNames(List<SubstationSpec> substations) {
    Map<String, Integer> indexesByGroup = new HashMap<>();
    Set<String> seenNames = new HashSet<>();
    Set<String> selectedNames = new LinkedHashSet<>();
    for (SubstationSpec substation : substations) {
      int key =
          isByGroup && substation.group() != null
              ? indexesByGroup.computeIfAbsent(substation.group(), _ -> indexesByGroup.size())
              : substation.name().hashCode();
      if (seenNames.add(substation.name()) && Math.floorMod(key, count) == index) {
        selectedNames.add(substation.name());
      }
    }
    return selectedNames;
  }
}
