/*
 * Restarts for the members of rounds.h, shared by recovery.pml and old-disks.pml. The including model
 * defines ROUNDS, RESTARTS and RESTARTING_MEMBERS, and selects the planted bugs.
 */
#define VALUES 2
#define NOBODY 3
#define NO_ANSWER 255
#define PAIR(first, second) ((first) * 3 + (second))

bool is_recovering[3];
/* By receiver and sender. The receiver ignores the sender's old incarnation. */
bool is_fenced[9];
byte answers[9] = NO_ANSWER;
/* The answer is from an old incarnation. */
bool is_outdated[9];
/* The answer is from before its sender fenced the third member's old incarnation. */
bool is_early[9];
byte unrecovered_disk = NOBODY;
/* A copy of the disk of member 0. */
byte old_disk;
byte restart_count;
bool has_restarted[3];
byte slow_member = NOBODY;
#define SLOW_MEMBER slow_member
hidden byte first, second, highest, top_count;

#ifdef BUG_VOTE_WITHOUT_RECOVERY
#define MAY_VOTE(m) (slow_member != NOBODY)
#else
#define MAY_VOTE(m) (slow_member != NOBODY && !is_recovering[m])
#endif
/* An earlier incarnation may have voted for another record, and an old disk may bring that back. */
#ifndef BUG_FIRST_ROUND_VOTE_AFTER_A_RESTART
#define MAY_VOTE_FIRST(m) (m != SLOW_MEMBER && !has_restarted[m])
#endif
#ifdef BUG_NO_FENCING
#define HEARS(receiver, sender) true
#else
#define HEARS(receiver, sender) (!is_fenced[PAIR(receiver, sender)])
#endif
#ifdef BUG_LEARN_WITHOUT_AN_OWN_VOTE
#define HAS_OWN_VOTE(vote) true
#endif

#include "rounds.h"

#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define ANSWER(offset) answers[PAIR(m, PEER(m, offset))]
#ifdef BUG_RECOVER_FROM_ONE_PEER
#define HAS_ANSWERS (ANSWER(1) != NO_ANSWER || ANSWER(2) != NO_ANSWER)
#else
#define HAS_ANSWERS (ANSWER(1) != NO_ANSWER && ANSWER(2) != NO_ANSWER)
#endif
/* The members are symmetric but for the choice of the slow one, so member 0 restarts first. */
#define MAY_RESTART \
  (slow_member != NOBODY && restart_count < RESTARTS && (m == 0 || (restart_count > 0 && m < RESTARTING_MEMBERS)))
#define MAY_LOSE_DISK (MAY_RESTART && (unrecovered_disk == NOBODY || unrecovered_disk == m))

inline restart() {
  restart_count++;
  has_restarted[m] = true;
  is_recovering[m] = true;
  is_fenced[PAIR(m, m)] = true;
  ANSWER(1) = NO_ANSWER;
  ANSWER(2) = NO_ANSWER;
  is_outdated[PAIR(PEER(m, 1), m)] = answers[PAIR(PEER(m, 1), m)] != NO_ANSWER;
  is_outdated[PAIR(PEER(m, 2), m)] = answers[PAIR(PEER(m, 2), m)] != NO_ANSWER;
  is_early[PAIR(PEER(m, 1), PEER(m, 2))] = answers[PAIR(PEER(m, 1), PEER(m, 2))] != NO_ANSWER;
  is_early[PAIR(PEER(m, 2), PEER(m, 1))] = answers[PAIR(PEER(m, 2), PEER(m, 1))] != NO_ANSWER;
  is_early[PAIR(m, PEER(m, 1))] = false;
  is_early[PAIR(m, PEER(m, 2))] = false;
  is_outdated[PAIR(m, PEER(m, 1))] = false;
  is_outdated[PAIR(m, PEER(m, 2))] = false
}

/* A peer that hears of a new incarnation discards everything from the old one, also its answer. */
inline fence_at(peer, restarted) {
  is_fenced[PAIR(peer, restarted)] = is_recovering[restarted];
#ifndef BUG_KEEP_THE_ANSWER_OF_A_RESTARTED_PEER
  answers[PAIR(peer, restarted)] = (is_outdated[PAIR(peer, restarted)] -> NO_ANSWER : answers[PAIR(peer, restarted)]);
#endif
  is_outdated[PAIR(peer, restarted)] = false
}

/*
 * VoterRecovery.discardEarlyAnswers. The sender of an early answer may since have decided with the
 * third member's old incarnation, whose successor may have an old disk.
 */
inline discard_if_early(offset) {
#ifndef BUG_KEEP_AN_EARLY_ANSWER
  if
  :: is_early[PAIR(m, PEER(m, offset))] && !is_outdated[PAIR(m, PEER(m, 3 - offset))] &&
     ANSWER(3 - offset) != NO_ANSWER && ANSWER(3 - offset) > 0 ->
     ANSWER(offset) = NO_ANSWER;
     is_outdated[PAIR(m, PEER(m, offset))] = false;
     is_early[PAIR(m, PEER(m, offset))] = false
  :: else
  fi;
#endif
  skip
}

