package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.trace.EventKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The trusted frames of a list of streams that share a route. This class decides whom to ask, and
 * repeats requests; only its {@link FrameVoter} decides what is trusted.
 *
 * <p>It starts with all publishers, and keeps to those of its own pipeline while they deliver in
 * time. It returns to all when they stop, or when its {@link HedgePolicy} says so.
 */
public final class Subscription {
  /** How long a publisher that has answered without a frame is left alone. */
  private static final long UNAVAILABLE_RETRY_NS = 700_000_000;

  /** After this many checks without progress, a publisher that is behind may never catch up. */
  private static final int MAX_STALLED_CHECK_COUNT = 10;

  /** Consumed ticks are kept for this long, to be compared with the slowest publisher's copies. */
  static final int COMPARED_TICKS = 2;

  private final StreamHub hub;
  private final int[] streamIds;
  private final FrameVoter voter;
  private final ReceiveWindow window;
  private final HedgePolicy hedgePolicy;
  private final RequestSender requests;
  private final DivergenceReporter divergences;

  private Runnable onFrames;
  private StreamRoute route;
  private Publisher[] publishers = {};
  private int pipeline;

  /** Negative before the first check, which can come before any publisher could answer. */
  private long endTickAtLastCheck = -1;

  /** Whether the own pipeline's publisher is another node, which can stall while this one runs. */
  private boolean isHedgeable;

  /** Whether the own pipeline has sent a frame between the last two timeout checks. */
  private boolean isOwnPipelineAlive;

  private boolean isStalled;
  private long stalledCheckCount;
  private long tiedTickAtLastCheck = Long.MAX_VALUE;

  /** A tie that has lasted for two checks. A shorter one may only lack its third copy. */
  private long disputedTick = Long.MAX_VALUE;

  private boolean isClosed;
  private boolean isReported = true;

  /**
   * Where a subscription starts.
   *
   * @param tick the first tick, or {@link StreamMessage#NEWEST_TICK} until {@link #seek} names it
   * @param epoch without a first tick, no frame of an earlier epoch is sent
   * @param skipsGaps true if only the newest frames matter
   */
  public record Start(long tick, long epoch, boolean skipsGaps) {
    public static final Start NEWEST = new Start(StreamMessage.NEWEST_TICK, 0, true);
  }

  Subscription(
      StreamHub hub,
      int[] streamIds,
      StreamRoute route,
      Start start,
      int pipeline,
      Runnable onFrames) {
    this.hub = hub;
    this.streamIds = streamIds;
    this.route = route;
    this.pipeline = pipeline;
    this.onFrames = onFrames;
    divergences = new DivergenceReporter(hub, streamIds, route);
    voter = new FrameVoter(route, start.skipsGaps(), hub.frameViews, divergences);
    window = new ReceiveWindow(hub, voter);
    requests = new RequestSender(hub, streamIds, start.epoch(), voter, window);
    hedgePolicy = new HedgePolicy(hub, this::handleOverdueFrame);
    if (start.tick() != StreamMessage.NEWEST_TICK) {
      voter.restartAt(start.tick());
    }
    requests.startGeneration(hub.addSubscription(this), route.generation());
    updatePublishers();
  }

  /**
   * Makes {@code target} a view of the frame from {@code tick} on. Returns false if none is
   * accepted.
   */
  public boolean readFrame(long tick, Frame target) {
    return voter.accepted.readFrame(tick, target);
  }

  public long getFirstTick() {
    return voter.accepted.getFirstTick();
  }

  /** Returns the tick after the last accepted one. */
  public long getEndTick() {
    return voter.accepted.getEndTick();
  }

  /** Declares that the reader continues at {@code tick}. Earlier frames are released. */
  public void seek(long tick) {
    if (voter.isOrdered() && tick >= getFirstTick() && tick <= getEndTick()) {
      release(tick);
    } else {
      restartAt(tick);
    }
  }

  /** Frees the frames before {@code tick}. */
  public void release(long tick) {
    voter.accepted.discardBefore(tick - COMPARED_TICKS);
    extendWindow();
  }

  /** Forgets every frame, and asks all publishers again from {@code tick} on. */
  public void restartAt(long tick) {
    voter.restartAt(tick);
    for (Publisher publisher : publishers) {
      publisher.isExpired = false;
      requests.sendSubscribe(publisher, false);
    }
  }

  /**
   * Returns true if a publisher has discarded the next tick, and too few others may still send it.
   */
  public boolean isExpired() {
    return !route.isQuorum(getPossibleVoteMask())
        && Arrays.stream(publishers).anyMatch(publisher -> publisher.isExpired);
  }

  /**
   * Asks as many publishers to recompute the next tick as a quorum lacks. All subscribers choose
   * the same ones.
   */
  public void requestReplay() {
    long voteMask = getPossibleVoteMask();
    for (Publisher publisher : publishers) {
      if (publisher.isExpired
          && !publisher.peer.isSilent(hub.getMonotonicNs())
          && !route.isQuorum(voteMask)) {
        requests.sendSubscribe(publisher, true);
        voteMask |= publisher.voteMask;
      }
    }
  }

