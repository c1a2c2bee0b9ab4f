package io.bumpless.stream;

import io.bumpless.model.Prefetcher;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of one stream on one node. It merges the copies of all publishers into one
 * gapless sequence that its readers share, and asks again for whatever was lost.
 */
public final class Subscription extends Prefetcher.Target implements StreamSource {
  /** Entries kept after every reader has passed them, to compare late copies and to rehearse on. */
  public static final int RECENT_TICKS = 8;

  /**
   * Old entries are discarded when this many are buffered, because each discard misses the cache.
   */
  private static final int BUFFER_TICKS = 2 * RECENT_TICKS;

  /**
   * Beyond this backlog, entries are dropped, and requested again when the readers have caught up.
   */
  private static final long MAX_BUFFER_BYTES = 256L << 20;

  private static final long GAP_REPAIR_INTERVAL_NS = 20_000_000;
  private static final int MAX_GAP_REPAIR_DOUBLINGS = 4;

  /** Sweeps after which a publisher that no longer reports expiry counts as unreachable. */
  private static final int MAX_RETAINED_TICK_AGE = 3;

  /** Sweeps between the renewals of a stream that has not begun, as in a change being prepared. */
  private static final int IDLE_RENEWAL_SWEEPS = 5;

  private static final long NO_TICK = -1;

  private final int streamId;
  private final StreamHub hub;
  private final StreamBuffer buffer;
  // Arrays, because a list costs each entry another cache miss.
  private StreamReader[] readers = {};
  private Upstream[] upstreams = {};
  private final CopyVote vote;
  private final ReplayerSelector replayers = new ReplayerSelector();
  private List<String> publishers = List.of();
  private int idleSweepCount;
  private int stage;
  private long cutTick;
  private long settledTick = NO_TICK;

  Subscription(int streamId, StreamHub hub) {
    this.streamId = streamId;
    this.hub = hub;
    this.buffer = hub.createBuffer(BUFFER_TICKS);
    this.vote = new CopyVote(streamId, buffer, () -> Arrays.asList(upstreams));
  }

  public int getStreamId() {
    return streamId;
  }

  /** Returns the stage of the newest entry; see {@link Publication#setStage}. */
  public int getStage() {
    return stage;
  }

  @Override
  public long getFirstTick() {
    return buffer.getFirstTick();
  }

  @Override
  public long getEndTick() {
    return vote.getConfirmedEndTick();
  }

  public boolean contains(long tick) {
    return tick < getEndTick() && tick >= getFirstTick();
  }

  @Override
  public boolean read(long tick, Entry target) {
    return tick < getEndTick() && buffer.read(tick, target);
  }

  /** Requests older entries if a reader now requires them. */
  public void refresh() {
    long requiredTick = getRequiredTick();
    if (requiredTick < buffer.getFirstTick()) {
      restartAt(requiredTick);
      requestFromAll();
    }
  }

  /** Returns true if a publisher has discarded {@code tick}, and none is known to retain it. */
  public boolean isExpired(long tick) {
    boolean isExpired = false;
    for (Upstream upstream : upstreams) {
      if (upstream.retainedTick != 0 && upstream.retainedTick <= tick) {
        return false;
      }
      isExpired |= upstream.retainedTick > tick;
    }
    return isExpired && !contains(tick);
  }

  /**
   * Returns true if a reader requires a tick after the first missing one. The sequence is gapless,
   * so that reader receives nothing while another reader requires the missing tick.
   */
  public boolean hasReaderAfterGap() {
    long missingTick = getRequestTick();
    for (StreamReader reader : readers) {
      long requiredTick = reader.getRequiredTick(this);
      if (requiredTick > missingTick && requiredTick != StreamReader.LATEST) {
        return true;
      }
    }
    return false;
  }

  /**
   * Asks one publisher to recompute the expired entries. That stalls it, so this is the last
   * resort.
   *
   * @param presumesPeerDead true if a peer that seems dead could make the replay unnecessary; the
   *     publisher then ignores a late request, because this node's own link may be the faulty one
   */
  public void requestReplay(boolean presumesPeerDead) {
    long tick = getRequestTick();
    for (Upstream upstream : upstreams) {
      if (upstream.retainedTick <= tick && upstream.mayAnswer()) {
        replayers.awaitEntry(upstream, tick);
      }
    }
    Upstream replayer = replayers.selectReplayer(upstreams, tick);
    if (replayer != null) {
      replayer.peer.send(
          new StreamMessage.Replay(
              new StreamMessage.Position(streamId, tick),
              presumesPeerDead ? hub.getNewestTick() : Long.MAX_VALUE));
    }
  }

  /** Returns the newest cut for which a publisher has refused a replay, or 0. */
  public long getCutTick() {
    return cutTick;
  }

