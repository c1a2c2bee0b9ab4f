package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.StoredHistory;
import io.bumpless.protocol.api.NetworkHistory.GroupVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads ascending ticks from gateways, a page per group at a time, each from any that has it. */
final class RecordedTicks {
  /** Reads one page from one gateway. */
  @FunctionalInterface
  interface PageSource {
    StoredHistory retrieveHistory(String gateway, int groupId, long firstTick, long endTick)
        throws IOException;
  }

  private final PageSource source;
  private final long lastTick;
  private final Map<Integer, Map<Long, RecordedTick>> pagesByGroup = new HashMap<>();
  private final Set<String> failedGateways = new HashSet<>();

  RecordedTicks(PageSource source, long lastTick) {
    this.source = source;
    this.lastTick = lastTick;
  }

  /**
   * Returns {@code tick} of {@code groups}, which ran at that tick.
   *
   * @throws CommandException if no gateway has it
   * @throws IOException if a gateway that may have it does not answer
   */
  RecordedTick readTick(List<GroupVersion> groups, long tick) throws IOException {
    RecordedTick merged = new RecordedTick(tick);
    for (GroupVersion group : groups) {
      RecordedTick recorded = pagesByGroup.getOrDefault(group.groupId(), Map.of()).get(tick);
      merged.addAll(recorded != null ? recorded : fetchPage(group, tick));
    }
    return merged;
  }

  private RecordedTick fetchPage(GroupVersion group, long tick) throws IOException {
    List<String> gateways = new ArrayList<>(group.gateways());
    gateways.sort(Comparator.comparing(failedGateways::contains));
    IOException failure = null;
    for (String gateway : gateways) {
      try {
        Map<Long, RecordedTick> page =
            decodePage(
                group,
                source.retrieveHistory(
                    gateway, group.groupId(), tick, Math.min(group.endTick(), lastTick + 1)));
        RecordedTick recorded = page.get(tick);
        if (recorded != null) {
          pagesByGroup.put(group.groupId(), page);
          return recorded;
        }
      } catch (IOException e) {
        failure = e;
      }
      failedGateways.add(gateway);
    }
    if (failure != null) {
      throw failure;
    }
    throw new CommandException(
        ExitCode.FAILURE,
        "no gateway has the inputs and commands of tick %d of the group of %s: the tick is unfinished, or its retention is over"
            .formatted(tick, group.substations().getFirst().name()));
  }

  private static Map<Long, RecordedTick> decodePage(GroupVersion group, StoredHistory page) {
    Map<Long, RecordedTick> ticks = new HashMap<>();
    for (ResultBlock block : page.results()) {
      for (SubstationReply.StoredRecord sealed : page.records()) {
        if (!block.isInactive()
            && sealed.tick() >= block.firstTick()
            && sealed.tick() < block.endTick()) {
          RecordedTick.decodeTick(group, block, sealed.toSealRecord())
              .ifPresent(recorded -> ticks.put(sealed.tick(), recorded));
        }
      }
    }
    return ticks;
  }
}
