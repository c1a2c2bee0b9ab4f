/*
 * One tick of one input group: Paxos among three members that restart, one at a time and any
 * number of times, on an empty or a current disk. All decisions must be equal.
 *
 * A sent message stays deliverable, which covers loss, delay, duplication and reordering. Each
 * acceptor step includes its fsync. Ballot b belongs to member b % 3, and its own record is b.
 * Each BUG_ macro plants a bug that the check must find.
 */
#ifndef BALLOTS
#define BALLOTS 2
#endif

#define OWNER(b) ((b) % 3)
#define PEER(m, offset) (((m) + (offset)) % 3)
#define NOBODY 3

typedef Member {
  byte promise;
  byte accepted;    /* the ballot of its proposal, or 0 */
  byte decided;     /* the record that it has learned, or 0 */
  bool has_answered /* the recovering member, whose old incarnation it now ignores */
};

typedef Ballot {
  byte record;       /* proposed in phase 2, or 0 */
  bool is_in_flight; /* its Accept is deliverable */
  byte promises[3];  /* 1 + the accepted ballot that each Promise reports, or 0 */
  bool votes[3]
};

Member members[3];
Ballot ballots[BALLOTS + 1];
byte recovering = NOBODY;
byte first_decision;
hidden byte ballot, highest;

#ifdef BUG_NO_FENCING
#define HEARS(receiver, sender) true
#else
#define HEARS(receiver, sender) \
  (sender != recovering || (receiver != recovering && !members[receiver].has_answered))
#endif

#if defined(BUG_VOTE_WITHOUT_RECOVERY)
#define REQUIRED_ANSWERS 0
#elif defined(BUG_RECOVER_FROM_ONE_PEER)
#define REQUIRED_ANSWERS 1
#else
#define REQUIRED_ANSWERS 2
#endif

#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define MAY_VOTE(m, b) (m != recovering && members[m].decided == 0 && members[m].promise <= b)
#define HAS_PROMISE(b, sender) (ballots[b].promises[sender] > 0 && HEARS(OWNER(b), sender))
#define HAS_VOTE(m, b, sender) (ballots[b].votes[sender] && HEARS(m, sender))

inline decide_record(m, value) {
  members[m].decided = value;
  assert(first_decision == 0 || first_decision == members[m].decided);
  first_decision = members[m].decided;
  members[m].accepted = 0
}

/* Proposer.handlePromise and Proposer.createProposal, for the quorum {first, second}. */
inline propose_record(b, first, second) {
  ballots[b].record == 0 && HAS_PROMISE(b, first) && HAS_PROMISE(b, second) ->
  highest = MAX(ballots[b].promises[first], ballots[b].promises[second]) - 1;
#ifdef BUG_IGNORE_ACCEPTED_RECORD
  highest = 0;
#endif
  ballots[b].record = (highest > 0 -> ballots[highest].record : b);
  ballots[b].is_in_flight = true;
  /* Nothing reads the promises again; removing them merges equivalent states. */
  ballots[b].promises[0] = 0;
  ballots[b].promises[1] = 0;
  ballots[b].promises[2] = 0
}

proctype proposer(byte b) {
end:
  do
  :: d_step { propose_record(b, OWNER(b), PEER(b, 1)) }
  :: d_step { propose_record(b, OWNER(b), PEER(b, 2)) }
#ifdef BUG_QUORUM_WITHOUT_PROPOSER
  :: d_step { propose_record(b, PEER(b, 1), PEER(b, 2)) }
#endif
  od
}

/* Acceptor.prepare, Acceptor.accept and Acceptor.learnDecisions of member m, for ballot b. */
proctype acceptor(byte m; byte b) {
end:
  do
  :: d_step {
       MAY_VOTE(m, b) && ballots[b].promises[m] == 0 ->
       members[m].promise = b;
       ballots[b].promises[m] = (ballots[b].record == 0 -> 1 + members[m].accepted : 0)
     }
  :: d_step {
       MAY_VOTE(m, b) && ballots[b].is_in_flight && HEARS(m, OWNER(b)) ->
       members[m].promise = b;
       members[m].accepted = b;
       ballots[b].votes[m] = true
     }
  :: d_step {
       members[m].accepted >= b && HAS_VOTE(m, b, 0) + HAS_VOTE(m, b, 1) + HAS_VOTE(m, b, 2) >= 2 ->
       decide_record(m, ballots[members[m].accepted].record)
     }
  od
}

/* Both peers ignore the old incarnation of m by now, so its messages can be removed. */
inline finish_recovery(m) {
#ifndef BUG_NO_FENCING
  for (ballot : 1 .. BALLOTS) {
    ballots[ballot].promises[m] = 0;
    ballots[ballot].votes[m] = false;
    ballots[ballot].is_in_flight = ballots[ballot].is_in_flight && OWNER(ballot) != m
  }
#endif
  members[PEER(m, 1)].has_answered = false;
  members[PEER(m, 2)].has_answered = false;
  recovering = NOBODY
}

/* VoterRecovery: member m restarts, answers a restarted peer, or becomes a voter. */
proctype recovery(byte m) {
end:
  do
  :: d_step { recovering == NOBODY -> recovering = m }
  :: d_step {
       recovering == NOBODY ->
       recovering = m;
       members[m].promise = 0;
       members[m].accepted = 0;
       members[m].decided = 0
     }
  :: d_step {
       recovering != NOBODY && recovering != m && !members[m].has_answered ->
       members[m].has_answered = true;
#ifndef BUG_PROMISE_NOT_ADOPTED
       members[recovering].promise = MAX(members[recovering].promise, members[m].promise);
#endif
#ifndef BUG_DECISION_NOT_FETCHED
       members[recovering].decided = MAX(members[recovering].decided, members[m].decided);
#endif
       members[recovering].accepted = MAX(members[recovering].accepted, members[m].accepted)
     }
  :: d_step {
       recovering == m &&
       members[PEER(m, 1)].has_answered + members[PEER(m, 2)].has_answered >= REQUIRED_ANSWERS ->
       finish_recovery(m)
     }
  od
}

init {
  byte m, b;
  atomic {
    for (b : 1 .. BALLOTS) {
      run proposer(b);
      for (m : 0 .. 2) { run acceptor(m, b) }
    }
    for (m : 0 .. 2) { run recovery(m) }
  }
}
