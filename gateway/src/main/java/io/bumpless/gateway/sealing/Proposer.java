package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Ballot;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.GroupMessage.Proposal;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The Paxos proposer of one group.
 *
 * <p>The leading member holds a standing promise, so a tick costs one round trip and one fsync. No
 * election fits in a period; instead, any member that sees a proposable tick stay undecided takes
 * over with a higher ballot, after a delay that grows with its distance from the last leader. While
 * a tick waits for inputs, the leader sends keepalives, and a member takes over when they stop.
 */
final class Proposer {
  private static final int MAX_PROPOSAL_TICKS = 256;
  private static final int MAX_PROPOSAL_BYTES = 256 * 1024;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /**
   * A takeover cannot save a tick that is overdue, and would add load to a group that is behind.
   */
  private static final int OVERDUE_TIMEOUT_DOUBLINGS = 3;

  /** A range ends its proposal, so a shorter one would cost more round trips than it saves. */
  private static final int MIN_RANGE_TICKS = 8;

  /** The rest of the group's member. */
  interface Host {
    /** Returns true if waiting for more inputs of {@code tick} is over. */
    boolean isProposable(long tick);

    /**
     * Returns true if some inputs of {@code tick} have arrived, and it is about to start or has
     * started.
     */
    boolean isCollecting(long tick);

    /** Returns the end of the proposable ticks from {@code tick} on that have no inputs. */
    long findEmptyEndTick(long tick);

    void sendProgress();

    /**
     * Builds the record of {@code tick}. It has the activation entries that are due if {@code
     * mayActivate}.
     */
    SealRecord createRecord(long tick, boolean mayActivate);

    /** Gives {@code request} to this member's own acceptor. */
    void acceptLocally(GroupMessage.Accept request);

    void requestPoll();
  }

  private enum Phase {
    FOLLOWING,
    PREPARING,
    LEADING
  }

  private final Members members;
  private final Acceptor acceptor;
  private final DecidedLog decided;
  private final Host host;
  private final SealingCounters counters;

  /** The highest proposal per tick among the promises; such a tick must be proposed with it. */
  private final NavigableMap<Long, Proposal> adopted = new TreeMap<>();

  private Phase phase = Phase.FOLLOWING;
  private Ballot ballot = Ballot.NONE;
  private Ballot highestBallot = Ballot.NONE;
  private int promiseMask;
  private boolean hasAskedOwnAcceptor;
  private int previousLeaderIndex;
  private GroupMessage.@Nullable Accept outstanding;
  private long timedTick;

  /**
   * When {@link #timedTick} became proposable or was last worked on; 0 while it is not proposable.
   */
  private long timerStartNs;

  private int timeoutCount;
  private int minDoublingCount;

  /**
   * While {@link #timedTick} waits for inputs: when that began, or the leader last sent a message.
   * Otherwise 0.
   */
  private long silenceStartNs;

  Proposer(
      Members members, Acceptor acceptor, DecidedLog decided, Host host, SealingCounters counters) {
    this.members = members;
    this.acceptor = acceptor;
    this.decided = decided;
    this.host = host;
    this.counters = counters;
  }

  /** Yields to the proposer of a higher ballot, and gives it a full timeout. */
  void observeBallot(Ballot observed) {
    if (observed.isHigherThan(highestBallot)) {
      highestBallot = observed;
      phase = Phase.FOLLOWING;
      outstanding = null;
      timerStartNs = 0;
      silenceStartNs = 0;
      timeoutCount++;
    }
  }

  void handlePromise(int memberIndex, GroupMessage.Promise promise) {
    if (phase != Phase.PREPARING
        || ballot.isHigherThan(promise.ballot())
        || promise.ballot().isHigherThan(ballot)) {
      return;
    }
    promiseMask |= 1 << memberIndex;
    for (Proposal proposal : promise.proposals()) {
      Proposal known = adopted.get(proposal.sealRecord().tick());
      if (known == null || proposal.ballot().isHigherThan(known.ballot())) {
        adopted.put(proposal.sealRecord().tick(), proposal);
      }
    }
    // A restarted peer learns this ballot from this member's acceptor, so its promise is required.
    int ownMask = 1 << members.getOwnIndex();
    if (members.isMajority(promiseMask) && (promiseMask & ownMask) != 0) {
      phase = Phase.LEADING;
      if (ballot.round() > 1) {
        counters.increment(SealingCounters.Event.BALLOT_TAKEOVER);
      }
      host.requestPoll();
    }
    askOwnAcceptor();
  }

  /** Notes that a member is alive. */
  void recordMessage(int memberIndex) {
    if (memberIndex == highestBallot.memberIndex()) {
      silenceStartNs = 0;
    }
  }

  /** Forgets the promise of a member that has restarted. */
  void discardPromise(int memberIndex) {
    promiseMask &= ~(1 << memberIndex);
  }