  /** Takes another route. The accepted frames stay. */
  public void setRoute(StreamRoute newRoute, int newPipeline) {
    if (isClosed || (newPipeline == pipeline && newRoute.equals(route))) {
      return;
    }
    if (newRoute.generation() != route.generation()) {
      unsubscribeAll();
      requests.startGeneration(hub.addSubscription(this), newRoute.generation());
    }
    divergences.setRoute(newRoute);
    route = newRoute;
    pipeline = newPipeline;
    long endTick = getEndTick();
    updatePublishers();
    if (getEndTick() != endTick) {
      onFrames.run();
    }
  }

  /** Stops receiving. The accepted frames can still be read. */
  public void close() {
    isClosed = true;
    unsubscribeAll();
  }

  /** Keeps the publishers' faults from the managers, for a reader on which no cycle depends. */
  public void excludeFromReports() {
    isReported = false;
  }

  /** Replaces the action that runs whenever frames have been accepted. */
  public void setListener(Runnable newOnFrames) {
    onFrames = newOnFrames;
  }

  void handleFrame(Peer sender, int senderPipeline, Frame frame) {
    Publisher publisher = findPublisher(sender);
    frame.slotCount = streamIds.length;
    if (publisher == null || !frame.isWellFormed()) {
      return;
    }
    if (senderPipeline != publisher.declaredPipeline) {
      publisher.declaredPipeline = senderPipeline;
      publisher.updateVoteMask(route);
      publisher.forgetCopies();
    }
    // Both ends must have an assignment that puts them in one pipeline.
    boolean isTrustedAlone =
        publisher.isInOwnPipeline && (sender.isLocal || senderPipeline == pipeline);
    if (isTrustedAlone) {
      voter.discardCopies(publisher);
    }
    if (voter.isOrdered() && frame.tick > voter.getMissingTick(publisher)) {
      requests.requestMissingFrames(publisher);
      return;
    }
    publisher.isExpired = false;
    publisher.recentEndTick = frame.endTick;
    publisher.wasTrustedAlone = isTrustedAlone;
    window.recordFrameSize(frame.sizeBytes);
    if (isHedgeable && isTrustedAlone) {
      hedgePolicy.recordOwnCopy(frame);
    }
    addCopy(publisher, frame, isTrustedAlone);
  }

  private void addCopy(Publisher publisher, Frame frame, boolean isTrustedAlone) {
    long endTick = getEndTick();
    int previousBytes = getBufferedBytes();
    voter.addCopy(publisher, frame, isTrustedAlone);
    hub.addBufferedBytes(getBufferedBytes() - previousBytes);
    if (getEndTick() != endTick) {
      hub.getTracer()
          .recordRange(
              EventKind.FRAME_ACCEPTED,
              requests.getSubscriptionId(),
              Math.max(endTick, getFirstTick()),
              getEndTick(),
              publisher.peer.name);
      isStalled = false;
      if (isHedgeable) {
        hedgePolicy.recordAcceptedFrame(getEndTick());
      }
      extendWindow();
      onFrames.run();
    }
  }

  void handleUnavailable(Peer sender, boolean isExpired) {
    Publisher publisher = findPublisher(sender);
    if (publisher != null) {
      publisher.isExpired = isExpired;
      publisher.nextRequestNs = hub.getMonotonicNs() + UNAVAILABLE_RETRY_NS;
    }
  }

  void checkTimeouts(long nowNs, boolean isRenewalDue) {
    isStalled = getEndTick() == endTickAtLastCheck;
    long tiedTick = voter.findDisputedTick();
    disputedTick = tiedTick == tiedTickAtLastCheck ? tiedTick : Long.MAX_VALUE;
    tiedTickAtLastCheck = tiedTick;
    // A renewal may wait until the next check if the window lasts for twice that time.
    boolean mayDeferRenewal =
        window.getEndTick() - getEndTick() > 2 * Math.max(0, getEndTick() - endTickAtLastCheck);
    stalledCheckCount = isStalled ? stalledCheckCount + 1 : 0;
    endTickAtLastCheck = getEndTick();
    boolean isOwnPipelineCurrent = false;
    isOwnPipelineAlive = false;
    for (Publisher publisher : publishers) {
      isOwnPipelineAlive |= publisher.wasTrustedAlone && publisher.recentEndTick > 0;
      isOwnPipelineCurrent |=
          publisher.wasTrustedAlone && publisher.recentEndTick >= Math.max(1, getEndTick());
    }
    boolean isHedged = isHedgeable && hedgePolicy.isHolding(nowNs);
    // Nobody else may compare the copies of replicas that do not vote.
    boolean needsOtherPipelines = !isOwnPipelineCurrent || isHedged || route.hasUnvotedReplicas();
    if (isRenewalDue) {
      window.extendForRenewal();
    }
    for (Publisher publisher : publishers) {
      if (!needsOtherPipelines && !publisher.isInOwnPipeline) {
        requests.sendUnsubscribe(publisher);
      } else if (!publisher.isSubscribed) {
        requests.sendSubscribe(publisher, false);
      } else if (publisher.recentEndTick == 0 && nowNs >= publisher.nextRequestNs) {
        requests.sendProbe(publisher);
      } else if (isRenewalDue) {
        requests.sendRenew(publisher, mayDeferRenewal);
      }
      publisher.recentEndTick = 0;
    }
    voter.accepted.trimCapacity();
  }

