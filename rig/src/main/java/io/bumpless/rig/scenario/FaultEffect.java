package io.bumpless.rig.scenario;

/** What a fault does to its nodes. */
public sealed interface FaultEffect {
  /** The data directory on which a killed node restarts. */
  enum Disk {
    CURRENT,
    EMPTY,
    STALE
  }

  /** SIGKILL, and then a restart. */
  record Kill(Disk disk) implements FaultEffect {}

  /** SIGSTOP, and then SIGCONT. */
  record Pause() implements FaultEffect {}

  /**
   * Short pauses at random times, as on a contended virtual machine. {@code scale} multiplies their
   * share.
   */
  record Stall(double scale) implements FaultEffect {}

  /** A jump of the wall clock. */
  record ClockSkew(long offsetUs) implements FaultEffect {}

  /** A fault of the nodes' traffic. */
  sealed interface LinkEffect extends FaultEffect {}

  /** The nodes reach only each other. If {@code isOneWay}, they still receive from all. */
  record Partition(boolean isOneWay) implements LinkEffect {}

  /** Each node's link gets a delay and a rate limit, which may be infinite, in each direction. */
  record SlowLink(long delayUs, double mbitPerSecond) implements LinkEffect {}

  default boolean needsDiskCopy() {
    return this instanceof Kill(Disk disk) && disk == Disk.STALE;
  }

  /** Returns the name that scenario and history files use. */
  default String getName() {
    return switch (this) {
      case Kill(Disk disk) ->
          switch (disk) {
            case CURRENT -> "kill";
            case EMPTY -> "wipe";
            case STALE -> "stale_disk";
          };
      case Pause _ -> "pause";
      case Stall _ -> "stall";
      case ClockSkew _ -> "clock_skew";
      case Partition _ -> "partition";
      case SlowLink _ -> "slow_link";
    };
  }
}
