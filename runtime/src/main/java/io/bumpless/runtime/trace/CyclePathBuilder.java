package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.CyclePath.Activity;
import io.bumpless.protocol.api.CyclePath.Segment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Follows the causes of a command back to an input, and finds whom the cycle waited for longest.
 */
public final class CyclePathBuilder {
  /** A path follows delayed inputs and backlogs through this many earlier ticks. */
  public static final int MAX_EARLIER_TICKS = 2;

  /** A shorter wait within a node is merged into the next segment. */
  private static final long MIN_SEGMENT_US = 200;

  private final Timing timing;
  private final TopologyIndex topologyIndex;
  private final Function<String, NodeTrace> traces;
  private final Collection<String> gateways;
  private final long tick;
  private final Deque<Segment> segments = new ArrayDeque<>();

  /** By worker, the time that the path's fragments take there at least. */
  private final Map<String, Long> usualStepsUs = new HashMap<>();

  private CyclePathBuilder(
      Timing timing,
      TopologyIndex topologyIndex,
      Function<String, NodeTrace> traces,
      Collection<String> gateways,
      long tick) {
    this.timing = timing;
    this.topologyIndex = topologyIndex;
    this.traces = traces;
    this.gateways = gateways;
    this.tick = tick;
  }

  /**
   * Returns the path, or nothing if none of {@code gateways} has the command.
   *
   * @param traces gives a node's events from {@link #MAX_EARLIER_TICKS} before {@code tick} on, or
   *     an empty trace
   */
  public static Optional<CyclePath> buildPath(
      String substation,
      long tick,
      Collection<String> gateways,
      Timing timing,
      TopologyIndex topologyIndex,
      Function<String, NodeTrace> traces) {
    return gateways.stream()
        .flatMap(gateway -> traces.apply(gateway).events().stream())
        .filter(
            event ->
                event.kind() == EventKind.COMMAND_SENT
                    && event.tick() == tick
                    && event.peer().equals(substation))
        .min(Comparator.comparingLong(TraceEvent::unixUs))
        .map(new CyclePathBuilder(timing, topologyIndex, traces, gateways, tick)::followCauses);
  }

  private CyclePath followCauses(TraceEvent command) {
    CauseFinder causes = new CauseFinder(traces, topologyIndex);
    TraceEvent event = command;
    String overduePublisher = "";
    long clockErrorUs = traces.apply(event.node()).clockErrorUs();
    // Within the clock error, two votes can each seem to follow the other.
    for (Set<TraceEvent> visited = new HashSet<>(); visited.add(event); ) {
      TraceEvent cause = causes.findCause(event);
      if (cause == null || cause.tick() < tick - MAX_EARLIER_TICKS) {
        break;
      }
      boolean isTransit = !cause.node().equals(event.node());
      if (!overduePublisher.isEmpty() && event.unixUs() - cause.unixUs() >= MIN_SEGMENT_US) {
        // This publisher had the frame, and sent it only on request.
        addSegment(
            Activity.HEDGE_WAIT,
            overduePublisher,
            "",
            event.tick(),
            cause.unixUs(),
            event.unixUs());
      } else {
        addSegment(
            isTransit ? Activity.TRANSIT : getActivity(event),
            event,
            isTransit ? cause.node() : "",
            cause.unixUs());
      }
      overduePublisher = isHedged(event, causes) ? causes.findUsualPublisher(event) : "";
      clockErrorUs = Math.max(clockErrorUs, traces.apply(cause.node()).clockErrorUs());
      if (event.kind() == EventKind.FRAGMENT_FINISHED) {
        usualStepsUs.merge(event.node(), findShortestStepsUs(event), Long::sum);
      }
      event = cause;
    }
    String missingNode = addFirstSegments(event) ? "" : CauseFinder.getCauseNode(event);
    Map<String, Long> timesUs = new HashMap<>();
    String longest = findLongestWait(timesUs);
    long unexplainedUs = missingNode.isEmpty() ? 0 : event.unixUs() - timing.getStartUs(tick);
    String waitedFor = timesUs.getOrDefault(longest, 0L) >= unexplainedUs ? longest : "";
    long commandUs = command.unixUs() - timing.getStartUs(tick);
    return new CyclePath(
        command.peer(),
        tick,
        timing.deadlineUs(),
        commandUs,
        commandUs > timing.deadlineUs(),
        List.copyOf(segments),
        waitedFor,
        waitedFor.isEmpty() ? 0 : timesUs.getOrDefault(waitedFor, 0L),
        clockErrorUs,
        missingNode);
  }

  /**
   * Returns true if a worker has taken another worker's frame, and not from the usual publisher.
   */
  private boolean isHedged(TraceEvent event, CauseFinder causes) {
    return event.kind() == EventKind.FRAME_ACCEPTED
        && !topologyIndex.isGateway(event.node())
        && !topologyIndex.isGateway(event.peer())
        && !causes.findUsualPublisher(event).equals(event.peer());
  }