inline get_answer(offset) {
  fence_at(PEER(m, offset), m);
  fence_at(m, PEER(m, offset));
  ANSWER(offset) = current[PEER(m, offset)];
  is_early[PAIR(m, PEER(m, offset))] =
    is_recovering[PEER(m, 3 - offset)] && HEARS(PEER(m, offset), PEER(m, 3 - offset));
  discard_if_early(1);
  discard_if_early(2);
  for (round_index : 1 .. ROUNDS) {
    SENT(m, round_index) = (HEARS(PEER(m, 1), m) || HEARS(PEER(m, 2), m) -> SENT(m, round_index) : 0)
  }
  skip
}

/* A peer's vote of the first round may be decided, which a copy without the vote would not show. */
#ifdef BUG_RECOVER_A_VOTE_AS_A_FIRST_REPORT
#define MAY_REPEAT(estimate) true
#else
#define MAY_REPEAT(estimate) ((estimate) == OWN || (estimate) == COPY_OF(estimate))
#endif
/* Of different estimates that are all votes, or none, the merge may be any value. */
#define IS_AMBIGUOUS(estimate) ((estimate) != highest && (estimate) / 4 == highest / 4)

/*
 * TickInstance.deriveRecoveredEstimate. The lost incarnation may have sent anything in a round that a peer has
 * reached. So the member repeats the highest estimate only if no other is in that round, and
 * otherwise continues with its value in the next round, without a vote.
 */
inline finish_recovery(merged_value) {
  first = (ANSWER(1) == NO_ANSWER -> 0 : ANSWER(1));
  second = (ANSWER(2) == NO_ANSWER -> 0 : ANSWER(2));
#ifdef BUG_OWN_DISK_IGNORED
  OWN = 0;
#endif
  highest = MAX(OWN, MAX(first, second));
  top_count = (ROUND(OWN) == ROUND(highest)) + (ROUND(first) == ROUND(highest)) + (ROUND(second) == ROUND(highest));
#ifdef BUG_REPEAT_A_CONTESTED_ROUND
  top_count = 1;
#endif
  if
  :: highest == 0 || (top_count == 1 && MAY_REPEAT(highest)) -> OWN = (highest == OWN -> OWN : COPY_OF(highest))
  :: else -> OWN = ESTIMATE(ROUND(highest) + 1, false, (IS_AMBIGUOUS(OWN) || IS_AMBIGUOUS(first) || IS_AMBIGUOUS(second) -> merged_value : VALUE(highest)))
  fi;
  /* Another record would be decided only in a round beyond the bound. */
  assert(decision == 0 || ROUND(OWN) <= ROUND(decision) || VALUE(OWN) == VALUE(decision));
#ifndef BUG_NO_FENCING
  for (round_index : 1 .. ROUNDS) { SENT(m, round_index) = 0 }
#endif
  for (sender_index : 0 .. 2) {
    is_fenced[PAIR(sender_index, m)] = false;
    is_outdated[PAIR(m, sender_index)] = false;
    is_early[PAIR(m, sender_index)] = false;
    answers[PAIR(m, sender_index)] = NO_ANSWER
  }
  is_recovering[m] = false;
  unrecovered_disk = (unrecovered_disk == m -> NOBODY : unrecovered_disk);
  if
  :: OWN > 0 && ROUND(OWN) <= ROUNDS -> SEND(OWN)
  :: else
  fi;
  skip
}

active [3] proctype recovery() {
  byte m = _pid - 3;
end:
  do
  :: d_step { slow_member == NOBODY && m <= RESTARTING_MEMBERS -> slow_member = m }
  :: d_step { MAY_RESTART -> restart() }
  :: d_step { MAY_LOSE_DISK -> restart(); unrecovered_disk = m; OWN = 0 }
#ifdef OLD_DISKS
  :: d_step { m == 0 && MAY_RESTART -> old_disk = OWN }
  /* The lost content becomes the next old disk. */
  :: d_step { m == 0 && MAY_LOSE_DISK -> restart(); unrecovered_disk = m; scratch = OWN; OWN = old_disk; old_disk = scratch }
#endif
  :: d_step { is_recovering[m] && ANSWER(1) == NO_ANSWER -> get_answer(1) }
  :: d_step { is_recovering[m] && ANSWER(2) == NO_ANSWER -> get_answer(2) }
  :: d_step { is_recovering[m] && HAS_ANSWERS -> finish_recovery(1) }
  :: d_step { is_recovering[m] && HAS_ANSWERS -> finish_recovery(2) }
  od
}
