package io.bumpless.manager.tracing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.trace.CyclePathBuilder;
import io.bumpless.runtime.trace.NodeTrace;
import io.bumpless.runtime.trace.TopologyIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Builds a cycle's critical path backwards, and asks only the nodes on it for their events. */
final class PathFetcher {
  private static final long RETRY_INTERVAL_NS = 500_000_000;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /**
   * A query covers this much before its ticks and after the command, for early inputs and clocks.
   */
  private static final long MARGIN_US = 100_000;

  private final Environment environment;
  private final TopologyIndex topologyIndex;
  private final Predicate<String> isReachable;
  private final Map<Long, Consumer<@Nullable TraceBlock>> receiversByRequest = new HashMap<>();

  PathFetcher(Environment environment, TopologyIndex topologyIndex, Predicate<String> isReachable) {
    this.environment = environment;
    this.topologyIndex = topologyIndex;
    this.isReachable = isReachable;
  }

  /**
   * Completes on the event loop, with nothing if none of {@code gateways} has sent the command
   * within {@code maxCommandUs} of the start of the tick.
   */
  CompletableFuture<Optional<CyclePath>> fetchPath(
      String substation, long tick, long maxCommandUs, List<String> gateways, Timing timing) {
    Fetch fetch = new Fetch(substation, tick, gateways, timing);
    fetch.queryNodes(gateways, maxCommandUs);
    return fetch.result;
  }

  void handleEvents(TraceReply.Events reply) {
    finishQuery(reply.requestId(), reply.block());
  }

  private void finishQuery(long requestId, @Nullable TraceBlock block) {
    Consumer<@Nullable TraceBlock> receiver = receiversByRequest.remove(requestId);
    if (receiver != null) {
      receiver.accept(block);
    }
  }

  private void sendQuery(String node, TraceRequest.Query query, int attemptCount) {
    if (attemptCount == MAX_ATTEMPT_COUNT || !isReachable.test(node)) {
      finishQuery(query.requestId(), null);
    } else if (receiversByRequest.containsKey(query.requestId())) {
      environment.transport().send(node, query);
      environment
          .scheduler()
          .schedule(RETRY_INTERVAL_NS, () -> sendQuery(node, query, attemptCount + 1));
    }
  }

  private final class Fetch {
    final CompletableFuture<Optional<CyclePath>> result = new CompletableFuture<>();
    private final String substation;
    private final long tick;
    private final List<String> gateways;
    private final Map<String, NodeTrace> tracesByNode = new HashMap<>();
    private final Set<String> pendingNodes = new HashSet<>();
    private Timing timing;

    Fetch(String substation, long tick, List<String> gateways, Timing timing) {
      this.substation = substation;
      this.tick = tick;
      this.gateways = gateways;
      this.timing = timing;
    }

    void queryNodes(List<String> nodes, long commandUs) {
      pendingNodes.addAll(nodes);
      long firstTick = tick - CyclePathBuilder.MAX_EARLIER_TICKS;
      for (String node : nodes) {
        long requestId = environment.random().nextLong();
        receiversByRequest.put(requestId, block -> addTrace(node, block));
        long fromUs = timing.getStartUs(firstTick) - MARGIN_US;
        long toUs = timing.getStartUs(tick) + commandUs + MARGIN_US;
        sendQuery(
            node, new TraceRequest.Query(requestId, firstTick, tick, fromUs, toUs, substation), 0);
      }
    }

    private void addTrace(String node, @Nullable TraceBlock block) {
      NodeTrace trace = block == null ? NodeTrace.EMPTY : NodeTrace.decodeBlock(node, block);
      if (block != null
          && !trace.events().isEmpty()
          && block.timing().rateHz() == timing.rateHz()) {
        timing = block.timing();
      }
      tracesByNode.put(node, trace);
      pendingNodes.remove(node);
      if (!pendingNodes.isEmpty()) {
        return;
      }
      Optional<CyclePath> path =
          CyclePathBuilder.buildPath(
              substation,
              tick,
              gateways,
              timing,
              topologyIndex,
              name -> tracesByNode.getOrDefault(name, NodeTrace.EMPTY));
      path.map(CyclePath::missingNode)
          .filter(missing -> !missing.isEmpty() && !tracesByNode.containsKey(missing))
          .ifPresentOrElse(
              missing -> queryNodes(List.of(missing), path.orElseThrow().commandUs()),
              () -> result.complete(path));
    }
  }
}