  /** Removes {@code reader}. The subscription ends with its last reader. */
  public void unsubscribe(StreamReader reader) {
    List<StreamReader> remaining = new ArrayList<>(Arrays.asList(readers));
    remaining.remove(reader);
    readers = remaining.toArray(new StreamReader[0]);
    invalidateWorkingSet();
    if (remaining.isEmpty()) {
      hub.removeSubscription(streamId);
      buffer.close();
    }
  }

  void addReader(StreamReader reader) {
    readers = Arrays.copyOf(readers, readers.length + 1);
    readers[readers.length - 1] = reader;
    invalidateWorkingSet();
    refresh();
  }

  void setRoute(StreamRoute route) {
    vote.setEnabled(route.isVoted());
    if (publishers.equals(route.publishers())) {
      return;
    }
    Upstream[] previous = upstreams;
    upstreams = new Upstream[route.publishers().size()];
    for (int index = 0; index < upstreams.length; index++) {
      String publisher = route.publishers().get(index);
      int previousIndex = publishers.indexOf(publisher);
      upstreams[index] =
          previousIndex >= 0 ? previous[previousIndex] : new Upstream(hub.getOutbox(publisher));
      if (previousIndex < 0) {
        requestFrom(upstreams[index]);
      }
    }
    publishers = route.publishers();
    invalidateWorkingSet();
  }

  /**
   * Returns true if further copies of {@code tick} may be dropped unread. That saves 7% of the CPU
   * time at the loads that use relays. Each publisher is still compared once per sweep.
   */
  boolean isSettled(long tick) {
    return tick == settledTick;
  }

  /** Takes one copy. Returns false if {@code peer} is not a publisher of this stream. */
  boolean handleEntry(PeerOutbox peer, int entryStage, Entry entry) {
    Upstream upstream = findUpstream(peer);
    if (upstream == null) {
      return false;
    }
    if (vote.isOutOfOrder(upstream, entry.tick())) {
      if (entry.tick() > getRequiredTick()) {
        vote.addOutOfOrderCopy(upstream);
        repairGap(upstream);
        return true;
      }
      vote.skipTo(entry.tick());
    }
    long previousEndTick = getEndTick();
    if (entry.tick() < buffer.getEndTick()) {
      compareCopy(upstream, entry);
    } else {
      stage = entryStage;
      appendCopy(upstream, entry);
    }
    notifyReadersIfAdvanced(previousEndTick);
    return true;
  }

  void handleExpired(PeerOutbox peer, long firstTick) {
    Upstream upstream = findUpstream(peer);
    if (upstream != null) {
      upstream.retainedTick = firstTick;
      upstream.retainedTickAge = 0;
      upstream.renewalDelaySweeps = 0;
    }
  }

  void handleRetired(long firstTick) {
    cutTick = Math.max(cutTick, firstTick - 1);
  }

  boolean hasOpenDispute() {
    return vote.hasOpenDispute();
  }

  void handlePending(PeerOutbox peer, long tick) {
    Upstream upstream = findUpstream(peer);
    if (upstream != null && tick == getRequestTick()) {
      upstream.renewalDelaySweeps = IDLE_RENEWAL_SWEEPS;
      replayers.awaitEntry(upstream, tick);
    }
    vote.addPendingCopy(tick);
  }

  /** Subscribes again to silent publishers, which may have restarted or lost the request. */
  void sweep() {
    long previousEndTick = getEndTick();
    settledTick = NO_TICK;
    vote.sweep();
    notifyReadersIfAdvanced(previousEndTick);
    buffer.trimCapacity();
    replayers.sweep();
    boolean isRenewalDue =
        buffer.getEndTick() != 0
            || getRequiredTick() != StreamReader.LATEST
            || ++idleSweepCount % IDLE_RENEWAL_SWEEPS == 0;
    // Among dozens of workers on one machine, silence means overload, to which renewals would add.
    int firstRenewalSweeps = hub.isHoldingBatches() ? IDLE_RENEWAL_SWEEPS : 0;
    for (Upstream upstream : upstreams) {
      if (upstream.retainedTick != 0 && ++upstream.retainedTickAge > MAX_RETAINED_TICK_AGE) {
        upstream.retainedTick = 0;
      }
      upstream.renewalDelaySweeps =
          upstream.isDelivering ? firstRenewalSweeps : Math.max(0, upstream.renewalDelaySweeps - 1);
      boolean isSilent = !upstream.isDelivering && upstream.renewalDelaySweeps == 0;
      if (vote.isCopyOverdue(upstream)) {
        // The publisher can only announce a tick that the request names.
        long requestTick = getRequestTick();
        upstream.peer.addRenew(
            streamId, requestTick == StreamReader.LATEST ? getEndTick() : requestTick);
      } else if (isRenewalDue && isSilent) {
        upstream.peer.addRenew(streamId, getRequestTick());
      }
      upstream.silentSweepCount = upstream.isDelivering ? 0 : upstream.silentSweepCount + 1;
      upstream.isDelivering = false;
    }
  }

