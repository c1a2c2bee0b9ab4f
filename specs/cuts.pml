/*
 * Votes, cuts, recovery and recomputations of one deterministic component with three replicas and one gateway.
 * Replica 0 has wrong memory. Any replica restarts, and loses its disk once all have recovered.
 * Every delivered result and every cut must be right, no other replica
 * may take a wrong state, and a disk must hold the cut. TICKS can be at most 3.
 *
 * A history has two bits for the outcome of each tick. It stands for a state, for its digest, and
 * for a frame with its header and history hash. No action has a timeout, and the manager may
 * take any replica for dead. Each BUG_ macro plants a bug that the check must find.
 */
#ifndef TICKS
#define TICKS 1
#endif
#ifndef GENERATIONS
#define GENERATIONS 2
#endif

#define RIGHT 1
#define WRONG 3
#define NONE 255
#define ALL 3

#define TICK(history) (((history) > 0) + ((history) > 3) + ((history) > 15))
#define PREFIX(history, tick) ((history) & ((1 << 2 * (tick)) - 1))
#define IS_WRONG(history) ((history) != NONE && ((history) & ((history) >> 1) & 21) != 0)
#define EXPECTED(tick) PREFIX(RIGHT | RIGHT << 2 | RIGHT << 4, tick)

/* The log. */
byte generation;
byte halt_tick;                      /* of the running recomputation, or 0 */
byte cut;
byte voter = ALL;                    /* the replica onto which the quorum is lowered */

/* The replicas. */
byte generations[3];
byte states[3];
byte new_snapshots[3] = NONE;
byte cut_snapshots[3];

/* The gateway. */
byte gateway_generation;
bool is_fenced;
byte delivered;
byte frames[3] = NONE; /* what each replica offers for the tick after the delivered ones */
bool is_outvoted;      /* replica 0, which has not learned it yet */

hidden byte holder;

#define MAJORITY(a, b, c) (((a) != NONE && ((a) == (b) || (a) == (c))) -> (a) : ((b) == (c) -> (b) : NONE))
#define QUORUM(values) (voter == ALL -> MAJORITY(values[0], values[1], values[2]) : values[voter % 3])
#define COUNT(values, value) ((values[0] == (value)) + (values[1] == (value)) + (values[2] == (value)))
#define IS_DISPUTED (COUNT(frames, NONE) <= 1 && QUORUM(frames) == NONE)
#define HASH(r) ((generations[r] == generation && states[r] != NONE && TICK(states[r]) == halt_tick) -> states[r] : NONE)
#define HASHES_AGREE (MAJORITY(HASH(0), HASH(1), HASH(2)) != NONE)
#define IS_SUSPECT(r) (IS_DISPUTED || (r == 0 && is_outvoted))

/* Outside the fault model: a last survivor is wrong, and no node has compared its values. */
#define IS_WRONG_UNDETECTED(r) \
  (!IS_SUSPECT(r) && (IS_WRONG(states[r]) || IS_WRONG(frames[r]) || IS_WRONG(new_snapshots[r])))

#ifdef BUG_ACCEPT_AFTER_TIMEOUT
#define ACCEPTED_FRAME(r) frames[r]
#else
#define ACCEPTED_FRAME(r) QUORUM(frames)
#endif

#define IS_CURRENT(r) (generations[r] >= gateway_generation)

#define FRAME(r) ((states[r] != NONE && TICK(states[r]) > TICK(delivered) && IS_CURRENT(r) && !is_fenced) \
  -> PREFIX(states[r], TICK(delivered) + 1) : NONE)

#ifdef BUG_COPY_UNCONFIRMED_STATE
#define IS_CONFIRMED(r) (states[r] != NONE)
#else
#define IS_CONFIRMED(r) (states[r] != NONE && states[r] == QUORUM(states))
#endif

#define MAY_COPY(r, source) (IS_CONFIRMED(source) && generations[source] == generations[r])

#ifdef BUG_LOAD_UNVERIFIED_SNAPSHOT
#define IS_CUT_SNAPSHOT(r) (cut_snapshots[r] != NONE)
#else
#define IS_CUT_SNAPSHOT(r) (cut_snapshots[r] == cut)
#endif

#ifdef BUG_CUT_ON_ONE_DISK
#define DISK_COUNT 1
#else
#define DISK_COUNT 2
#endif

