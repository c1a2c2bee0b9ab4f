package io.bumpless.rig.timing;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.rig.timing.CycleSamples.Cycle;
import io.bumpless.runtime.trace.CyclePathBuilder;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.EventVisitor;
import io.bumpless.runtime.trace.NodeTrace;
import io.bumpless.runtime.trace.TopologyIndex;
import io.bumpless.runtime.trace.TraceEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** What typical cycles and the slowest ones waited for, from a sample of their critical paths. */
final class CriticalPaths {
  private static final int MAX_SAMPLE_COUNT = 100;
  private static final int MIN_SAMPLE_COUNT = 5;
  private static final long MAX_RETAINED_EVENTS = 8_000_000;
  private static final int MAX_LISTED_NODES = 5;

  /** The rows of the table. Those that {@link #isInLimit} remain if nothing ever waits. */
  private enum Part {
    INPUT("The input reaches a gateway", true),
    LINKS("Declared link delays", true),
    VOTE_SYNC("Syncing a vote", true),
    STEPS("Steps", true),
    INPUT_WAIT("Waiting for a missing input", false),
    TRANSIT("Transit beyond those delays, and waiting for the receiver", false),
    SEALING("Proposing and deciding", false),
    QUEUE("A ready fragment waits for its worker", false),
    HEDGE_WAIT("Waiting for the own pipeline before hedging", false),
    SENDING("A frame or command waits to be sent", false),
    UNKNOWN("Not in the traces", false);

    final String description;
    final boolean isInLimit;

    Part(String description, boolean isInLimit) {
      this.description = description;
      this.isInLimit = isInLimit;
    }
  }

  /** The events of one cycle's ticks, by node. */
  private record Sample(Cycle cycle, Map<String, List<TraceEvent>> eventsByNode) {}

  private final Timing timing;
  private final Topology topology;
  private final TopologyIndex topologyIndex;
  private final List<Sample> typicalSamples;
  private final List<Sample> slowSamples;
  private final Long2ObjectHashMap<List<Sample>> samplesByTick = new Long2ObjectHashMap<>();

  CriticalPaths(
      Timing timing, Topology topology, List<CycleSamples.Tick> ticks, long eventsPerTick) {
    this.timing = timing;
    this.topology = topology;
    topologyIndex = new TopologyIndex(topology);
    long eventsPerSample = (CyclePathBuilder.MAX_EARLIER_TICKS + 1) * Math.max(1, eventsPerTick);
    int sampleCount =
        Math.clamp(MAX_RETAINED_EVENTS / 2 / eventsPerSample, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    List<Cycle> slowest =
        ticks.stream()
            .map(CycleSamples.Tick::last)
            .sorted(Comparator.comparingDouble(Cycle::receivedUs).reversed())
            .toList();
    long lateCount =
        slowest.stream().filter(cycle -> cycle.receivedUs() > timing.deadlineUs()).count();
    typicalSamples =
        selectSamples(ticks.stream().map(CycleSamples.Tick::half).toList(), sampleCount);
    slowSamples =
        selectSamples(
            slowest.subList(0, (int) Math.max(lateCount, Math.ceilDiv(slowest.size(), 100))),
            sampleCount);
  }

  EventVisitor createVisitor(String node) {
    return (kind, id, tick, peer, unixUs) -> {
      for (Sample sample : samplesByTick.getOrDefault(tick, List.of())) {
        if (kind != EventKind.COMMAND_SENT || peer.equals(sample.cycle.substation())) {
          sample
              .eventsByNode
              .computeIfAbsent(node, _ -> new ArrayList<>())
              .add(new TraceEvent(node, kind, id, tick, peer, unixUs));
        }
      }
    };
  }

  /** Call it after all events. */
  String formatTables(NodeUsage usage) {
    List<CyclePath> typical = buildPaths(typicalSamples);
    List<CyclePath> slow = buildPaths(slowSamples);
    if (typical.isEmpty() || slow.isEmpty()) {
      return "";
    }
    MarkdownTable parts =
        new MarkdownTable(
            "The critical path: mean milliseconds until the first gateway sends the command. Slow cycles are the last of each late tick, or else of the slowest 1%.",
            "part", typical.size() + " median cycles", slow.size() + " slow cycles");
    for (Part part : Part.values()) {
      parts.addRow(part.description, formatMean(typical, part), formatMean(slow, part));
    }
    parts.addRow("Total", formatMean(typical, Part.values()), formatMean(slow, Part.values()));
    Part[] limitParts =
        Stream.of(Part.values()).filter(part -> part.isInLimit).toArray(Part[]::new);
    parts.addRow(
        "The first four, which remain if nothing waits", formatMean(typical, limitParts), "");
    return parts.formatText() + formatSlowestNodes(slow, usage);
  }

  private List<Sample> selectSamples(List<Cycle> cycles, int maxCount) {
    int count = Math.min(maxCount, cycles.size());
    List<Sample> samples =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    new Sample(
                        cycles.get((int) ((long) index * cycles.size() / count)), new HashMap<>()))
            .toList();
    for (Sample sample : samples) {
      for (long tick = sample.cycle.tick() - CyclePathBuilder.MAX_EARLIER_TICKS;
          tick <= sample.cycle.tick();
          tick++) {
        samplesByTick.computeIfAbsent(tick, _ -> new ArrayList<>()).add(sample);
      }
    }
    return samples;
  }

