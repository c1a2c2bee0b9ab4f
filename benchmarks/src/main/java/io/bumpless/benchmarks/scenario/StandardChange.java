package io.bumpless.benchmarks.scenario;

import java.util.Locale;

/** The changes that a generated scenario can contain. */
public enum StandardChange {
  SWAP_50,
  ADD_25,
  REMOVE_20,
  SWAP_ALL,
  SWAP_LARGEST,
  MOVE_LARGEST,
  MIGRATE_LARGEST,
  SWAP_50_AND_MOVE;

  /** Slow enough for a small machine to finish a move or migration before the next change. */
  private static final int ASSUMED_STATE_MIB_PER_S = 64;

  /** Returns the change's id in scenarios and on the command line, such as {@code swap-50}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  void editGrid(Grid grid) {
    switch (this) {
      case SWAP_50 -> grid.upgradeComponents(50);
      case ADD_25 -> grid.addProtectionStages(25);
      case REMOVE_20 -> grid.removeAggregators(20);
      case SWAP_ALL -> grid.getComponentNames().forEach(grid::upgradeComponent);
      case SWAP_LARGEST -> grid.upgradeComponent(Grid.LARGEST_COMPONENT);
      case MOVE_LARGEST -> {
        grid.upgradeComponent(Grid.LARGEST_COMPONENT);
        grid.moveComponent(Grid.LARGEST_COMPONENT);
      }
      case SWAP_50_AND_MOVE -> {
        SWAP_50.editGrid(grid);
        MOVE_LARGEST.editGrid(grid);
      }
      case MIGRATE_LARGEST -> grid.migrateComponent(Grid.LARGEST_COMPONENT);
    }
  }

  /** Returns the time that a scenario allows this change for copying state. */
  int getCopyTimeS(GridOptions options) {
    boolean copiesState =
        this == MOVE_LARGEST || this == MIGRATE_LARGEST || this == SWAP_50_AND_MOVE;
    return copiesState ? options.largestStateMib / ASSUMED_STATE_MIB_PER_S : 0;
  }
}
