/*
 * Activation of consecutive epochs across input groups. Each group is one log, as sealing.pml
 * justifies, and advances at its own pace. Every group must release a tick with the same epoch, and
 * a group in doubt must be able to learn the outcome once the deciding group has sealed it.
 *
 * An attempt names one epoch, and lists the earlier ones that were not applied at its commit. Its go
 * activates them all at one tick, which only independent changes may share.
 *
 * Every scope has all groups. With -DGROUPS=1, an attempt is its own go.
 * A record is one tick, or a range of empty ticks without activation entries.
 *
 * A sent message stays deliverable, which covers loss, delay, duplication and reordering. A set of
 * messages is a bit mask over activation ticks. Each BUG_ macro plants a bug that the check must find.
 */
#ifndef GROUPS
#define GROUPS 2
#endif
#ifndef TICKS
#define TICKS 9
#endif
#define EPOCHS 2
#define DECISION_LEAD 2

#define DECIDER(e) (first_listed[e] % GROUPS)
#define CONTAINS(mask, tick) (((mask) >> (tick)) & 1)
#define this groups[g]

typedef Group {
  byte end_tick;                /* the next tick to seal */
  byte released_end_tick;
  byte newest;                  /* the last epoch with a go */
  byte activations[EPOCHS + 1]; /* the activation tick of each epoch up to newest */
  byte open_epoch;              /* the open attempt, or 0 */
  byte open_tick;
  bool is_after_range           /* a range has left its own attempt open past the decision tick */
};

typedef Messages {
  short requests;
  short votes[GROUPS];
  short go;
  short no_go
};

Group groups[GROUPS];
Messages sent[EPOCHS + 1];
byte committed = 1;
byte applied;
byte first_listed[EPOCHS + 1] = 1; /* an attempt for an epoch lists those from this one on */
bool is_independent[EPOCHS + 1];   /* of the change before it */
byte released_epochs[TICKS]; /* 1 + the epoch with which a group has released the tick, or 0 */
hidden byte group_id, epoch, tick, vote_count;

#ifdef BUG_ATTEMPT_OMITS_EARLIER_EPOCHS
#define IS_LISTED(e) (e == this.open_epoch)
#else
#define IS_LISTED(e) (e >= first_listed[this.open_epoch] && e <= this.open_epoch)
#endif
#ifdef BUG_GO_REPEATS_AN_ACTIVATED_EPOCH
#define IS_NEW(e) true
#else
#define IS_NEW(e) (e > this.newest)
#endif

/* ActivationRules.applyOutcome. */
inline apply_outcome(is_go) {
  if
  :: is_go ->
     for (epoch : 1 .. this.open_epoch) {
       if
       :: IS_LISTED(epoch) && IS_NEW(epoch) ->
          assert(this.activations[epoch] == 0);
          this.activations[epoch] = this.open_tick
       :: else
       fi;
       assert(this.activations[epoch] >= this.activations[epoch - 1] + !is_independent[epoch])
     }
     this.newest = this.open_epoch
  :: else
  fi;
  this.open_epoch = 0;
  this.open_tick = 0
}

/* A proposer seals no go after the decision tick, but it may adopt one from a stored log. */
inline seal_go_if_all_voted() {
  vote_count = 0;
  for (group_id : 0 .. GROUPS - 1) {
    vote_count = vote_count + CONTAINS(sent[this.open_epoch].votes[group_id], this.open_tick)
  }
#ifdef BUG_GO_WITH_A_MISSING_VOTE
  vote_count++;
#endif
  if
  :: vote_count >= GROUPS - 1 -> apply_outcome(true)
  :: else
  fi
}

#ifdef BUG_OUTCOME_OF_ANOTHER_ATTEMPT
#define RESOLVES(mask) (mask != 0)
#else
#define RESOLVES(mask) CONTAINS(mask, this.open_tick)
#endif
#define IS_DECIDING (this.open_epoch > 0 && DECIDER(this.open_epoch) == g)
#define HAS_VOTED (this.open_epoch > 0 && DECIDER(this.open_epoch) != g)

