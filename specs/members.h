/*
 * Consecutive ticks of one input group whose members change: gateway 3 replaces gateway 2, and then
 * gateway 1 is removed. It is shared by membership.pml and membership-recovery.pml, which define
 * TICKS, the window ALPHA, and the set RESTARTING of the gateways of which one may lose its disk.
 *
 * A tick is reduced to one vote per member, as sealing.pml and recovery.pml justify: a restarted
 * member never votes differently in a tick for which it has seen a peer's vote. Every gateway
 * fetches decisions, also one that is no member.
 */
#define GATEWAYS 4
#define NOBODY GATEWAYS
#define PLAIN 1
#define CHANGE 2
#define BIT(position) (1 << (position))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))

/* The gateways that have voted for each record of each tick. */
byte voters[2 * TICKS];
#define VOTERS(tick, value) voters[2 * (tick) + (value) - 1]
#define ALL_VOTERS(tick) (VOTERS(tick, PLAIN) | VOTERS(tick, CHANGE))
byte decisions[TICKS];
byte assumed_members[TICKS];
byte end_ticks[GATEWAYS];

byte restarted = NOBODY;
/* The peers that have answered the restarted gateway, and now ignore its old incarnation. */
byte answered;
byte required_end_tick;
/* It may vote among this many sets of members. */
byte recovered_count;
byte recovered_end_tick;
/* The set of ticks with a vote in an answer. */
byte contested_ticks;
/* The votes of the old incarnation: a set of ticks per record. */
byte lost_votes[2];
hidden byte position, entry_tick, change_count, members, heard;

#ifdef BUG_EFFECT_FROM_THE_NEXT_TICK
#define DELAY 1
#else
#define DELAY ALPHA
#endif
#ifdef BUG_VOTE_BEFORE_THE_MEMBERS_ARE_KNOWN
#define WINDOW (ALPHA + 1)
#else
#define WINDOW ALPHA
#endif

/* GroupConfigurations.getAt, from the records that gateway g has decided. */
inline find_members(tick) {
  change_count = 0;
  for (position : 0 .. TICKS - 1) {
    if
    :: position + DELAY <= tick && position < end_ticks[g] && decisions[position] == CHANGE ->
       change_count++;
       entry_tick = position
    :: else
    fi
  }
  members = (change_count == 0 -> 7 : (change_count == 1 -> 11 : 9))
}

#ifdef BUG_RECOVER_FROM_ANY_TWO_GATEWAYS
#define HAS_ANSWERS (COUNT(answered) >= 2)
#else
#define HAS_ANSWERS ((members & ~answered) == BIT(g) || IS_MAJORITY(answered))
#endif
#ifdef BUG_DECISIONS_NOT_FETCHED
#define HAS_DECISIONS true
#else
#define HAS_DECISIONS (end_ticks[g] >= required_end_tick)
#endif
#if defined(BUG_LATER_MEMBERS_NEED_NO_ANSWERS)
#define IS_DECIDED_AFTER_THE_ANSWERS (recovered_count > 0)
#elif defined(BUG_NEW_MEMBER_SKIPS_RECOVERY)
#define IS_DECIDED_AFTER_THE_ANSWERS (g == 3)
#else
#define IS_DECIDED_AFTER_THE_ANSWERS \
  (recovered_count > 0 && recovered_count == change_count && entry_tick >= recovered_end_tick)
#endif
/* From this tick on, a restarted gateway votes in first rounds. restarts.h needs that it never has. */
#ifdef BUG_FIRST_ROUND_VOTE_WITHIN_THE_WINDOW
#define FIRST_FAST_TICK recovered_end_tick
#else
#define FIRST_FAST_TICK (recovered_end_tick + ALPHA)
#endif
#define IS_MAJORITY(mask) (2 * COUNT((mask) & members) > COUNT(members))

/* VoterRecovery.finishIfComplete, for the members of one tick. */
inline finish_recovery(offset) {
  t = end_ticks[g] + offset;
  find_members(t);
  if
  :: recovered_count <= change_count && IS_DECIDED_AFTER_THE_ANSWERS -> recovered_count = change_count + 1
  :: recovered_count <= change_count && (offset == 0 || recovered_count == change_count) && HAS_ANSWERS && HAS_DECISIONS ->
     recovered_count = change_count + 1;
     recovered_end_tick = end_ticks[g];
     for (position : end_ticks[g] .. TICKS - 1) {
       recovered_end_tick = (contested_ticks & BIT(position) -> position + 1 : recovered_end_tick)
     }
  :: else
  fi;
  t = 0
}