  /**
   * Proposes, retransmits or takes over, as is due.
   *
   * @return the monotonic time of the next timeout, or {@link Long#MAX_VALUE}
   */
  long poll(long nowNs, long staggerNs, boolean isOverdue) {
    minDoublingCount = isOverdue ? OVERDUE_TIMEOUT_DOUBLINGS : 0;
    observeBallot(acceptor.getPromise());
    long tick = decided.getEndTick();
    if (tick != timedTick) {
      timedTick = tick;
      silenceStartNs = 0;
      adopted.headMap(tick).clear();
      timerStartNs = 0;
      // Resetting it would make an overloaded group repeat every proposal several times.
      timeoutCount = Math.clamp(timeoutCount - 1L, 0, MAX_TIMEOUT_DOUBLINGS);
    }
    if (outstanding != null && outstanding.records().getLast().tick() < tick) {
      outstanding = null;
    }
    if (outstanding == null && !isProposable(tick)) {
      return host.isCollecting(tick) ? checkSilence(nowNs, staggerNs) : Long.MAX_VALUE;
    }
    if (phase == Phase.LEADING && outstanding == null) {
      outstanding = createProposal(tick);
      sendAccept(outstanding);
      timerStartNs = nowNs;
    } else if (timerStartNs == 0) {
      timerStartNs = nowNs;
    } else if (nowNs >= timerStartNs + getTimeoutNs(staggerNs)) {
      timerStartNs = nowNs;
      timeoutCount++;
      if (outstanding != null) {
        sendAccept(outstanding);
      } else {
        startBallot(true);
      }
    }
    return timerStartNs + getTimeoutNs(staggerNs);
  }

  /** Sends a keepalive as the leader, or takes over from a silent one. Returns the next timeout. */
  private long checkSilence(long nowNs, long staggerNs) {
    long timeoutNs = staggerNs / 2 + (phase == Phase.LEADING ? 0 : getTimeoutNs(staggerNs));
    if (silenceStartNs == 0) {
      silenceStartNs = nowNs;
    } else if (nowNs >= silenceStartNs + timeoutNs) {
      silenceStartNs = nowNs;
      if (phase == Phase.LEADING) {
        host.sendProgress();
      } else {
        timeoutCount++;
        // A leader that this member merely cannot hear would yield, and its promise would be lost.
        startBallot(false);
      }
    }
    return silenceStartNs + timeoutNs;
  }

  private long getTimeoutNs(long staggerNs) {
    int distance =
        Math.floorMod(members.getOwnIndex() - highestBallot.memberIndex() - 1, members.getCount())
            + 1;
    return ((phase == Phase.FOLLOWING ? distance : 1) * staggerNs)
        << Math.clamp(timeoutCount, minDoublingCount, MAX_TIMEOUT_DOUBLINGS);
  }

  private boolean isProposable(long tick) {
    return host.isProposable(tick)
        || (phase == Phase.LEADING && !adopted.isEmpty() && adopted.containsKey(tick));
  }

  /** Sends phase 1. A retry keeps its ballot, so that a slow fsync cannot outlast every attempt. */
  private void startBallot(boolean includesPreviousLeader) {
    if (phase == Phase.FOLLOWING) {
      previousLeaderIndex = highestBallot.memberIndex();
      phase = Phase.PREPARING;
      ballot = members.createBallot(highestBallot.round() + 1);
      highestBallot = ballot;
      promiseMask = 0;
      hasAskedOwnAcceptor = false;
      adopted.clear();
    }
    members.sendToPeersExcept(
        includesPreviousLeader ? -1 : previousLeaderIndex,
        new GroupMessage.Prepare(ballot, decided.getEndTick()));
    askOwnAcceptor();
  }

  /** Promises last, so that a member that is cut off does not reject the leader when it returns. */
  private void askOwnAcceptor() {
    if (!hasAskedOwnAcceptor && members.isMajority(promiseMask | (1 << members.getOwnIndex()))) {
      hasAskedOwnAcceptor = true;
      acceptor.prepare(
          new GroupMessage.Prepare(ballot, decided.getEndTick()),
          promise -> handlePromise(members.getOwnIndex(), promise));
    }
  }

  private GroupMessage.Accept createProposal(long firstTick) {
    List<SealRecord> records = new ArrayList<>();
    long sizeBytes = 0;
    boolean mayActivate = true;
    for (boolean isLast = false; !isLast; ) {
      long tick = firstTick + records.size();
      isLast = records.size() + 1 == MAX_PROPOSAL_TICKS || !isProposable(tick + 1);
      Proposal earlier = adopted.remove(tick);
      records.add(earlier != null ? earlier.sealRecord() : createRecord(tick, isLast, mayActivate));
      mayActivate &= records.getLast().outcome() == null && records.getLast().attempt() == null;
      sizeBytes += records.getLast().payloads().length;
      isLast |= sizeBytes >= MAX_PROPOSAL_BYTES || records.getLast().extraTickCount() > 0;
    }
    return new GroupMessage.Accept(ballot, records);
  }

  /** One record of a proposal carries activation entries: the last, or the one before a range. */
  private SealRecord createRecord(long tick, boolean isLast, boolean mayActivate) {
    long endTick = host.findEmptyEndTick(tick) - 1;
    boolean isRange = endTick - tick >= MIN_RANGE_TICKS;
    SealRecord single = host.createRecord(tick, mayActivate && (isLast || isRange));
    return isRange && single.isEmpty() ? SealRecord.createEmpty(tick, endTick) : single;
  }

  private void sendAccept(GroupMessage.Accept request) {
    members.sendToPeers(request);
    host.acceptLocally(request);
  }
}
