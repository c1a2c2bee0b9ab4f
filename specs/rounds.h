/*
 * The rules of TickInstance for one tick and three members, shared by sealing.pml and recovery.pml.
 *
 * A member sends one estimate per round, after its fsync. A sent estimate stays deliverable, which
 * covers loss, delay, duplication and reordering. A receiver acts on any that it can hear, at any
 * time, which covers every timeout. A member may start with any record, so nothing is assumed about
 * clients. The including model defines ROUNDS, VALUES, HEARS and the SLOW_MEMBER that is outside the
 * fast quorum, and may replace the rules that it plants bugs in.
 */
#define PEER(m, offset) (((m) + (offset)) % 3)

/* An estimate is one byte, or 0 for none. A later round is greater, and then a vote. */
#define ESTIMATE(round, is_vote, value) ((round) * 8 + (is_vote) * 4 + (value))
#define ROUND(estimate) ((estimate) / 8)
#define IS_VOTE(estimate) ((estimate) / 4 % 2)
#define VALUE(estimate) ((estimate) % 4)

#define ARE_DIFFERENT_VOTES(first, second) (IS_VOTE(first) && IS_VOTE(second) && first != second)

#define SENT(m, round) sent[(m) * ROUNDS + (round) - 1]
#define HEARD(m, sender, round) (HEARS(m, sender) -> SENT(sender, round) : 0)
#define OWN current[m]
#define OTHER(offset) HEARD(m, PEER(m, offset), ROUND(OWN))
#define MAY_ADVANCE (MAY_VOTE(m) && OWN > 0 && ROUND(OWN) < ROUNDS)

#ifndef MAY_VOTE
#define MAY_VOTE(m) true
#endif
#ifndef IS_PAST
#define IS_PAST(m, round) (ROUND(current[m]) > round)
#endif
#ifndef MAY_COPY
#define MAY_COPY(round) (ROUND(OWN) < round)
#endif
#ifndef MAY_PROPOSE
#define MAY_PROPOSE (OWN == 0)
#endif
#ifndef IS_BINDING
#define IS_BINDING(estimate) IS_VOTE(estimate)
#endif
#ifndef MAY_VOTE_FIRST
#define MAY_VOTE_FIRST(m) (m != SLOW_MEMBER)
#endif
#ifndef COPY_OF
#define COPY_OF(estimate) (ROUND(estimate) == 1 -> ESTIMATE(1, false, VALUE(estimate)) : estimate)
#endif
#ifndef IS_MERGE_A_VOTE
#define IS_MERGE_A_VOTE false
#endif
#ifndef MERGE_OF_ALL
#define MERGE_OF_ALL VALUE(SENT(0, ROUND(OWN)))
#endif
#ifndef HAS_OWN_VOTE
#define HAS_OWN_VOTE(vote) (MAY_VOTE(m) && IS_VOTE(OWN) && VALUE(OWN) == VALUE(vote) && ROUND(OWN) >= ROUND(vote))
#endif
#ifndef DECIDES
#define DECIDES(first, second) (IS_VOTE(first) && IS_VOTE(second) && first == second)
#endif

byte current[3];
byte sent[3 * ROUNDS];
/* The deciding vote of the lowest round. */
byte decision;
hidden byte learner, scratch, round_index, sender_index;

/*
 * Every member learns what it can, at once. Only the first round can have different votes.
 * Estimates that no member can use any more are removed.
 */