  /** Returns false unless {@code first} starts a tick, or the path has reached its oldest tick. */
  private boolean addFirstSegments(TraceEvent first) {
    long startUs = timing.getStartUs(first.tick());
    switch (first.kind()) {
      case INPUT_RECEIVED -> {
        // The time until the first member had its inputs is the substation's.
        long sentUs =
            gateways.stream()
                .mapToLong(gateway -> findLastInputUs(gateway, first))
                .reduce(first.unixUs(), Math::min);
        addSegment(Activity.TRANSIT, first, first.peer(), sentUs);
        addSegment(Activity.INPUT, first.peer(), "", first.tick(), startUs, sentUs);
      }
      case PROPOSED_INCOMPLETE -> {
        long expiryUs = Math.min(first.unixUs(), startUs + timing.inputWaitUs());
        addSegment(Activity.PROPOSING, first, "", expiryUs);
        addSegment(Activity.INPUT_WAIT, "", "", first.tick(), startUs, expiryUs);
      }
      default -> {
        return first.tick() == tick - MAX_EARLIER_TICKS
            && first.kind() == EventKind.DELAYED_INPUT_RECEIVED;
      }
    }
    return true;
  }

  /**
   * Returns when {@code gateway} received its last input of the group and tick of {@code input}.
   */
  private long findLastInputUs(String gateway, TraceEvent input) {
    return traces.apply(gateway).events().stream()
        .filter(
            event ->
                event.kind() == input.kind()
                    && event.id() == input.id()
                    && event.tick() == input.tick())
        .mapToLong(TraceEvent::unixUs)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the shortest run, among the traced ticks, of the fragment that has {@code finished}.
   */
  private long findShortestStepsUs(TraceEvent finished) {
    long shortestUs = Long.MAX_VALUE;
    TraceEvent start = null;
    for (TraceEvent event : traces.apply(finished.node()).events()) {
      if (event.id() == finished.id() && event.kind() == EventKind.FRAGMENT_STARTED) {
        start = event;
      } else if (event.id() == finished.id()
          && event.kind() == EventKind.FRAGMENT_FINISHED
          && start != null) {
        shortestUs = Math.min(shortestUs, event.unixUs() - start.unixUs());
      }
    }
    return shortestUs;
  }

  private void addSegment(Activity activity, TraceEvent end, String sender, long startUs) {
    addSegment(activity, end.node(), sender, end.tick(), startUs, end.unixUs());
  }

  /** Segments are added from the last to the first. */
  private void addSegment(
      Activity activity, String node, String sender, long segmentTick, long startUs, long endUs) {
    long durationUs = endUs - startUs;
    Segment next = segments.peekFirst();
    boolean isMinor =
        activity == Activity.SENDING
            || activity == Activity.QUEUE
            || activity == Activity.PROPOSING;
    if (next != null && isMinor && durationUs < MIN_SEGMENT_US) {
      segments.removeFirst();
      segments.addFirst(
          new Segment(
              next.activity(),
              next.node(),
              next.sender(),
              next.tick(),
              next.durationUs() + durationUs,
              next.endUs()));
    } else {
      segments.addFirst(
          new Segment(
              activity, node, sender, segmentTick, durationUs, endUs - timing.getStartUs(tick)));
    }
  }

  /**
   * A slow transit is mostly a receiver that did not run. Its sender gets half the weight, so that
   * the node with a slow link is named, and not the next one. Steps that always take their time get
   * a quarter, so that a stall elsewhere outweighs them.
   */
  private String findLongestWait(Map<String, Long> timesUs) {
    Map<String, Long> scores = new TreeMap<>();
    for (Segment segment : segments) {
      long excessUs =
          Math.max(
              0, segment.durationUs() - topologyIndex.getDelayUs(segment.sender(), segment.node()));
      timesUs.merge(segment.node(), excessUs, Long::sum);
      scores.merge(segment.node(), excessUs, Long::sum);
      scores.merge(segment.sender(), excessUs / 2, Long::sum);
    }
    usualStepsUs.forEach((worker, stepsUs) -> scores.merge(worker, -stepsUs * 3 / 4, Long::sum));
    scores.remove("");
    return scores.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse("");
  }

  /** Returns what a node does between the local cause of {@code event} and that event. */
  private static Activity getActivity(TraceEvent event) {
    return switch (event.kind()) {
      case FRAGMENT_FINISHED -> Activity.STEPS;
      case FRAGMENT_READY, FRAGMENT_STARTED -> Activity.QUEUE;
      case VOTE_COUNTED -> Activity.VOTE_SYNC;
      case SEALED -> Activity.DECIDING;
      case VOTE_STARTED, PROPOSED, DELAYED_INPUT_RECEIVED -> Activity.PROPOSING;
      default -> Activity.SENDING;
    };
  }
}
