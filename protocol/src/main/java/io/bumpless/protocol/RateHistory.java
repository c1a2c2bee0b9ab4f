package io.bumpless.protocol;

import io.bumpless.model.StepRate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rates of a component since it last switched between fast and slow, as far as their outputs
 * can still be due. An output keeps the latency under which it was computed.
 *
 * @param entries ascending; empty for a component that has never been slow
 */
public record RateHistory(List<Entry> entries) {
  public static final RateHistory EMPTY = new RateHistory(List.of());

  /** The result of {@link #findReleaseTick} if no output is due. */
  public static final long NO_TICK = -1;

  /** A rate, until the start of the next entry. */
  public record Entry(Epoch start, StepRate rate) {}

  public StepRate getNewestRate() {
    return entries.isEmpty() ? StepRate.EVERY_TICK : entries.getLast().rate;
  }

  public boolean hasLongPeriod() {
    return getNewestRate().hasLongPeriod();
  }

  /** Returns this history with the activation ticks that it lacks, by the number of their epoch. */
  public RateHistory resolveTicks(LongUnaryOperator activationTicks) {
    return isResolved()
        ? this
        : mapStarts(
            start ->
                start.activationTick() == Epoch.NOT_ACTIVATED
                    ? new Epoch(start.number(), activationTicks.applyAsLong(start.number()))
                    : start);
  }

  /** Follows a change that gets another number before it is committed. */
  public RateHistory renumberEpoch(long oldNumber, long newNumber) {
    return mapStarts(
        start -> start.number() == oldNumber ? new Epoch(newNumber, Epoch.NOT_ACTIVATED) : start);
  }

  /** Returns the history of a revision of {@code epoch} that has {@code rate}. */
  public RateHistory appendRate(long epoch, StepRate rate) {
    if (rate.equals(getNewestRate())) {
      return this;
    }
    List<Entry> appended =
        new ArrayList<>(hasLongPeriod() && rate.hasLongPeriod() ? entries : List.of());
    while (appended.size() > 1
        && appended.get(1).start.activationTick() + appended.getFirst().rate.latencyTicks()
            <= appended.getLast().start.activationTick()) {
      appended.removeFirst();
    }
    appended.add(new Entry(new Epoch(epoch, Epoch.NOT_ACTIVATED), rate));
    return new RateHistory(appended);
  }

  /** Returns the rate of an output of {@code epoch}, or null if that precedes this history. */
  public @Nullable StepRate findRate(long epoch) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).start.number() <= epoch) {
        return entries.get(index).rate;
      }
    }
    return entries.isEmpty() ? StepRate.EVERY_TICK : null;
  }

  /** Returns the newest release tick of a slow component whose output is due at {@code dueTick}. */
  public long findReleaseTick(long dueTick) {
    return findReleaseTick(dueTick, Long.MAX_VALUE);
  }

  /** Like the other overload, among the ticks before {@code limitTick}. */
  public long findReleaseTick(long dueTick, long limitTick) {
    long endTick = limitTick;
    for (Entry entry : entries.reversed()) {
      long tick = dueTick - entry.rate.latencyTicks();
      if (tick >= entry.start.activationTick()
          && tick < endTick
          && entry.rate.isReleaseTick(tick)) {
        return tick;
      }
      endTick = Math.min(limitTick, entry.start.activationTick());
    }
    return NO_TICK;
  }

  /** Returns true if a delayed consumer can expect an output at {@code tick}. */
  public boolean isDueAt(long tick) {
    return !hasLongPeriod() || findReleaseTick(tick) != NO_TICK;
  }

  /** Returns the tick from which a slow component has been slow, or {@link Epoch#NOT_ACTIVATED}. */
  public long findFirstTick() {
    return entries.getFirst().start.activationTick();
  }

  /** Returns the first release tick from {@code minTick} on that is due from {@code dueTick} on. */
  public long findFirstPendingTick(long minTick, long dueTick) {
    long firstTick = Long.MAX_VALUE;
    long endTick = Long.MAX_VALUE;
    for (Entry entry : entries.reversed()) {
      long startTick = entry.start.activationTick();
      if (startTick != Epoch.NOT_ACTIVATED) {
        long fromTick = Math.max(Math.max(minTick, startTick), dueTick - entry.rate.latencyTicks());
        long tick = entry.rate.findReleaseTick(fromTick);
        firstTick = tick < endTick ? tick : firstTick;
      }
      endTick = startTick;
    }
    return firstTick;
  }

  private boolean isResolved() {
    return entries.isEmpty() || entries.getLast().start.activationTick() != Epoch.NOT_ACTIVATED;
  }

  private RateHistory mapStarts(UnaryOperator<Epoch> mapper) {
    return entries.isEmpty()
        ? this
        : new RateHistory(
            entries.stream()
                .map(entry -> new Entry(mapper.apply(entry.start), entry.rate))
                .toList());
  }
}