inline finish_step() {
  learner = m;
  for (m : 0 .. 2) {
    for (round_index : 1 .. ROUNDS) {
      for (sender_index : 0 .. 2) {
        scratch = HEARD(m, sender_index, round_index);
        assert(round_index == 1 || !ARE_DIFFERENT_VOTES(scratch, HEARD(m, PEER(sender_index, 1), round_index)));
        if
        :: DECIDES(scratch, HEARD(m, PEER(sender_index, 1), round_index)) && HAS_OWN_VOTE(scratch) ->
           assert(decision == 0 || VALUE(decision) == VALUE(scratch));
           decision = (decision == 0 || scratch < decision -> scratch : decision)
        :: else
        fi
      }
    }
  }
  m = learner;
  for (sender_index : 0 .. 3 * ROUNDS - 1) {
    scratch = sender_index % ROUNDS + 1;
    sent[sender_index] = (IS_PAST(0, scratch) && IS_PAST(1, scratch) && IS_PAST(2, scratch) &&
                          !IS_VOTE(sent[sender_index]) -> 0 : sent[sender_index])
  }
  skip
}

#define SEND(estimate) scratch = (estimate); OWN = scratch; SENT(m, ROUND(scratch)) = scratch; finish_step()

/* The first estimate: the member's own inputs. Only the fast quorum may vote with it. */
#define PROPOSE(value) \
  :: d_step { MAY_VOTE(m) && MAY_PROPOSE && value <= VALUES -> SEND(ESTIMATE(1, false, value)) } \
  :: d_step { MAY_VOTE(m) && MAY_PROPOSE && value <= VALUES && MAY_VOTE_FIRST(m) -> SEND(ESTIMATE(1, true, value)) }

/* A majority is equal: vote. */
#define VOTE_WITH(offset) \
  :: d_step { MAY_ADVANCE && VALUE(OTHER(offset)) == VALUE(OWN) -> \
       SEND(ESTIMATE(ROUND(OWN) + 1, true, VALUE(OWN))) }

/* A majority differs: keep the value of its only vote. Otherwise any value stands for the merge. */
#define MERGE_WITH(offset, value) \
  :: d_step { MAY_ADVANCE && value <= VALUES && OTHER(offset) > 0 && VALUE(OTHER(offset)) != VALUE(OWN) && \
       (IS_BINDING(OWN) == IS_BINDING(OTHER(offset)) || value == VALUE((IS_BINDING(OWN) -> OWN : OTHER(offset)))) -> \
       SEND(ESTIMATE(ROUND(OWN) + 1, IS_MERGE_A_VOTE, value)) }

/* A member that is behind repeats a peer's estimate of a later round, in the first without its vote. */
#define COPY(round) \
  :: d_step { MAY_VOTE(m) && round <= ROUNDS && MAY_COPY(round) && HEARD(m, PEER(m, 1), round) > 0 -> \
       SEND(COPY_OF(SENT(PEER(m, 1), round))) } \
  :: d_step { MAY_VOTE(m) && round <= ROUNDS && MAY_COPY(round) && HEARD(m, PEER(m, 2), round) > 0 -> \
       SEND(COPY_OF(SENT(PEER(m, 2), round))) }

active [3] proctype member() {
  byte m = _pid;
end:
  do
  PROPOSE(1) PROPOSE(2) PROPOSE(3)
  VOTE_WITH(1) VOTE_WITH(2)
  :: d_step {
       MAY_ADVANCE && OTHER(1) > 0 && VALUE(OTHER(1)) == VALUE(OTHER(2)) ->
       SEND(ESTIMATE(ROUND(OWN) + 1, true, VALUE(OTHER(1))))
     }
  /* All three differ, so nothing is decided, and every member computes the same merge. */
  :: d_step {
       MAY_ADVANCE && OTHER(1) > 0 && OTHER(2) > 0 && VALUE(OTHER(1)) != VALUE(OTHER(2)) &&
       VALUE(OTHER(1)) != VALUE(OWN) && VALUE(OTHER(2)) != VALUE(OWN) ->
       SEND(ESTIMATE(ROUND(OWN) + 1, true, MERGE_OF_ALL))
     }
  MERGE_WITH(1, 1) MERGE_WITH(1, 2) MERGE_WITH(1, 3) MERGE_WITH(2, 1) MERGE_WITH(2, 2) MERGE_WITH(2, 3)
  COPY(1) COPY(2) COPY(3) COPY(4) COPY(5)
  od
}
