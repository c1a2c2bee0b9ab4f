package io.bumpless.rig.run;

/**
 * How the rig plays the substations.
 *
 * @param connectionPerSubstation gives each substation its own client, as in the field
 * @param shardIndex which of {@code shardCount} load generators this is, from 0
 */
public record RunOptions(boolean connectionPerSubstation, int shardIndex, int shardCount) {
  public static final RunOptions DEFAULT = new RunOptions(false, 0, 1);

  boolean isInShard(String substation) {
    return Math.floorMod(substation.hashCode(), shardCount) == shardIndex;
  }
}
