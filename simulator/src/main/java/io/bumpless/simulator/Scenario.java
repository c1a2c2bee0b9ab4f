package io.bumpless.simulator;

import java.util.List;

/** What happens in a run, and what it may cost. No scenario may cost a right answer. */
enum Scenario {
  /** Changes only. No cycle may be missed. */
  NO_FAULT,

  /** Each fault starts once the cluster reports that it has recovered. No cycle may be missed. */
  SINGLE_FAULTS,

  /** The same with lost disks only, and then a power loss everywhere. */
  DISK_LOSSES,

  /** One worker has wrong memory. No cycle may be missed. */
  WRONG_MEMORY,

  /** One worker has wrong memory while other nodes fail, one at a time. */
  WRONG_MEMORY_AND_FAULTS,

  /** Overlapping faults, total outages, and components with one replica. */
  MULTIPLE_FAULTS,

  /** A version shows a defect after its activation. No other region may miss a cycle. */
  DEFECTIVE_VERSION,

  /** The workers cannot keep up for a long time. The backlog must stay bounded. */
  OVERLOAD;

  private static final List<Scenario> BY_LAST_DIGIT =
      List.of(
          NO_FAULT,
          SINGLE_FAULTS,
          DISK_LOSSES,
          WRONG_MEMORY,
          WRONG_MEMORY_AND_FAULTS,
          DEFECTIVE_VERSION,
          OVERLOAD,
          MULTIPLE_FAULTS,
          MULTIPLE_FAULTS,
          MULTIPLE_FAULTS);

  static Scenario selectBySeed(long seed) {
    return BY_LAST_DIGIT.get(Math.floorMod(seed, BY_LAST_DIGIT.size()));
  }

  void runOn(Testbed testbed, Disturbance disturbance) {
    switch (this) {
      case NO_FAULT -> new FaultScenario(testbed, disturbance, 1).runWithoutFaults();
      case SINGLE_FAULTS -> new FaultScenario(testbed, disturbance, 2).runSingleFaults();
      case DISK_LOSSES -> new FaultScenario(testbed, disturbance, 2).runDiskLosses();
      case WRONG_MEMORY -> new FaultScenario(testbed, disturbance, 3).runWrongMemory(false);
      case WRONG_MEMORY_AND_FAULTS ->
          new FaultScenario(testbed, disturbance, 3).runWrongMemory(true);
      case MULTIPLE_FAULTS -> new FaultScenario(testbed, disturbance, 1).runMultipleFaults();
      case DEFECTIVE_VERSION -> new DefectScenario(testbed, disturbance).run();
      case OVERLOAD -> new OverloadScenario(testbed).run();
    }
  }
}