/* ActivationParticipant.proposeOutcome. A record may always go without one. */
inline seal_outcome() {
  if
  :: d_step { IS_DECIDING -> seal_go_if_all_voted() }
  :: d_step { HAS_VOTED && RESOLVES(sent[this.open_epoch].go) -> apply_outcome(true) }
  :: d_step { HAS_VOTED && RESOLVES(sent[this.open_epoch].no_go) -> apply_outcome(false) }
  :: skip
  fi
}

#ifdef BUG_VOTE_AFTER_ACTIVATION_TICK
#define FIRST_JOINABLE_TICK 0
#else
#define FIRST_JOINABLE_TICK (this.end_tick + 1)
#endif
#define MAY_JOIN(e) \
  (this.open_epoch == 0 && e > this.newest && this.end_tick >= this.activations[this.newest])

#ifdef BUG_NO_VOTES_BESIDE_OTHER_GROUPS
#define IS_ALONE true
#else
#define IS_ALONE (GROUPS == 1)
#endif

inline open_attempt(e) {
  if
  :: DECIDER(e) == g && IS_ALONE ->
     this.open_tick = this.end_tick + 1;
     this.open_epoch = e;
     d_step { apply_outcome(true) }
  :: DECIDER(e) == g && !IS_ALONE ->
     if
     :: this.open_tick = this.end_tick + 3
     :: this.open_tick = this.end_tick + 4
     fi;
     this.open_epoch = e;
     sent[e].requests = sent[e].requests | (1 << this.open_tick)
  :: else ->
     this.open_tick = FIRST_JOINABLE_TICK;
     do
     :: (sent[e].requests >> this.open_tick) != 0 -> this.open_tick++
     :: CONTAINS(sent[e].requests, this.open_tick) ->
        this.open_epoch = e;
        sent[e].votes[g] = sent[e].votes[g] | (1 << this.open_tick);
        break
     :: else -> this.open_tick = 0; break
     od
  fi
}

/* ActivationParticipant.proposeAttempt and ActivationRules.canJoin. A request may be outdated. */
inline seal_attempt() {
  if
  :: MAY_JOIN(committed) -> open_attempt(committed)
  :: MAY_JOIN(committed - 1) -> open_attempt(committed - 1)
  :: skip
  fi
}

#if defined(BUG_NO_GO_ANSWERED_A_TICK_EARLY)
#define HAS_ENDED(t) (this.end_tick + DECISION_LEAD >= t)
#elif defined(BUG_NO_GO_ANSWERED_AFTER_A_RANGE)
#define HAS_ENDED(t) (this.end_tick + DECISION_LEAD > t)
#else
#define HAS_ENDED(t) (this.end_tick + DECISION_LEAD > t && this.open_tick != t)
#endif

/* ActivationParticipant.handleVote. A member that lags can answer from this state at any later time. */
inline send_outcomes() {
  for (epoch : 1 .. EPOCHS) {
    for (tick : 0 .. TICKS + 3) {
      if
      :: DECIDER(epoch) == g && CONTAINS(sent[epoch].requests, tick) &&
         (this.newest == epoch || (this.newest < epoch && HAS_ENDED(tick))) ->
         if
         :: this.newest == epoch && this.activations[epoch] == tick -> sent[epoch].go = sent[epoch].go | (1 << tick)
         :: else -> sent[epoch].no_go = sent[epoch].no_go | (1 << tick)
         fi
      :: else
      fi
    }
  }
}

#ifdef BUG_RELEASE_WHILE_IN_DOUBT
#define IS_CERTAIN(t) true
#else
#define IS_CERTAIN(t) (this.open_epoch == 0 || t < this.open_tick)
#endif

