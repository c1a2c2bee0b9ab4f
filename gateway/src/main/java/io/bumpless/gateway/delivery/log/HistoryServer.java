package io.bumpless.gateway.delivery.log;

import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.ResultPeerMessage.FetchHistory;
import io.bumpless.protocol.ResultPeerMessage.FetchResults;
import io.bumpless.protocol.ResultPeerMessage.FetchedHistory;
import io.bumpless.protocol.ResultPeerMessage.FetchedResults;
import io.bumpless.protocol.ResultPeerMessage.GroupHistory;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers the {@link HistoryDownloader} of a peer. */
final class HistoryServer {
  private final Transport transport;
  private final Clock clock;
  private final ResultLog log;
  private final InputHistory inputs;
  private final Set<String> activePeers = new HashSet<>();

  HistoryServer(Environment environment, ResultLog log, InputHistory inputs) {
    this.transport = environment.transport();
    this.clock = environment.clock();
    this.log = log;
    this.inputs = inputs;
  }

  /** Drops the request while the previous one of {@code peer} is being read. */
  void serveRequest(String peer, FetchHistory request) {
    if (request.ranges().isEmpty() || !activePeers.add(peer)) {
      return;
    }
    long startNs = clock.getMonotonicNs();
    int maxGroupBytes = Math.ceilDiv(request.maxBytes(), request.ranges().size());
    List<FetchedResults> results = new ArrayList<>();
    for (FetchResults range : request.ranges()) {
      log.readBlocks(
          new ResultRange(range.groupId(), range.firstTick(), range.endTick(), maxGroupBytes),
          blocks -> new FetchedResults(range.groupId(), range.firstTick(), range.endTick(), blocks),
          read -> {
            results.add(read);
            if (results.size() == request.ranges().size()) {
              readInputs(peer, request, results, startNs);
            }
          });
    }
  }

  private void readInputs(
      String peer, FetchHistory request, List<FetchedResults> results, long startNs) {
    List<FetchResults> ranges =
        results.stream()
            .filter(each -> !each.blocks().isEmpty())
            .map(
                each ->
                    new FetchResults(
                        each.groupId(),
                        each.blocks().getFirst().firstTick(),
                        each.blocks().getLast().endTick()))
            .toList();
    inputs.readPage(
        ranges,
        request.maxBytes(),
        page -> {
          activePeers.remove(peer);
          transport.send(
              peer,
              Transport.TrafficClass.BULK,
              new FetchedHistory(
                  request.requestId(),
                  inputs.getFirstTick(),
                  joinInputs(results, page),
                  clock.getMonotonicNs() - startNs));
        });
  }

  /** Leaves out the results whose inputs did not fit {@code page}. */
  private static List<GroupHistory> joinInputs(
      List<FetchedResults> results, InputHistory.Page page) {
    List<GroupHistory> groups = new ArrayList<>();
    for (FetchedResults each : results) {
      List<ResultBlock> blocks =
          each.blocks().stream()
              .filter(block -> block.firstTick() < page.endTick())
              .map(block -> block.clipTo(0, page.endTick()))
              .toList();
      if (blocks.isEmpty() == each.blocks().isEmpty()) {
        groups.add(
            new GroupHistory(
                new FetchedResults(each.groupId(), each.firstTick(), each.endTick(), blocks),
                page.getRecords(each.groupId())));
      }
    }
    return groups;
  }
}