  @Override
  protected int prefetchFields() {
    int sum = buffer.prefetchFields() + vote.prefetchFields();
    for (Upstream upstream : upstreams) {
      sum += upstream.peer.isLocal() ? 1 : 0;
    }
    for (StreamReader reader : readers) {
      sum += reader.prefetchFields();
    }
    return sum;
  }

  @Override
  protected int prefetchData() {
    return buffer.prefetchSlot(hub.getPrefetchTick());
  }

  @Override
  protected void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, buffer, vote, readers, upstreams);
    objects.addAll(Arrays.asList(upstreams));
    for (StreamReader reader : readers) {
      reader.collectWorkingSet(objects);
    }
  }

  private void appendCopy(Upstream upstream, Entry entry) {
    if (entry.tick() > buffer.getEndTick()) {
      if (entry.tick() > getRequiredTick()) {
        repairGap(upstream);
        return;
      }
      restartAt(entry.tick());
    }
    if (buffer.getEndTick() - buffer.getFirstTick() >= BUFFER_TICKS) {
      buffer.discardBefore(Math.min(getRequiredTick(), getEndTick()) - RECENT_TICKS);
    }
    if (buffer.getSizeBytes() < MAX_BUFFER_BYTES) {
      buffer.append(entry);
      upstream.endTick = buffer.getEndTick();
      upstream.isDelivering = true;
      vote.addFirstCopy(upstream);
    }
  }

  private void compareCopy(Upstream upstream, Entry entry) {
    upstream.isDelivering = true;
    Entry buffered = hub.getComparisonEntry();
    if (entry.tick() < upstream.endTick || !buffer.read(entry.tick(), buffered)) {
      return;
    }
    upstream.endTick = entry.tick() + 1;
    if (upstream.endTick == buffer.getEndTick()) {
      vote.resume();
    }
    if (entry.hasSameContent(buffered)) {
      vote.addEqualCopy(entry.tick());
      if (hub.isUsingRelays() && entry.tick() < getEndTick() && areAllPublishersDelivering()) {
        settledTick = entry.tick();
      }
    } else {
      hub.reportDivergence(streamId, entry.tick());
      if (vote.addDifferentCopy(upstream, entry)) {
        requestFromAll();
      }
    }
  }

  private boolean areAllPublishersDelivering() {
    for (Upstream upstream : upstreams) {
      if (!upstream.isDelivering) {
        return false;
      }
    }
    return true;
  }

  private void repairGap(Upstream upstream) {
    long nowNs = hub.getMonotonicNs();
    if (nowNs >= upstream.nextGapRepairNs && upstream.retainedTick <= getRequestTick()) {
      if (upstream.gapTick != getRequestTick()) {
        upstream.gapTick = getRequestTick();
        upstream.gapRepairCount = 0;
      }
      upstream.nextGapRepairNs = nowNs + (GAP_REPAIR_INTERVAL_NS << upstream.gapRepairCount);
      upstream.gapRepairCount = Math.min(upstream.gapRepairCount + 1, MAX_GAP_REPAIR_DOUBLINGS);
      requestFrom(upstream);
    }
  }

  private void notifyReadersIfAdvanced(long previousEndTick) {
    if (getEndTick() > previousEndTick) {
      for (StreamReader reader : readers) {
        reader.handleEntries(this);
      }
    }
  }

  private void restartAt(long tick) {
    settledTick = NO_TICK;
    buffer.reset(tick);
    vote.restartAt(tick);
  }

  private void requestFromAll() {
    for (Upstream upstream : upstreams) {
      requestFrom(upstream);
    }
  }

  private void requestFrom(Upstream upstream) {
    upstream.renewalDelaySweeps = 0;
    upstream.peer.addSubscribe(streamId, getRequestTick());
  }

  private long getRequestTick() {
    return Math.max(getRequiredTick(), getEndTick());
  }

  private long getRequiredTick() {
    long requiredTick = StreamReader.LATEST;
    for (StreamReader reader : readers) {
      requiredTick = Math.min(requiredTick, reader.getRequiredTick(this));
    }
    return requiredTick;
  }

  private @Nullable Upstream findUpstream(PeerOutbox peer) {
    for (Upstream upstream : upstreams) {
      if (upstream.peer == peer) {
        return upstream;
      }
    }
    return null;
  }
}
