package io.bumpless.worker.replica;

import io.bumpless.protocol.ReplicaHistory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history hash of each step that has led to one replica's state since the cut, and those of its
 * inputs. In a dispute they show which replicas have computed the delivered outputs.
 *
 * <p>The steps are in the {@link HistoryLog} of each fragment that has stepped the replica.
 */
public final class StepHistory {
  /** While no cut completes, the oldest log is dropped once the others have this many rows. */
  private static final int MAX_ROW_COUNT = 1 << 12;

  /** Replicas differ soon after the first requested tick, and every status repeats the steps. */
  private static final int MAX_REPORTED_STEP_COUNT = 256;

  private record Segment(HistoryLog log, int slot) {}

  private final List<Segment> segments = new ArrayList<>(1);

  /** The newest step before the first segment. */
  private ReplicaHistory.@Nullable Step baseStep;

  private long cutTick;

  /** Makes {@code slot} of {@code log} hold the next steps. */
  public void continueIn(HistoryLog log, int slot) {
    if (!segments.isEmpty() && segments.getLast().log().isEmpty()) {
      segments.removeLast();
    }
    segments.add(new Segment(log, slot));
    log.setCutTick(slot, cutTick);
    while (countLaterRows() >= MAX_ROW_COUNT) {
      dropFirstSegment();
    }
  }

  /**
   * Describes the ticks from {@code firstTick} to {@code lastTick}, which the replica must have
   * stepped.
   */
  public ReplicaHistory createReport(int streamId, long firstTick, long lastTick) {
    List<ReplicaHistory.Step> steps = listSteps(firstTick, lastTick, MAX_REPORTED_STEP_COUNT + 1);
    long lastListedTick =
        steps.size() > MAX_REPORTED_STEP_COUNT ? steps.removeLast().tick() - 1 : lastTick;
    List<ReplicaHistory.Step> lastSteps = listSteps(lastTick, lastTick, 1);
    return new ReplicaHistory(
        streamId,
        steps,
        lastListedTick,
        lastSteps.isEmpty() ? null : lastSteps.getFirst(),
        lastTick);
  }

  /** Records that the state after {@code tick} was loaded. The history must be empty. */
  void startAfter(long tick, long hash) {
    baseStep = new ReplicaHistory.Step(tick, (int) hash, List.of());
  }

  void clear() {
    segments.clear();
    baseStep = null;
  }

  /** Drops the steps that tell the hash of no tick from {@code tick} on. */
  void discardUpTo(long tick) {
    cutTick = tick;
    while (segments.size() > 1 && segments.get(1).log().getFirstTick() - 1 <= tick) {
      dropFirstSegment();
    }
    if (!segments.isEmpty()) {
      segments.getLast().log().setCutTick(segments.getLast().slot(), tick);
    }
  }

  /** Starts with the newest step up to {@code firstTick}, or else with the oldest. */
  private List<ReplicaHistory.Step> listSteps(long firstTick, long lastTick, int maxCount) {
    long fromTick = Math.min(Math.max(firstTick, cutTick), lastTick);
    List<ReplicaHistory.Step> steps = new ArrayList<>();
    if (baseStep != null && baseStep.tick() <= lastTick) {
      steps.add(baseStep);
    }
    for (Segment segment : segments) {
      if (segment.log().getFirstTick() <= lastTick) {
        segment.log().collectSteps(segment.slot(), fromTick, lastTick, maxCount, steps);
      }
    }
    return steps;
  }

  private int countLaterRows() {
    int rowCount = 0;
    for (int index = 1; index < segments.size(); index++) {
      rowCount += segments.get(index).log().getRowCount();
    }
    return rowCount;
  }

  private void dropFirstSegment() {
    Segment first = segments.removeFirst();
    ReplicaHistory.Step lastStep = first.log().findLastStep(first.slot());
    baseStep = lastStep == null ? baseStep : lastStep;
  }
}