#ifdef BUG_RECOVERED_WHEN_RUNNING
#define HAVE_RECOVERED (COUNT(states, NONE) == 0)
#else
#define HAVE_RECOVERED (COUNT(states, NONE) == 0 && COUNT(cut_snapshots, cut) == 3)
#endif

#ifdef BUG_LOWER_ONTO_SUSPECT
#define MAY_VOTE_ALONE(r) true
#else
#define MAY_VOTE_ALONE(r) !IS_SUSPECT(r)
#endif

inline run_replica(r) {
  if
  :: generations[r] != generation ->
    generations[r] = generation;
    new_snapshots[r] = NONE;
    states[r] = NONE
  :: states[r] != NONE && TICK(states[r]) < ((generations[r] == generation && halt_tick != 0) -> halt_tick : TICKS) ->
    if
    :: states[r] = states[r] | RIGHT << 2 * TICK(states[r])
    :: r == 0 && voter != 0 -> states[r] = states[r] | WRONG << 2 * TICK(states[r])
    fi;
    if
    :: new_snapshots[r] == NONE && TICK(states[r]) == TICK(cut) + 1 -> new_snapshots[r] = states[r]
    :: else
    fi
  :: states[r] != NONE -> /* it restarts, or learns that it has diverged */
#ifdef BUG_DIVERGED_DELETES_SNAPSHOT
    cut_snapshots[r] = NONE;
#endif
    states[r] = NONE
  :: HAVE_RECOVERED && cut != 0 -> states[r] = NONE; new_snapshots[r] = NONE; cut_snapshots[r] = NONE
  :: states[r] == NONE && IS_CUT_SNAPSHOT(r) -> states[r] = cut_snapshots[r]
  :: states[r] == NONE && MAY_COPY(r, (r + 1) % 3) -> states[r] = states[(r + 1) % 3]
  :: states[r] == NONE && MAY_COPY(r, (r + 2) % 3) -> states[r] = states[(r + 2) % 3]
  :: !IS_CUT_SNAPSHOT(r) && IS_CUT_SNAPSHOT((r + 1) % 3) -> cut_snapshots[r] = cut_snapshots[(r + 1) % 3]
  :: !IS_CUT_SNAPSHOT(r) && IS_CUT_SNAPSHOT((r + 2) % 3) -> cut_snapshots[r] = cut_snapshots[(r + 2) % 3]
  fi
}

inline run_gateway(r) {
  if
  :: gateway_generation != generation || is_fenced != (halt_tick != 0) ->
    gateway_generation = generation;
    is_fenced = (halt_tick != 0)
  :: ACCEPTED_FRAME(r) != NONE ->
    delivered = ACCEPTED_FRAME(r);
    is_outvoted = (frames[0] == NONE -> is_outvoted : frames[0] != delivered)
  fi
}

inline run_manager(r) {
  if
  :: halt_tick == 0 && QUORUM(new_snapshots) != NONE && new_snapshots[r] == QUORUM(new_snapshots) &&
      generations[r] == generation && TICK(new_snapshots[r]) <= TICK(delivered) &&
      COUNT(new_snapshots, new_snapshots[r]) >= DISK_COUNT ->
    cut = new_snapshots[r];
    for (holder : 0 .. 2) { cut_snapshots[holder] = new_snapshots[holder]; new_snapshots[holder] = NONE }
    assert(COUNT(cut_snapshots, cut) >= 2)
  :: voter == ALL && halt_tick == 0 && MAY_VOTE_ALONE(r) && !IS_WRONG_UNDETECTED(r) -> voter = r
  :: voter == r -> voter = ALL
  :: halt_tick == 0 && IS_DISPUTED && gateway_generation == generation && generation < GENERATIONS ->
    generation++;
    halt_tick = TICK(delivered) + 1
  :: halt_tick != 0 && HASHES_AGREE -> halt_tick = 0
  fi
}

inline run_nodes(r) {
  if
  :: run_replica(r)
  :: run_gateway(r)
  :: run_manager(r)
  fi;
  d_step {
    frames[0] = FRAME(0); frames[1] = FRAME(1); frames[2] = FRAME(2);
    assert(delivered == EXPECTED(TICK(delivered)));
    assert(cut == EXPECTED(TICK(cut)));
    assert(!IS_WRONG(states[1]) && !IS_WRONG(states[2]));
    assert(cut == 0 || COUNT(cut_snapshots, cut) > 0)
  }
}

active [3] proctype nodes() {
end:
  do
  :: atomic { run_nodes(_pid) }
  od
}
