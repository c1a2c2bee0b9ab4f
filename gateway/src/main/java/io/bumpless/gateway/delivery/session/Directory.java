package io.bumpless.gateway.delivery.session;

import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupLocation;
import io.bumpless.protocol.SubstationReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The group and gateways of every substation of the cluster, as of this gateway's assignment. */
final class Directory {
  private final Map<String, GroupLocation> groupsBySubstation = new HashMap<>();
  private List<GroupLocation> groups = List.of();
  private long version;
  private long changeVersion;

  /** Returns the version of the last assignment that changed a location. */
  long getChangeVersion() {
    return changeVersion;
  }

  /** Returns true if a location changed. */
  boolean applyAssignment(GatewayAssignment assignment, long assignmentVersion) {
    version = assignmentVersion;
    if (changeVersion != 0 && hasSameLocations(assignment.directory())) {
      return false;
    }
    changeVersion = version;
    groups = assignment.directory();
    groupsBySubstation.clear();
    for (GroupLocation group : groups) {
      for (String substation : group.substations()) {
        groupsBySubstation.put(substation, group);
      }
    }
    return true;
  }

  SubstationReply.Locations locateSubstations(List<String> substations) {
    Map<Integer, GroupLocation> located = new TreeMap<>();
    List<String> unknown = new ArrayList<>();
    for (String substation : substations) {
      GroupLocation group = groupsBySubstation.get(substation);
      if (group == null) {
        unknown.add(substation);
      } else {
        located
            .computeIfAbsent(
                group.groupId(), id -> new GroupLocation(id, group.gateways(), new ArrayList<>()))
            .substations()
            .add(substation);
      }
    }
    return new SubstationReply.Locations(version, List.copyOf(located.values()), unknown);
  }

  /** Avoids the generated equals of records, whose first call would stall the event loop. */
  private boolean hasSameLocations(List<GroupLocation> others) {
    boolean isSame = others.size() == groups.size();
    for (int index = 0; isSame && index < groups.size(); index++) {
      isSame =
          groups.get(index).groupId() == others.get(index).groupId()
              && groups.get(index).gateways().equals(others.get(index).gateways())
              && groups.get(index).substations().equals(others.get(index).substations());
    }
    return isSame;
  }
}
