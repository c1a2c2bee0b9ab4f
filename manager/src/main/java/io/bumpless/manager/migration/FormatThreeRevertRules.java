package io.bumpless.manager.migration;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeOrder;
import io.bumpless.manager.state.RevertRules;

/** A revert of log format 3 overtakes every change of its regions, whatever that edits. */
class FormatThreeRevertRules implements RevertRules {
  @Override
  public boolean isOverlapping(Change revert, Change other, ChangeOrder order) {
    return new RegionLocks(order).shareRegion(other, revert);
  }
}
