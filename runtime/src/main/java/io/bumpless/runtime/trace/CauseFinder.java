package io.bumpless.runtime.trace;

import static io.bumpless.runtime.trace.EventKind.DELAYED_INPUT_RECEIVED;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_FINISHED;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_READY;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_STARTED;
import static io.bumpless.runtime.trace.EventKind.FRAME_ACCEPTED;
import static io.bumpless.runtime.trace.EventKind.FRAME_SENT;
import static io.bumpless.runtime.trace.EventKind.INPUT_RECEIVED;
import static io.bumpless.runtime.trace.EventKind.PROPOSED;
import static io.bumpless.runtime.trace.EventKind.PROPOSED_INCOMPLETE;
import static io.bumpless.runtime.trace.EventKind.SEALED;
import static io.bumpless.runtime.trace.EventKind.VOTE_COUNTED;
import static io.bumpless.runtime.trace.EventKind.VOTE_STARTED;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the event for which another one waited last. */
final class CauseFinder {
  /** Events this close together were handled in one turn, so their order says nothing. */
  private static final long TURN_US = 500;

  private final Function<String, NodeTrace> traces;
  private final TopologyIndex topologyIndex;

  CauseFinder(Function<String, NodeTrace> traces, TopologyIndex topologyIndex) {
    this.topologyIndex = topologyIndex;
    this.traces = traces;
  }

  /** Returns the node that has the cause of {@code event}. */
  static String getCauseNode(TraceEvent event) {
    return switch (event.kind()) {
      case FRAME_ACCEPTED, VOTE_COUNTED -> event.peer();
      default -> event.node();
    };
  }

  /**
   * Returns the publisher of the same subscription's oldest traced frame before {@code accepted}.
   */
  String findUsualPublisher(TraceEvent accepted) {
    return traces.apply(accepted.node()).events().stream()
        .filter(other -> other.kind() == FRAME_ACCEPTED && other.id() == accepted.id())
        .findFirst()
        .orElse(accepted)
        .peer();
  }

  /** Returns null for an input, and if the cause is not in the traces. */
  @Nullable TraceEvent findCause(TraceEvent event) {
    return switch (event.kind()) {
      case COMMAND_SENT ->
          findEarlier(
              event,
              other ->
                  isOfTick(other, FRAME_ACCEPTED, event.tick()) || isOfTask(other, SEALED, event));
      case FRAME_ACCEPTED ->
          findAtPeer(
              event,
              other -> isOfTask(other, FRAME_SENT, event) && other.peer().equals(event.node()));
      case FRAME_SENT ->
          findEarlier(
              event,
              other ->
                  isOfTick(other, FRAGMENT_FINISHED, event.tick())
                      || isOfTick(other, SEALED, event.tick()));
      case FRAGMENT_FINISHED ->
          findEarlier(event, other -> isOfTask(other, FRAGMENT_STARTED, event));
      case FRAGMENT_STARTED ->
          preferSameTick(
              event,
              findEarlier(event, other -> isOfTask(other, FRAGMENT_READY, event)),
              FRAGMENT_FINISHED);
      case FRAGMENT_READY ->
          findEarlier(event, other -> isOfTick(other, FRAME_ACCEPTED, event.tick()));
      case SEALED -> preferSameTick(event, findDecidingVote(event), SEALED);
      case VOTE_COUNTED ->
          event.peer().equals(event.node())
              ? findEarlier(event, other -> isOfTask(other, VOTE_STARTED, event))
              : findAtPeer(
                  event,
                  other ->
                      isOfTask(other, VOTE_COUNTED, event) && other.peer().equals(event.peer()));
      // A member votes for its own record, or again after the votes of its peers.
      case VOTE_STARTED ->
          findEarlier(
              event,
              other ->
                  isOfTask(other, PROPOSED, event)
                      || isOfTask(other, PROPOSED_INCOMPLETE, event)
                      || isOfTask(other, VOTE_COUNTED, event));
      // Delayed links are proposed no earlier than the sensor inputs of their tick.
      case PROPOSED ->
          preferSameTick(event, findEarlier(event, other -> isInput(other, event)), SEALED);
      case DELAYED_INPUT_RECEIVED ->
          findEarlier(event, other -> isOfTick(other, FRAME_ACCEPTED, event.tick() - 1));
      default -> null;
    };
  }

  /**
   * Returns the send, among the events of the peer that pass {@code filter}, that {@code receipt}
   * belongs to. The n-th receipt is of the n-th send, unless a later one had the time to arrive, as
   * after a loss.
   */
  private @Nullable TraceEvent findAtPeer(TraceEvent receipt, Predicate<TraceEvent> filter) {
    if (receipt.peer().equals(receipt.node())) {
      return findEarlier(receipt, filter);
    }
    long earlierCount =
        traces.apply(receipt.node()).events().stream()
            .takeWhile(other -> !other.equals(receipt))
            .filter(
                other ->
                    isOfTask(other, receipt.kind(), receipt) && other.peer().equals(receipt.peer()))
            .count();
    long limitUs = receipt.unixUs() - topologyIndex.getDelayUs(receipt.peer(), receipt.node());
    TraceEvent found = null;
    for (TraceEvent send : traces.apply(receipt.peer()).events()) {
      if (filter.test(send) && (earlierCount-- >= 0 || send.unixUs() <= limitUs)) {
        found = send;
      }
    }
    return found;
  }

  /** Returns the last event before {@code event} on its node that passes {@code filter}. */
  private @Nullable TraceEvent findEarlier(TraceEvent event, Predicate<TraceEvent> filter) {
    List<TraceEvent> events = traces.apply(event.node()).events();
    for (int index = events.indexOf(event) - 1; index >= 0; index--) {
      if (filter.test(events.get(index))) {
        return events.get(index);
      }
    }
    return null;
  }

  /** If the second and the third vote were read in one turn, the second had decided the tick. */
  private @Nullable TraceEvent findDecidingVote(TraceEvent seal) {
    Predicate<TraceEvent> isVote = other -> isOfTask(other, VOTE_COUNTED, seal);
    TraceEvent last = findEarlier(seal, isVote);
    TraceEvent previous = last == null ? null : findEarlier(last, isVote);
    return last != null
            && previous != null
            && last.unixUs() - previous.unixUs() < TURN_US
            && findEarlier(previous, isVote) != null
        ? previous
        : last;
  }

  /**
   * Returns the previous tick's event of {@code kind} if that was clearly later than {@code cause}.
   */
  private @Nullable TraceEvent preferSameTick(
      TraceEvent event, @Nullable TraceEvent cause, EventKind kind) {
    TraceEvent previous =
        findEarlier(
            event, other -> isOfTick(other, kind, event.tick() - 1) && other.id() == event.id());
    return cause != null && previous != null && previous.unixUs() > cause.unixUs() + TURN_US
        ? previous
        : cause;
  }

  private static boolean isInput(TraceEvent other, TraceEvent event) {
    boolean isSensorProposal =
        other.id() == ~event.id()
            && other.id() >= 0
            && (isOfTick(other, PROPOSED, event.tick())
                || isOfTick(other, PROPOSED_INCOMPLETE, event.tick()));
    return isSensorProposal
        || isOfTask(other, INPUT_RECEIVED, event)
        || isOfTask(other, DELAYED_INPUT_RECEIVED, event);
  }

  private static boolean isOfTask(TraceEvent other, EventKind kind, TraceEvent event) {
    return isOfTick(other, kind, event.tick()) && other.id() == event.id();
  }

  private static boolean isOfTick(TraceEvent other, EventKind kind, long tick) {
    return other.kind() == kind && other.tick() == tick;
  }
}