  public int getBufferedBytes() {
    return voter.accepted.getSizeBytes();
  }

  /** Adds this subscription's facts to the mutable lists of {@code report}. */
  void addToReport(StreamReport report, long nowNs) {
    if (!isReported) {
      return;
    }
    long reportedTick =
        Math.min(divergences.pollDifferingTick(nowNs), isStalled ? disputedTick : Long.MAX_VALUE);
    if (reportedTick != Long.MAX_VALUE) {
      report.disputes().add(new StreamReport.Position(streamIds[0], reportedTick));
    }
    for (Publisher publisher : publishers) {
      // One faulty worker must not get publishers replaced that it does not depend on.
      if (isHedge(publisher)) {
        continue;
      }
      if (publisher.isSuspect && !report.suspects().contains(publisher.peer.name)) {
        report.suspects().add(publisher.peer.name);
      }
      if (publisher.isSubscribed
          && publisher.peer.isSilent(nowNs)
          && !report.silentPublishers().contains(publisher.peer.name)) {
        report.silentPublishers().add(publisher.peer.name);
      }
    }
  }

  private long getPossibleVoteMask() {
    long nowNs = hub.getMonotonicNs();
    long voteMask = 0;
    for (Publisher publisher : publishers) {
      boolean isStuck =
          isStalled
              && stalledCheckCount >= MAX_STALLED_CHECK_COUNT
              && voter.getMissingTick(publisher) == getEndTick();
      voteMask |=
          isStuck || publisher.isExpired || publisher.peer.isSilent(nowNs) ? 0 : publisher.voteMask;
    }
    return voteMask;
  }

  private void updatePublishers() {
    List<Publisher> updated = new ArrayList<>(route.publishers().size());
    for (String name : route.publishers()) {
      Peer peer = hub.getPeer(name);
      Publisher publisher =
          Objects.requireNonNullElseGet(findPublisher(peer), () -> new Publisher(peer));
      publisher.updateVoteMask(route);
      publisher.isInOwnPipeline =
          (peer.isLocal && !route.isLocalCopyVoted())
              || (pipeline != StreamRoute.NO_PIPELINE && route.getPipeline(name) == pipeline);
      publisher.wasTrustedAlone = false;
      updated.add(publisher);
    }
    Arrays.stream(publishers)
        .filter(publisher -> !updated.contains(publisher))
        .forEach(requests::sendUnsubscribe);
    publishers = updated.toArray(Publisher[]::new);
    voter.setPublishers(route, publishers);
    isHedgeable =
        route.quorum() > 1
            && updated.stream().anyMatch(publisher -> publisher.isInOwnPipeline)
            && updated.stream().noneMatch(publisher -> publisher.peer.isLocal);
    subscribeToAll();
  }

  /**
   * Also probes the own pipeline, in case its packet was lost. TCP retransmits that as soon as the
   * answer reveals the gap, and otherwise only after the next tick's frame.
   */
  private void handleOverdueFrame() {
    for (Publisher publisher : publishers) {
      if (publisher.isInOwnPipeline && publisher.isSubscribed) {
        requests.sendProbe(publisher);
      }
    }
    subscribeToAll();
  }

  private void subscribeToAll() {
    for (Publisher publisher : publishers) {
      if (!publisher.isSubscribed) {
        requests.sendSubscribe(publisher, false);
      }
    }
  }

  private @Nullable Publisher findPublisher(Peer peer) {
    for (Publisher publisher : publishers) {
      if (publisher.peer == peer) {
        return publisher;
      }
    }
    return null;
  }

  private void extendWindow() {
    if (window.extendIfHalfUsed()) {
      for (Publisher publisher : publishers) {
        requests.sendRenew(publisher, false);
      }
    }
  }

  /** Returns true if {@code publisher} is asked only in case the own pipeline stalls. */
  private boolean isHedge(Publisher publisher) {
    return isHedgeable && isOwnPipelineAlive && !publisher.isInOwnPipeline;
  }

  private void unsubscribeAll() {
    Arrays.stream(publishers).forEach(requests::sendUnsubscribe);
    publishers = new Publisher[0];
    hub.removeSubscription(requests.getSubscriptionId());
  }
}
