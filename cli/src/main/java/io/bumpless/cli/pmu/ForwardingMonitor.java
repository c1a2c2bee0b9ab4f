package io.bumpless.cli.pmu;

import io.bumpless.cli.Text;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.model.Timing;
import io.bumpless.pmu.TickSampler;
import io.bumpless.pmu.frame.StreamDecoder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Counts an adapter's cycles, and finds the causes of those that are not on time. Thread-safe. */
final class ForwardingMonitor implements SubstationListener {

  /**
   * {@code frames} and {@code cycles} are totals; {@code problems} are those since the previous
   * report.
   */
  record Report(StreamDecoder.Counts frames, Map<CycleStatus, Long> cycles, List<String> problems) {
    String formatText() {
      return "frames: %d decoded, %d malformed, %d without configuration; cycles: %s\n%s"
          .formatted(
              frames.dataCount(),
              frames.malformedCount(),
              frames.unconfiguredCount(),
              cycles,
              Text.escapeControls(String.join("\n", problems)));
    }
  }

  /** A longer time between a measurement and its arrival indicates a wrong clock. */
  static final long MAX_LATENCY_US = 1_000_000;

  private final Timing timing;
  private final int delayTicks;
  private final Map<CycleStatus, Long> cycleCounts = new EnumMap<>(CycleStatus.class);
  private LongSummaryStatistics arrivalsUs = new LongSummaryStatistics();
  private long missedCount;
  private long earlyCount;
  private long omittedCount;
  private List<String> missingChannels = List.of();

  ForwardingMonitor(Timing timing, int delayTicks) {
    this.timing = timing;
    this.delayTicks = delayTicks;
  }

  /**
   * Records that the frame for {@code tick} arrived at {@code unixUs}, without {@code
   * missingChannels}. Returns false if it must not be sent: a frame from a fast clock would
   * displace the correct frame of its tick.
   */
  synchronized boolean recordInput(
      long tick, long frameUnixUs, long unixUs, List<String> missingChannels) {
    long arrivalUs = unixUs - timing.getStartUs(tick - delayTicks);
    arrivalsUs.accept(arrivalUs);
    this.missingChannels = missingChannels;
    boolean isEarly = TickSampler.isFromFastClock(frameUnixUs, unixUs);
    earlyCount += isEarly ? 1 : 0;
    return !isEarly;
  }

  /** Records that {@code count} earlier frames of a tick did not fit into its input. */
  synchronized void recordOmittedFrames(long count) {
    omittedCount += count;
  }

  @Override
  public synchronized void handleStatus(String substation, long tick, CycleStatus status) {
    cycleCounts.merge(status, 1L, Long::sum);
    if (status == CycleStatus.LATE || status == CycleStatus.REFUSED) {
      missedCount++;
    }
  }

  synchronized Report takeReport(StreamDecoder.Counts frames) {
    List<String> problems = new ArrayList<>();
    if (arrivalsUs.getCount() == 0) {
      problems.add("No data frame has arrived. Check --host, --port, --protocol and --id-code.");
    } else if (missedCount > 0) {
      problems.add(missedCount + " cycles were refused or late. " + describeLatency());
    }
    if (earlyCount > 0) {
      problems.add(
          "%d frames were skipped, because their timestamps are up to %s ahead of this machine's clock. Check that both use UTC."
              .formatted(earlyCount, Text.formatDuration(-arrivalsUs.getMin())));
    }
    if (omittedCount > 0) {
      problems.add(
          omittedCount
              + " frames were omitted, because a tick's frames exceed the size limit of an input."
              + " Remove unused channels from the channel file, or split the stream.");
    }
    if (!missingChannels.isEmpty()) {
      problems.add(
          "The device's configuration differs from the channel file. Channels sent as absent: "
              + Text.formatNames(missingChannels)
              + ".");
    }
    arrivalsUs = new LongSummaryStatistics();
    missedCount = 0;
    earlyCount = 0;
    omittedCount = 0;
    return new Report(frames, new EnumMap<>(cycleCounts), problems);
  }

  private String describeLatency() {
    long meanUs = Math.round(arrivalsUs.getAverage());
    // A frame is measured at most one period before its tick.
    if (meanUs > MAX_LATENCY_US || meanUs < -timing.getStartUs(1)) {
      return "The device's timestamps are %s %s this machine's clock. Check that both use UTC."
          .formatted(Text.formatDuration(Math.abs(meanUs)), meanUs < 0 ? "ahead of" : "behind");
    }
    long requiredTicks = timing.countTicks(meanUs);
    if (requiredTicks <= delayTicks) {
      return "The device's frames arrive in time, so check the cluster with `bumpless status`.";
    }
    return "The device's frames arrive %s after their tick starts. Unless the network's input_wait_ms covers that, pass --delay-ticks=%d to every adapter of this region."
        .formatted(Text.formatDuration(meanUs - timing.getStartUs(delayTicks)), requiredTicks);
  }
}