/* GroupTimeline.getReleasedEndTick and DecidedLog.getEpochAt. */
inline release_ticks() {
  do
  :: this.released_end_tick < this.end_tick && IS_CERTAIN(this.released_end_tick) ->
     tick = this.released_end_tick;
     epoch = this.newest;
     do
     :: this.activations[epoch] > tick -> epoch--
     :: else -> break
     od;
     assert(released_epochs[tick] == 0 || released_epochs[tick] == 1 + epoch);
     released_epochs[tick] = 1 + epoch;
     this.released_end_tick++
  :: else -> break
  od
}

inline check_outcomes_are_available() {
  for (group_id : 0 .. GROUPS - 1) {
    epoch = groups[group_id].open_epoch;
    tick = groups[group_id].open_tick;
    assert(epoch == 0 || groups[DECIDER(epoch)].end_tick + DECISION_LEAD <= tick ||
           (groups[DECIDER(epoch)].is_after_range && groups[DECIDER(epoch)].open_tick == tick) ||
           CONTAINS(sent[epoch].go | sent[epoch].no_go, tick))
  }
}

/* ActivationRules.expireAttempt, which looks at the first tick of a record. */
inline expire_attempt() {
  if
  :: IS_DECIDING && this.end_tick + DECISION_LEAD >= this.open_tick -> apply_outcome(false)
  :: else
  fi
}

#ifdef BUG_CUT_PRECEDES_ONLY_THE_NEWEST_EPOCH
#define REPORTED_EPOCH this.newest
#else
#define REPORTED_EPOCH (applied + 1)
#endif

/* CutPlanner.findLastAppliedTick: no tick of a cut has an epoch that the managers' log lacks. */
inline check_cut() {
  tick = this.released_end_tick;
  if
  :: this.newest > applied && this.activations[REPORTED_EPOCH] < tick ->
     tick = this.activations[REPORTED_EPOCH]
  :: else
  fi;
  assert(tick == 0 || released_epochs[tick - 1] <= 1 + applied)
}

inline finish_record() {
  this.is_after_range = IS_DECIDING && this.end_tick + DECISION_LEAD > this.open_tick;
  send_outcomes();
  release_ticks();
  check_cut();
  check_outcomes_are_available();
  skip
}

inline seal_range(tick_count) {
  expire_attempt();
  this.end_tick = this.end_tick + tick_count;
  finish_record()
}

/* Each iteration seals one record: ActivationRules.applyRecord. */
active [GROUPS] proctype group() {
  byte g = _pid;
end:
  do
  :: atomic {
       this.end_tick < TICKS ->
       seal_outcome();
       if
       :: this.is_after_range -> expire_attempt()
       :: else
       fi;
       seal_attempt();
       skip; /* Spin allows no jump from the loop above into a d_step. */
       d_step {
         expire_attempt();
         this.end_tick++;
         finish_record()
       }
     }
  /* Consecutive ranges of two and three ticks reach every end tick. */
  :: d_step { this.end_tick + 2 <= TICKS -> seal_range(2) }
  :: d_step { this.end_tick + 3 <= TICKS -> seal_range(3) }
  od
}

#ifdef BUG_BATCH_OF_DEPENDENT_CHANGES
#define MAY_OVERLAP true
#else
#define MAY_OVERLAP is_independent[committed + 1]
#endif

/* Commits a dependent change only once the previous one is applied. */
active proctype manager() {
  do
  :: committed < EPOCHS ->
     atomic {
       if
       :: is_independent[committed + 1] = true
       :: skip
       fi;
end:   applied == committed || MAY_OVERLAP;
       committed++;
       first_listed[committed] = applied + 1
     }
  :: else -> break
  od
}

/* ActivationDriver: applies the epochs in order, each once every group has sealed its go. */
active proctype driver() {
  byte g;
  do
  :: applied < EPOCHS ->
     for (g : 0 .. GROUPS - 1) {
end:   this.newest > applied;
       assert(this.activations[applied + 1] == groups[0].activations[applied + 1])
     }
     applied++
  :: else -> break
  od
}