inline cast_vote(offset, value) {
  t = end_ticks[g] + offset;
  find_members(t);
  if
  :: t < TICKS && (members & BIT(g)) && !(ALL_VOTERS(t) & BIT(g)) &&
     (g != restarted || (recovered_count > change_count && !(contested_ticks & BIT(t)))) ->
     /* The rounds of a tick are safe only if all voters count the same majorities. */
     assert(assumed_members[t] == 0 || assumed_members[t] == members);
     assumed_members[t] = members;
     assert(g != restarted || t < FIRST_FAST_TICK || !((lost_votes[0] | lost_votes[1]) & BIT(t)));
     VOTERS(t, value) = VOTERS(t, value) | BIT(g)
  :: else
  fi;
  t = 0
}

/* A restarted gateway fences its old incarnation at the members only. */
#ifdef BUG_OBSERVER_LEARNS_FROM_VOTES
#define HAS_OWN_VOTE(value) ((VOTERS(t, value) | ~members) & BIT(g))
#else
#define HAS_OWN_VOTE(value) (VOTERS(t, value) & BIT(g))
#endif

inline learn_decision(value) {
  t = end_ticks[g];
  find_members(t);
  heard = VOTERS(t, value);
  if
  :: restarted != NOBODY && g != restarted && !(answered & BIT(g)) && (lost_votes[value - 1] & BIT(t)) ->
     heard = heard | BIT(restarted)
  :: else
  fi;
  if
  :: IS_MAJORITY(heard) && HAS_OWN_VOTE(value) ->
     assert(decisions[t] == 0 || decisions[t] == value);
     decisions[t] = value;
     end_ticks[g]++
  :: else
  fi;
  t = 0
}

inline lose_disk() {
  restarted = g;
  end_ticks[g] = 0;
  for (position : 0 .. 2 * TICKS - 1) {
    lost_votes[position % 2] = lost_votes[position % 2] | ((voters[position] >> g & 1) << (position / 2));
    voters[position] = voters[position] & ~BIT(g)
  }
  skip
}

/* An answer has the decided end, and the estimates of the undecided ticks only. */
inline answer_restarted() {
  answered = answered | BIT(g);
  required_end_tick = (end_ticks[g] > required_end_tick -> end_ticks[g] : required_end_tick);
  for (position : end_ticks[g] .. TICKS - 1) {
    contested_ticks = contested_ticks | ((ALL_VOTERS(position) >> g & 1) << position)
  }
  skip
}

#define MAY_FETCH(peer) (end_ticks[peer] > end_ticks[g])

active [GATEWAYS] proctype gateway() {
  byte g = _pid;
  byte t;
end:
  do
  :: d_step { cast_vote(0, PLAIN) }
  :: d_step { cast_vote(0, CHANGE) }
  :: d_step { WINDOW > 1 -> cast_vote(1, PLAIN) }
  :: d_step { WINDOW > 1 -> cast_vote(1, CHANGE) }
  :: d_step { WINDOW > 2 -> cast_vote(2, PLAIN) }
  :: d_step { WINDOW > 2 -> cast_vote(2, CHANGE) }
  :: d_step { end_ticks[g] < TICKS -> learn_decision(PLAIN) }
  :: d_step { end_ticks[g] < TICKS -> learn_decision(CHANGE) }
  :: d_step { MAY_FETCH(0) || MAY_FETCH(1) || MAY_FETCH(2) || MAY_FETCH(3) -> end_ticks[g]++ }
  :: d_step { restarted == NOBODY && (RESTARTING & BIT(g)) -> lose_disk() }
  :: d_step { restarted == g -> finish_recovery(0) }
  :: d_step { restarted == g && WINDOW > 1 -> finish_recovery(1) }
  :: d_step { restarted != NOBODY && restarted != g && !(answered & BIT(g)) -> answer_restarted() }
  od
}
