package io.bumpless.rig.run;

import io.bumpless.rig.scenario.Scenario;
import java.util.Set;

/**
 * How the rig plays the substations.
 *
 * @param connectionPerSubstation gives each substation its own client, as in the field
 */
public record RunOptions(boolean connectionPerSubstation, Shard shard) {
  public static final RunOptions DEFAULT = new RunOptions(false, Shard.WHOLE);

  /** Returns the substations of {@code scenario} that this rig feeds, also those added later. */
  Set<String> selectSubstations(Scenario scenario) {
    return shard.selectNames(scenario.getSubstations());
  }
}