  private List<CyclePath> buildPaths(List<Sample> samples) {
    List<String> gateways = topology.getNames(NodeRole.GATEWAY);
    return samples.stream()
        .flatMap(
            sample ->
                CyclePathBuilder.buildPath(
                    sample.cycle.substation(),
                    sample.cycle.tick(),
                    gateways,
                    timing,
                    topologyIndex,
                    node -> new NodeTrace(sample.eventsByNode.getOrDefault(node, List.of()), 0))
                    .stream())
        .toList();
  }

  private String formatMean(List<CyclePath> paths, Part... parts) {
    return MarkdownTable.formatMs(
        paths.stream()
            .mapToLong(path -> Stream.of(parts).mapToLong(part -> sumPartUs(path, part)).sum())
            .average()
            .orElseThrow());
  }

  /**
   * Counts only the time from the start of the cycle's tick on, so the parts add up to its latency.
   */
  private long sumPartUs(CyclePath path, Part part) {
    long sumUs = 0;
    long knownUs = 0;
    for (CyclePath.Segment segment : path.segments()) {
      long durationUs =
          Math.max(0, segment.endUs()) - Math.max(0, segment.endUs() - segment.durationUs());
      long linkUs =
          Math.max(
              0, Math.min(durationUs, topologyIndex.getDelayUs(segment.sender(), segment.node())));
      sumUs +=
          part == Part.LINKS ? linkUs : part == classifySegment(segment) ? durationUs - linkUs : 0;
      knownUs += durationUs;
    }
    return part == Part.UNKNOWN ? path.commandUs() - knownUs : sumUs;
  }

  private String formatSlowestNodes(List<CyclePath> slow, NodeUsage usage) {
    MarkdownTable table =
        new MarkdownTable(
            "Why the last were last: whom those slow cycles waited for longest.",
            "waited for",
            "cycles",
            "mean ms",
            "mostly in",
            "its stalls",
            "its steal",
            "its CPU time");
    slow.stream()
        .collect(Collectors.groupingBy(CyclePath::waitedFor, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingInt(pathsOfNode -> -pathsOfNode.getValue().size()))
        .limit(MAX_LISTED_NODES)
        .forEach(
            pathsOfNode ->
                table.addRow(
                    pathsOfNode.getKey().isEmpty() ? "unknown" : pathsOfNode.getKey(),
                    100 * pathsOfNode.getValue().size() / slow.size() + "%",
                    MarkdownTable.formatMs(
                        pathsOfNode.getValue().stream()
                            .mapToLong(CyclePath::waitedUs)
                            .average()
                            .orElseThrow()),
                    findLongestPart(pathsOfNode.getKey(), pathsOfNode.getValue()).description,
                    usage.formatValue(pathsOfNode.getKey(), NodeUsage.Measure.STALLED),
                    usage.formatValue(pathsOfNode.getKey(), NodeUsage.Measure.STOLEN),
                    usage.formatValue(pathsOfNode.getKey(), NodeUsage.Measure.CPU)));
    return table.formatText();
  }

  private static Part findLongestPart(String node, List<CyclePath> paths) {
    return paths.stream()
        .flatMap(path -> path.segments().stream())
        .filter(segment -> segment.node().equals(node))
        .collect(
            Collectors.groupingBy(
                CriticalPaths::classifySegment,
                TreeMap::new,
                Collectors.summingLong(CyclePath.Segment::durationUs)))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(Part.UNKNOWN);
  }

  private static Part classifySegment(CyclePath.Segment segment) {
    return switch (segment.activity()) {
      case INPUT -> Part.INPUT;
      case INPUT_WAIT -> Part.INPUT_WAIT;
      case TRANSIT -> Part.TRANSIT;
      case PROPOSING, DECIDING -> Part.SEALING;
      case VOTE_SYNC -> Part.VOTE_SYNC;
      case QUEUE -> Part.QUEUE;
      case STEPS -> Part.STEPS;
      case HEDGE_WAIT -> Part.HEDGE_WAIT;
      case SENDING -> Part.SENDING;
    };
  }
}
