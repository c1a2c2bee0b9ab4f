package io.bumpless.model;

/**
 * The tick rate and the time limits of a cycle. Tick t starts at Unix time t / rateHz seconds.
 *
 * @param deadlineUs limit from the start of a tick to the command's arrival at the substation
 * @param inputWaitUs time after the start of a tick from which an input may be refused
 * @param recoveryTimeS limit from the restart of all nodes until cycles are on time again; 0 stands
 *     for the default
 */
public record Timing(int rateHz, long deadlineUs, long inputWaitUs, @Since(4) int recoveryTimeS) {
  public static final int DEFAULT_RECOVERY_TIME_S = 20;

  /** Stands in before the first network. No valid network has it. */
  public static final Timing NONE = new Timing(1, 0, 0);

  private static final long MICROSECONDS_PER_SECOND = 1_000_000;

  private static final int MIN_WINDOW_TICKS = 4;

  /** No deadline lets a gateway hold a command for longer. */
  public static final long MAX_COMMAND_HOLD_US = 2_000;

  private static final int MIN_HOLDS_PER_DEADLINE = 50;

  public Timing {
    recoveryTimeS = recoveryTimeS == 0 ? DEFAULT_RECOVERY_TIME_S : recoveryTimeS;
  }

  public Timing(int rateHz, long deadlineUs, long inputWaitUs) {
    this(rateHz, deadlineUs, inputWaitUs, DEFAULT_RECOVERY_TIME_S);
  }

  /** Returns the tick that contains {@code unixUs}. */
  public long getTickAt(long unixUs) {
    return unixUs * rateHz / MICROSECONDS_PER_SECOND;
  }

  /** Returns the first Unix microsecond of {@code tick}. */
  public long getStartUs(long tick) {
    return Math.ceilDiv(tick * MICROSECONDS_PER_SECOND, rateHz);
  }

  /** Returns the count of ticks that cover {@code durationUs}. */
  public long countTicks(long durationUs) {
    return Math.ceilDiv(durationUs * rateHz, MICROSECONDS_PER_SECOND);
  }

  /** Returns for how long a gateway may hold a command, to send it together with others. */
  public long computeMaxCommandHoldUs() {
    return Math.min(MAX_COMMAND_HOLD_US, deadlineUs / MIN_HOLDS_PER_DEADLINE);
  }

  /** Returns the time from the start of a tick after which no timely command is held. */
  public long computeCommandHoldEndUs() {
    return deadlineUs - deadlineUs / 4;
  }

  /**
   * Returns how many ticks of a group may be undecided. Stored seal records depend on this value,
   * because a change in one takes effect that many ticks later.
   */
  public int countSealingWindowTicks() {
    return Math.max(MIN_WINDOW_TICKS, rateHz);
  }
}
