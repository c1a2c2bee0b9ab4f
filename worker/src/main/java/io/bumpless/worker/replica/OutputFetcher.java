package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets the payloads of a resolution's references from the workers that recorded them. */
public final class OutputFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputFetcher.class);
  private static final long RETRY_INTERVAL_NS = 500_000_000;

  /** A holder that misses this many requests in a row is skipped for {@link #EXPIRY_NS}. */
  private static final int MAX_TIMEOUT_COUNT = 20;

  private static final long EXPIRY_NS = 60_000_000_000L;

  private record Key(int streamId, long tick) {}

  private static final class Fetch {
    final Output reference;

    /** The holders that may still have the payload. The first has been asked. */
    final Deque<String> holders = new ArrayDeque<>();

    final Set<Runnable> listeners = new LinkedHashSet<>();
    int requestCount;
    @Nullable Output result;

    Fetch(Output reference) {
      this.reference = reference;
    }
  }

  private final Environment environment;
  private final Map<Key, Fetch> fetches = new HashMap<>();
  private final Map<String, Integer> timeoutCounts = new HashMap<>();

  OutputFetcher(Environment environment) {
    this.environment = environment;
  }

  /**
   * Returns the output that {@code logged} references at {@code tick}, or that reference if no
   * holder supplies it. Returns null until that is known; {@code onCompletion} runs then.
   */
  public @Nullable Output takeOutput(RecordedOutputs logged, long tick, Runnable onCompletion) {
    Key key = new Key(logged.streamId(), tick);
    Output reference = requireNonNull(logged.findOutput(tick));
    Fetch fetch = fetches.get(key);
    if (fetch == null || !fetch.reference.hasSameValue(reference)) {
      fetch = new Fetch(reference);
      fetches.put(key, fetch);
      logged.holders().stream()
          .sorted(
              Comparator.comparingInt(this::getTimeoutCount)
                  .thenComparing(holder -> !holder.equals(environment.nodeName())))
          .forEach(fetch.holders::add);
      askNextHolder(key, fetch);
    }
    fetch.listeners.add(onCompletion);
    if (fetch.result != null) {
      fetches.remove(key);
    }
    return fetch.result;
  }

  public void handleReply(String holder, WorkerPeerMessage.FetchedOutput reply) {
    timeoutCounts.remove(holder);
    Key key = new Key(reply.streamId(), reply.tick());
    Fetch fetch = fetches.get(key);
    if (fetch == null || fetch.result != null) {
      return;
    }
    Output output = new Output(fetch.reference.endTick(), fetch.reference.kind(), reply.payload());
    if (output.hasSameValue(fetch.reference)) {
      completeFetch(key, fetch, output);
    } else if (fetch.holders.remove(holder)) {
      askNextHolder(key, fetch);
    }
  }

  private void askNextHolder(Key key, Fetch fetch) {
    fetch.holders.removeIf(holder -> getTimeoutCount(holder) >= MAX_TIMEOUT_COUNT);
    String holder = fetch.holders.peek();
    if (holder == null) {
      LOGGER.debug("No worker has the output of streamId={} tick={}", key.streamId(), key.tick());
      completeFetch(key, fetch, fetch.reference);
      return;
    }
    int requestCount = ++fetch.requestCount;
    environment
        .transport()
        .send(
            holder,
            Transport.TrafficClass.BULK,
            new WorkerPeerMessage.FetchOutput(key.streamId(), key.tick(), fetch.reference));
    environment.scheduler().schedule(RETRY_INTERVAL_NS, () -> checkTimeout(key, requestCount));
  }

  /** Timers name the key, so that they retain no payload. */
  private void checkTimeout(Key key, int requestCount) {
    Fetch fetch = fetches.get(key);
    if (fetch == null || fetch.result != null || fetch.requestCount != requestCount) {
      return;
    }
    String holder = fetch.holders.remove();
    fetch.holders.add(holder);
    if (timeoutCounts.merge(holder, 1, Integer::sum) == MAX_TIMEOUT_COUNT) {
      LOGGER.warn("{} does not answer requests for its recorded outputs", holder);
      environment.scheduler().schedule(EXPIRY_NS, () -> timeoutCounts.remove(holder));
    }
    askNextHolder(key, fetch);
  }

  private void completeFetch(Key key, Fetch fetch, Output result) {
    fetch.result = result;
    fetch.listeners.forEach(Runnable::run);
    // The fragment that asked may have closed.
    environment
        .scheduler()
        .schedule(
            EXPIRY_NS,
            () -> fetches.computeIfPresent(key, (_, kept) -> kept.result == null ? kept : null));
  }

  private int getTimeoutCount(String holder) {
    return timeoutCounts.getOrDefault(holder, 0);
  }
}
