package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.trace.ClockEstimate;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes and stores a node's events, and answers the leader. The event loop only hands ranges
 * of the ring buffer to {@link Scheduler.Executor#TRACE}, which reads them in place.
 */
final class TraceService {
  private static final long DRAIN_INTERVAL_NS = 1_000_000_000;

  /** Older summaries would pass for recent ones. */
  private static final int MAX_UNREPORTED_SUMMARIES = 8;

  private static final int MAX_PENDING_QUERIES = 32;
  private static final int MAX_EVENTS_PER_REPLY = 1 << 15;

  /**
   * Events in the ring buffer, and what converts them to the cluster's time.
   *
   * @param originUs the cluster's time at monotonic time 0
   */
  private record Range(long fromIndex, long toIndex, long originUs, TraceRequest.Poll poll) {}

  private final Environment environment;
  private final Tracer tracer;
  private final Clock clock;
  private final @Nullable TraceArchive archive;

  /** Only the executor uses these two. */
  private final TraceSummarizer summarizer;

  private final TraceBlockBuilder builder = new TraceBlockBuilder();

  private final Deque<TraceSummary> summaries = new ArrayDeque<>();
  private TraceRequest.Poll lastPoll = new TraceRequest.Poll(0, Timing.NONE, ClockEstimate.NONE);
  private long drainedEndIndex;
  private long drainedNs;
  private boolean isDraining;
  private int pendingQueryCount;

  TraceService(Environment environment, @Nullable TraceArchive archive) {
    this.environment = environment;
    this.archive = archive;
    tracer = environment.tracer();
    clock = environment.clock();
    summarizer = new TraceSummarizer(environment.nodeName());
    drainedNs = clock.getMonotonicNs();
  }

  void handleRequest(String leader, TraceRequest request) {
    switch (request) {
      case TraceRequest.Poll poll -> {
        lastPoll = poll;
        environment
            .transport()
            .send(
                leader,
                new TraceReply.Report(poll.sentNs(), clock.getUnixUs(), List.copyOf(summaries)));
        summaries.clear();
      }
      case TraceRequest.Query query -> answerQuery(leader, query);
    }
  }

  /** Drains the ring buffer once a second, and before it can wrap around. */
  void drainIfDue() {
    long nowNs = clock.getMonotonicNs();
    if (isDraining
        || (nowNs - drainedNs < DRAIN_INTERVAL_NS
            && tracer.publishEvents() - drainedEndIndex < tracer.getCapacity() / 4)) {
      return;
    }
    Range range = createRange(drainedEndIndex);
    var period =
        new TraceFile.Period(range.originUs + drainedNs / 1000, range.originUs + nowNs / 1000);
    isDraining = true;
    drainedEndIndex = range.toIndex;
    drainedNs = nowNs;
    environment
        .scheduler()
        .submit(Scheduler.Executor.TRACE, () -> drainRange(range, period), this::addSummary);
  }

  private TraceSummary drainRange(Range range, TraceFile.Period period) {
    summarizer.setTiming(range.poll.timing());
    boolean isIntact =
        readRange(
            range,
            (kind, id, tick, peer, unixUs) -> {
              summarizer.visitEvent(kind, id, tick, peer, unixUs);
              if (archive != null) {
                builder.visitEvent(kind, id, tick, peer, unixUs);
              }
            });
    if (!isIntact) {
      builder.clear();
    }
    if (archive != null) {
      archive.appendBlock(period, takeBlock(range));
    }
    TraceSummary summary = summarizer.takeSummary(archive == null ? 0 : archive.getStealPermille());
    return isIntact ? summary : TraceSummary.EMPTY;
  }

  private void addSummary(TraceSummary summary) {
    isDraining = false;
    if (summaries.size() == MAX_UNREPORTED_SUMMARIES) {
      summaries.removeFirst();
    }
    summaries.addLast(summary);
  }

  private void answerQuery(String leader, TraceRequest.Query query) {
    if (pendingQueryCount == MAX_PENDING_QUERIES) {
      return;
    }
    pendingQueryCount++;
    long originUs = getOriginUs();
    long fromIndex = tracer.findIndex(1000 * (query.fromUs() - originUs));
    long toIndex = tracer.findIndex(1000 * (query.toUs() - originUs));
    // If the ring buffer may have lost events of the period, the archive has all but the newest.
    boolean isArchived = archive != null && fromIndex <= createRange(0).fromIndex;
    Range unread = createRange(isArchived ? drainedEndIndex : fromIndex);
    Range range = new Range(unread.fromIndex, toIndex, originUs, lastPoll);
    environment
        .scheduler()
        .submit(
            Scheduler.Executor.TRACE,
            () -> selectEvents(query, isArchived ? archive : null, range),
            block -> {
              pendingQueryCount--;
              environment.transport().send(leader, new TraceReply.Events(query.requestId(), block));
            });
  }

  private TraceBlock selectEvents(
      TraceRequest.Query query, @Nullable TraceArchive source, Range range) {
    EventVisitor filter =
        (kind, id, tick, peer, unixUs) -> {
          if (tick >= query.firstTick()
              && tick <= query.lastTick()
              && (kind != EventKind.COMMAND_SENT || peer.equals(query.substation()))
              && builder.getEventCount() < MAX_EVENTS_PER_REPLY) {
            builder.visitEvent(kind, id, tick, peer, unixUs);
          }
        };
    AtomicReference<@Nullable TraceBlock> firstStored = new AtomicReference<>();
    if (source != null) {
      source.readEntries(
          new TraceFile.Period(query.fromUs(), query.toUs()),
          entry -> {
            firstStored.compareAndSet(null, entry.block());
            TraceBlockBuilder.readBlock(entry.block(), filter);
          });
    }
    if (!readRange(range, filter)) {
      builder.clear();
    }
    // An old tick is judged by the deadline and the clock error of its time.
    TraceBlock stored = firstStored.get();
    return stored == null || stored.timing().equals(Timing.NONE)
        ? takeBlock(range)
        : builder.takeBlock(stored.timing(), stored.clockErrorUs());
  }

  /** Leaves a margin, so that the event loop does not overwrite the range before it is read. */
  private Range createRange(long fromIndex) {
    long toIndex = tracer.publishEvents();
    return new Range(
        Math.max(fromIndex, toIndex - tracer.getCapacity() * 7L / 8),
        toIndex,
        getOriginUs(),
        lastPoll);
  }

  private long getOriginUs() {
    return clock.getUnixUs() - clock.getMonotonicNs() / 1000 - lastPoll.clock().offsetUs();
  }

  /** Returns false if the event loop has overwritten a part of {@code range} meanwhile. */
  private boolean readRange(Range range, EventVisitor visitor) {
    return range.fromIndex >= range.toIndex
        || tracer.readEvents(
            range.fromIndex,
            range.toIndex,
            (kind, id, tick, peer, timeNs) ->
                visitor.visitEvent(kind, id, tick, peer, range.originUs + timeNs / 1000));
  }

  private TraceBlock takeBlock(Range range) {
    return builder.takeBlock(range.poll.timing(), range.poll.clock().errorUs());
  }
}
