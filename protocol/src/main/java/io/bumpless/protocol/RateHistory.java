package io.bumpless.protocol;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.StepRate;
import java.util.ArrayList;
import java.util.List;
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

  /**
   * A rate, until the start of the next entry.
   *
   * @param start null for the epoch of the revision that contains this history, until {@link
   *     #resolveStart}
   */
  public record Entry(@Nullable Epoch start, StepRate rate) {
    Epoch getStart() {
      return requireNonNull(start, "start");
    }
  }

  public boolean hasLongPeriod() {
    return !entries.isEmpty() && entries.getLast().rate.hasLongPeriod();
  }

  /** Returns this history as part of a revision of {@code epoch}. The methods below need that. */
  public RateHistory resolveStart(Epoch epoch) {
    if (entries.isEmpty() || entries.getLast().start != null) {
      return this;
    }
    List<Entry> resolved = new ArrayList<>(entries);
    resolved.add(new Entry(epoch, resolved.removeLast().rate));
    return new RateHistory(resolved);
  }

  /** Returns the history of the next revision, which has {@code rate}. */
  public RateHistory appendRate(StepRate rate) {
    if (rate.equals(entries.isEmpty() ? StepRate.EVERY_TICK : entries.getLast().rate)) {
      return this;
    }
    List<Entry> appended =
        new ArrayList<>(hasLongPeriod() && rate.hasLongPeriod() ? entries : List.of());
    while (appended.size() > 1
        && appended.get(1).getStart().activationTick() + appended.getFirst().rate.latencyTicks()
            <= appended.getLast().getStart().activationTick()) {
      appended.removeFirst();
    }
    appended.add(new Entry(null, rate));
    return new RateHistory(appended);
  }

  /** Returns the rate of an output of {@code epoch}, or null if that precedes this history. */
  public @Nullable StepRate findRate(long epoch) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).getStart().number() <= epoch) {
        return entries.get(index).rate;
      }
    }
    return entries.isEmpty() ? StepRate.EVERY_TICK : null;
  }

  /** Returns the newest release tick of a slow component whose output is due at {@code dueTick}. */
  public long findReleaseTick(long dueTick) {
    long endTick = Long.MAX_VALUE;
    for (Entry entry : entries.reversed()) {
      long tick = dueTick - entry.rate.latencyTicks();
      if (tick >= entry.getStart().activationTick()
          && tick < endTick
          && entry.rate.isReleaseTick(tick)) {
        return tick;
      }
      endTick = entry.getStart().activationTick();
    }
    return NO_TICK;
  }

  /** Returns true if a delayed consumer can expect an output at {@code tick}. */
  public boolean isDueAt(long tick) {
    return !hasLongPeriod() || findReleaseTick(tick) != NO_TICK;
  }

  /** Returns the tick from which a slow component has been slow, or {@link Epoch#NOT_ACTIVATED}. */
  public long findFirstTick() {
    return entries.getFirst().getStart().activationTick();
  }

  /** Returns the first release tick whose output is due from {@code dueTick} on. */
  public long findFirstPendingTick(long dueTick) {
    long firstTick = Long.MAX_VALUE;
    long endTick = Long.MAX_VALUE;
    for (Entry entry : entries.reversed()) {
      long startTick = entry.getStart().activationTick();
      if (startTick != Epoch.NOT_ACTIVATED) {
        long tick =
            entry.rate.findReleaseTick(Math.max(dueTick - entry.rate.latencyTicks(), startTick));
        firstTick = tick < endTick ? tick : firstTick;
      }
      endTick = startTick;
    }
    return firstTick;
  }
}
