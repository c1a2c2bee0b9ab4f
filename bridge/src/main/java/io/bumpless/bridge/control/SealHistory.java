package io.bumpless.bridge.control;

import io.bumpless.client.substation.SealedInput;
import io.bumpless.model.Timing;
import io.bumpless.protocol.substation.TickRanges;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Whose inputs one station's recent ticks have. The gateways seal at most one input for a tick, so
 * this elects the bridge that may execute the tick's command, whatever the links and clocks do.
 */
final class SealHistory {
  /** A gateway can hold an answer back for 250 ms while the tick's command is late. */
  private static final long MAX_ANSWER_DELAY_US = 500_000;

  private static final long ANSWER_TIMEOUT_US = 3_000_000;
  private static final long RETENTION_US = 3_600_000_000L;

  private final Timing timing;
  private final TakeoverDelay takeoverDelay;

  /** The ticks that are known to have no other bridge's input. */
  private final TickRanges exclusiveTicks = new TickRanges();

  /** The Unix time at which the command of each own tick is late. */
  private final NavigableMap<Long, Long> ownDeadlinesUs = new TreeMap<>();

  private long newestTick = -1;
  private long lastInputTick = -1;
  private long takeoverTick = Long.MAX_VALUE;
  private long deadlineUs;

  SealHistory(Timing timing, RandomGenerator random) {
    this.timing = timing;
    takeoverDelay = new TakeoverDelay(timing, random);
  }

  void recordSeal(long tick, SealedInput input, long tickDeadlineUs) {
    takeoverDelay.recordSeal(tick, input);
    if (newestTick < 0 || input == SealedInput.OTHER) {
      takeoverTick = Math.max(newestTick, tick) + takeoverDelay.drawDelayTicks();
      exclusiveTicks.removeRange(0, Math.max(1, tick - timing.countTicks(RETENTION_US)));
    }
    if (input != SealedInput.OTHER) {
      exclusiveTicks.addRange(tick, tick + 1);
    }
    if (input == SealedInput.OWN) {
      ownDeadlinesUs.put(tick, timing.getStartUs(tick) + tickDeadlineUs);
      ownDeadlinesUs.headMap(tick - timing.countTicks(tickDeadlineUs)).clear();
    }
    if (tick > newestTick) {
      newestTick = tick;
      deadlineUs = tickDeadlineUs;
    }
  }

  void recordInput(long tick) {
    lastInputTick = tick;
  }

  /**
   * Returns true if no other bridge seems to send inputs, so that this one should. It starts only
   * on recent answers, which it lacks after a pause. It continues through a stall of the cluster,
   * so that its standby sees no empty ticks, but not for long: if only this bridge gets no answers,
   * it keeps the ticks from one that could execute their commands.
   */
  boolean isWithoutSender(long nowUs) {
    boolean isSending = nowUs <= timing.getStartUs(lastInputTick + 1) + MAX_ANSWER_DELAY_US;
    return newestTick >= takeoverTick
        && getAnswerDelayUs(nowUs) <= (isSending ? ANSWER_TIMEOUT_US : MAX_ANSWER_DELAY_US);
  }

  /** Returns true if the gateways have answered a recent tick. */
  boolean isAnswered(long nowUs) {
    return getAnswerDelayUs(nowUs) <= ANSWER_TIMEOUT_US;
  }

  long getDeadlineUs() {
    return deadlineUs;
  }

  /** Returns until when this bridge may execute the command of {@code tick}; never, if not own. */
  long getAuthorizationEndUs(long tick) {
    return ownDeadlinesUs.getOrDefault(tick, Long.MIN_VALUE);
  }

  /** Returns true if no other bridge can have executed a command of these ticks, inclusive. */
  boolean isExclusive(long firstTick, long lastTick) {
    return exclusiveTicks.findMissingTick(firstTick) > lastTick;
  }

  private long getAnswerDelayUs(long nowUs) {
    return nowUs - timing.getStartUs(newestTick + 1) - deadlineUs;
  }
}
