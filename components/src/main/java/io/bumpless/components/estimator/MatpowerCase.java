package io.bumpless.components.estimator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The topology of a MATPOWER case, format version 2.
 *
 * @param busIndexes the row index of each bus number
 */
record MatpowerCase(Map<Integer, Integer> busIndexes, List<Branch> branches) {

  /** A line or transformer between two bus indexes, in per unit. The tap is at its from end. */
  record Branch(
      int fromBus,
      int toBus,
      double resistance,
      double reactance,
      double chargingSusceptance,
      double tapRatio,
      double shiftDegrees,
      boolean isInService) {}

  /** Returns this case with the branches of {@code statuses} in service, since they can close. */
  MatpowerCase enableBranches(List<BranchStatus> statuses) {
    List<Branch> enabled = new ArrayList<>(branches);
    for (BranchStatus status : statuses) {
      Branch branch = branches.get(status.branchIndex());
      if (branch.resistance == 0 && branch.reactance == 0) {
        throw new IllegalArgumentException(
            "branch_status names row " + (status.branchIndex() + 1) + ", which has no impedance");
      }
      enabled.set(
          status.branchIndex(),
          new Branch(
              branch.fromBus,
              branch.toBus,
              branch.resistance,
              branch.reactance,
              branch.chargingSusceptance,
              branch.tapRatio,
              branch.shiftDegrees,
              true));
    }
    return new MatpowerCase(busIndexes, enabled);
  }

  int getBusIndex(int busNumber) {
    Integer index = busIndexes.get(busNumber);
    if (index == null) {
      throw new IllegalArgumentException("mpc.bus has no bus " + busNumber);
    }
    return index;
  }
}
