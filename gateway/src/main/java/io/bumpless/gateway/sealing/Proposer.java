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
 * over with a higher ballot, after a delay that grows with its distance from the last leader.
 */
final class Proposer {
  private static final int MAX_PROPOSAL_TICKS = 256;
  private static final int MAX_PROPOSAL_BYTES = 256 * 1024;
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /** The rest of the group's member. */
  interface Host {
    /** Returns true if waiting for more inputs of {@code tick} is over. */
    boolean isProposable(long tick);

    /**
     * Builds the record of {@code tick}. Only the last of a proposal carries activation entries.
     */
    SealRecord createRecord(long tick, boolean isLast);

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
  private GroupMessage.@Nullable Accept outstanding;
  private long timedTick;

  /**
   * When {@link #timedTick} became proposable or was last worked on; 0 while it is not proposable.
   */
  private long timerStartNs;

  private int timeoutCount;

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

  /** Forgets the promise of a member that has restarted. */
  void discardPromise(int memberIndex) {
    promiseMask &= ~(1 << memberIndex);
  }

  /**
   * Proposes, retransmits or takes over, as is due.
   *
   * @return the monotonic time of the next timeout, or {@link Long#MAX_VALUE}
   */
  long poll(long nowNs, long staggerNs) {
    observeBallot(acceptor.getPromise());
    long tick = decided.getEndTick();
    if (tick != timedTick) {
      timedTick = tick;
      timerStartNs = 0;
      // Resetting it would make an overloaded group repeat every proposal several times.
      timeoutCount = Math.clamp(timeoutCount - 1L, 0, MAX_TIMEOUT_DOUBLINGS);
    }
    if (outstanding != null && outstanding.records().getLast().tick() < tick) {
      outstanding = null;
    }
    if (outstanding == null && !isProposable(tick)) {
      return Long.MAX_VALUE;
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
        startBallot();
      }
    }
    return timerStartNs + getTimeoutNs(staggerNs);
  }

  private long getTimeoutNs(long staggerNs) {
    int distance =
        Math.floorMod(members.getOwnIndex() - highestBallot.memberIndex() - 1, members.getCount())
            + 1;
    return ((phase == Phase.FOLLOWING ? distance : 1) * staggerNs)
        << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS);
  }

  private boolean isProposable(long tick) {
    return host.isProposable(tick)
        || (phase == Phase.LEADING && !adopted.isEmpty() && adopted.containsKey(tick));
  }

  /** Sends phase 1. A retry keeps its ballot, so that a slow fsync cannot outlast every attempt. */
  private void startBallot() {
    if (phase == Phase.FOLLOWING) {
      phase = Phase.PREPARING;
      ballot = members.createBallot(highestBallot.round() + 1);
      highestBallot = ballot;
      promiseMask = 0;
      hasAskedOwnAcceptor = false;
      adopted.clear();
    }
    members.sendToPeers(new GroupMessage.Prepare(ballot, decided.getEndTick()));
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
    for (boolean isLast = false; !isLast; ) {
      long tick = firstTick + records.size();
      isLast = records.size() + 1 == MAX_PROPOSAL_TICKS || !isProposable(tick + 1);
      Proposal earlier = adopted.remove(tick);
      records.add(earlier != null ? earlier.sealRecord() : host.createRecord(tick, isLast));
      sizeBytes += records.getLast().payloads().length;
      isLast |= sizeBytes >= MAX_PROPOSAL_BYTES;
    }
    return new GroupMessage.Accept(ballot, records);
  }

  private void sendAccept(GroupMessage.Accept request) {
    members.sendToPeers(request);
    host.acceptLocally(request);
  }
}
