package io.bumpless.worker.snapshot;

import io.bumpless.protocol.WorkerPeerMessage;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotAnswer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotQuery;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks workers, this one included, for the newest snapshot of a component in a range of ticks. */
public final class SnapshotFinder {
  /** After this many requests, a search ends without the workers that have not answered. */
  private static final int MAX_REQUEST_COUNT = 6;

  /** A snapshot that {@code worker} can supply. */
  public record Source(String worker, int streamId, SnapshotOffer offer) {}

  /** The best offer, and whether a worker that has not answered may have a better one. */
  public record Result(Optional<Source> source, boolean hasSilentWorkers) {}

  private final Environment environment;
  private final Map<Long, Search> searches = new LinkedHashMap<>();
  private final Map<String, List<SnapshotQuery>> unsentQueries = new TreeMap<>();

  public SnapshotFinder(Environment environment) {
    this.environment = environment;
  }

  /**
   * Passes the newest snapshot that {@code workers} offer, if any, to {@code onResult}.
   *
   * @param isSufficient accepts an offer without waiting for the other answers
   */
  public void find(
      int streamId,
      List<String> workers,
      long minimumTick,
      long maximumTick,
      Predicate<SnapshotOffer> isSufficient,
      Consumer<Result> onResult) {
    SnapshotQuery query =
        new SnapshotQuery(
            environment.random().nextLong(), streamId, minimumTick, maximumTick, true);
    new Search(query, workers, isSufficient, onResult).start();
  }

  /** Like {@link #find}, for snapshots on disk only. */
  void findStored(
      int streamId,
      List<String> workers,
      long minimumTick,
      long maximumTick,
      Consumer<Result> onResult) {
    SnapshotQuery query =
        new SnapshotQuery(
            environment.random().nextLong(), streamId, minimumTick, maximumTick, false);
    new Search(query, workers, _ -> true, onResult).start();
  }

  public void handleAnswers(String sender, List<SnapshotAnswer> answers) {
    for (SnapshotAnswer answer : answers) {
      Search search = searches.get(answer.queryId());
      if (search != null) {
        search.addAnswer(sender, answer.offer());
      }
    }
  }

  /** Repeats unanswered queries, and ends the searches that have waited long enough. */
  public void retry() {
    for (Search search : List.copyOf(searches.values())) {
      if (search.requestCount < MAX_REQUEST_COUNT) {
        search.sendQueries();
      } else {
        search.finish();
      }
    }
  }

  /** Sends this turn's queries, in one message per worker. */
  public void flush() {
    if (!unsentQueries.isEmpty()) {
      unsentQueries.forEach(
          (worker, queries) ->
              environment.transport().send(worker, new WorkerPeerMessage.FindSnapshots(queries)));
      unsentQueries.clear();
    }
  }

  private final class Search {
    private final SnapshotQuery query;
    private final List<String> silentWorkers;
    private final Predicate<SnapshotOffer> isSufficient;
    private final Consumer<Result> onResult;
    private @Nullable Source best;
    private int requestCount;

    Search(
        SnapshotQuery query,
        List<String> workers,
        Predicate<SnapshotOffer> isSufficient,
        Consumer<Result> onResult) {
      this.query = query;
      this.silentWorkers = new ArrayList<>(workers);
      this.isSufficient = isSufficient;
      this.onResult = onResult;
    }

    void start() {
      searches.put(query.queryId(), this);
      sendQueries();
    }

    void sendQueries() {
      requestCount++;
      for (String worker : silentWorkers) {
        unsentQueries.computeIfAbsent(worker, _ -> new ArrayList<>()).add(query);
      }
    }

    void addAnswer(String worker, @Nullable SnapshotOffer offer) {
      silentWorkers.remove(worker);
      if (offer != null && isBetter(worker, offer)) {
        best = new Source(worker, query.streamId(), offer);
      }
      if (silentWorkers.isEmpty() || (offer != null && isSufficient.test(offer))) {
        finish();
      }
    }

    void finish() {
      searches.remove(query.queryId());
      onResult.accept(new Result(Optional.ofNullable(best), !silentWorkers.isEmpty()));
    }

    private boolean isBetter(String worker, SnapshotOffer offer) {
      return best == null
          || offer.tick() > best.offer().tick()
          || (offer.tick() == best.offer().tick() && worker.equals(environment.nodeName()));
    }
  }
}
