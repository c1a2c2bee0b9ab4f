package io.bumpless.model;

/**
 * When a component steps, and when its delayed consumers see the output. A tick at which it steps
 * is a release tick.
 *
 * @param periodTicks above 1, the component is slow
 * @param phaseTicks the remainder of each release tick by {@code periodTicks}
 * @param latencyTicks from a release tick to the tick at which its output is due
 */
public record StepRate(int periodTicks, int phaseTicks, int latencyTicks) {
  public static final StepRate EVERY_TICK = new StepRate(1, 0, 1);

  public boolean hasLongPeriod() {
    return periodTicks > 1;
  }

  /** Returns by how many ticks a replica that is on time can be behind the fast ones. */
  public int countSlackTicks() {
    return hasLongPeriod() ? latencyTicks : 0;
  }

  public boolean isReleaseTick(long tick) {
    return Math.floorMod(tick, periodTicks) == phaseTicks;
  }

  /** Returns the first release tick from {@code tick} on. */
  public long findReleaseTick(long tick) {
    return tick + Math.floorMod(phaseTicks - tick, periodTicks);
  }
}
