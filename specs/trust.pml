/*
 * A producer and a consumer with three replicas each, one gateway, and the resolution of their dispute.
 * Either the producer is nondeterministic, or pipeline 0 has wrong memory. One replica may die, or all
 * may restart. cuts.pml covers snapshots, disks and the recomputation. There are two invariants:
 *
 *   A quorum confirms a prefix: what the gateway accepts is one history, which a quorum has computed.
 *   A resolution never alters a computed tick: it selects states that continue the delivered history,
 *   and fails only later steps.
 *
 * A history stands for a state and for its hash. The producer's is a 1, followed by one bit for the
 * output of each tick. The consumer's has, for each tick, the producer's history that it has read.
 * TICKS can be at most 3. Each BUG_ macro plants a bug that the check must find.
 */
#ifndef TICKS
#define TICKS 2
#endif

#define NONE 3
#define PRODUCER_TICK(history) (((history) > 1) + ((history) > 3) + ((history) > 7))
#define PRODUCER_PREFIX(history, tick) (PRODUCER_TICK(history) < (tick) -> 0 : (history) >> PRODUCER_TICK(history) - (tick))
#define CONSUMER_TICK(history) (((history) > 0) + ((history) > 15) + ((history) > 255))
#define CONSUMER_PREFIX(history, tick) (CONSUMER_TICK(history) < (tick) -> -1 : (history) & (1 << 4 * (tick)) - 1)
#define INPUT(history, tick) ((tick) == 0 -> 1 : (history) >> 4 * ((tick) - 1) & 15)
#define NEXT(r) (((r) + 1) % 3)
#define LAST(r) (((r) + 2) % 3)

bool is_nondeterministic;
byte producers[3] = 1;
short consumers[3];
byte dead_producer = NONE;
byte dead_consumer = NONE;
bool has_restarted;

/* The log. While halt_tick is 0, a pipeline that knows of the dispute stands still. */
bool is_disputed;
byte halt_tick;
bool knows_dispute[3];

/* The gateway. Once it is fenced, it reports what it has delivered. It may never learn of the dispute. */
short delivered;
bool is_fenced;

hidden byte selected, other, tick, best_rank, producer_mark, mark_tick;
hidden byte ranks[3];

#define DELIVERED_TICK CONSUMER_TICK(delivered)
#define END_TICK(r) (knows_dispute[r] -> halt_tick : TICKS)
#define HAS_FAULT (dead_producer != NONE || dead_consumer != NONE || has_restarted)

/* A publisher serves only the subscribers that have its generation, which the dispute raises. */
#ifdef BUG_NO_FENCE_AT_PUBLISHERS
#define SERVES_GATEWAY(r) true
#else
#define SERVES_GATEWAY(r) !knows_dispute[r]
#endif

#define COPY(source, r) ((source != dead_producer && knows_dispute[source] == knows_dispute[r]) \
  -> PRODUCER_PREFIX(producers[source], CONSUMER_TICK(consumers[r]) + 1) : 0)
#define FRAME(r) ((r != dead_consumer && SERVES_GATEWAY(r)) -> CONSUMER_PREFIX(consumers[r], DELIVERED_TICK + 1) : -1)

/* During a dispute the first copy counts, so that every replica reaches halt_tick. */
#ifdef BUG_HEDGE_ON_ONE_COPY
#define IS_TRUSTED(source, r) true
#else
#define IS_TRUSTED(source, r) (source == r || knows_dispute[r] || COPY(NEXT(r), r) == COPY(LAST(r), r))
#endif

#ifdef BUG_HASH_OF_ONE_TICK
#define OUTPUT(frame) (INPUT(frame, DELIVERED_TICK + 1) & 1)
#define ARE_EQUAL(frame, copy) (copy >= 0 && OUTPUT(frame) == OUTPUT(copy))
#else
#define ARE_EQUAL(frame, copy) (frame == copy)
#endif

/* A frame carries the previous hash too. */
#ifdef BUG_ACCEPT_FORK
#define CONTINUES(frame) true
#else
#define CONTINUES(frame) (CONSUMER_PREFIX(frame, DELIVERED_TICK) == delivered)
#endif

#define HAS_DELIVERED(r) (CONSUMER_PREFIX(consumers[r], DELIVERED_TICK) == delivered)
#define HAS_READ(r) (PRODUCER_PREFIX(producers[r], DELIVERED_TICK) == INPUT(delivered, DELIVERED_TICK))
#define STOP_TICK(r) (knows_dispute[r] * PRODUCER_TICK(producers[r]) > knows_dispute[r] * CONSUMER_TICK(consumers[r]) \
  -> PRODUCER_TICK(producers[r]) : knows_dispute[r] * CONSUMER_TICK(consumers[r]))
#define IS_HALTED(r) (knows_dispute[r] && (r == dead_producer || PRODUCER_TICK(producers[r]) >= halt_tick) \
  && (r == dead_consumer || CONSUMER_TICK(consumers[r]) >= halt_tick))

/* With wrong memory, the replicas of the other pipelines recompute equal states. */
#ifdef BUG_SELECT_WITH_MISSING_VOTE
#define IS_REFUTED (is_nondeterministic || (dead_producer != NONE && dead_producer != 0))
#else
#define IS_REFUTED is_nondeterministic
#endif

#ifdef BUG_IGNORE_GATEWAY
#define MARK_RANK 0
#else
#define MARK_RANK (TICKS + 1)
#endif

#ifdef BUG_IGNORE_SHARED_PREFIX
#define SHARED_RANK(tick) 0
#else
#define SHARED_RANK(tick) tick
#endif

/* A candidate ranks by having the marked hash, and then by the history that it shares with another. */
#define RANK_CANDIDATES(histories, PREFIX, dead, has_mark) \
  best_rank = 0; \
  for (selected : 0 .. 2) { \
    ranks[selected] = 0; \
    for (tick : 0 .. halt_tick) { \
      for (other : 0 .. 2) { \
        if \
        :: other != selected && other != dead && PREFIX(histories[other], tick) == PREFIX(histories[selected], tick) -> \
          ranks[selected] = SHARED_RANK(tick) \
        :: else \
        fi \
      } \
    } \
    ranks[selected] = (selected == dead -> 0 : 1 + ranks[selected] + MARK_RANK * (has_mark)); \
    best_rank = (ranks[selected] > best_rank -> ranks[selected] : best_rank) \
  }

/* Any candidate of the best rank may be selected, so each must continue the delivered history. */
inline check_selection(r) {
  assert(is_nondeterministic);
  assert(halt_tick >= DELIVERED_TICK);
  RANK_CANDIDATES(consumers, CONSUMER_PREFIX, dead_consumer, is_fenced && HAS_DELIVERED(selected));
  if
  :: ranks[r] == best_rank && !has_restarted && (is_fenced || !HAS_FAULT) ->
    assert(HAS_DELIVERED(r));
#ifdef BUG_MARK_INPUT_AT_HALT_TICK
    mark_tick = halt_tick;
#else
    mark_tick = DELIVERED_TICK;
#endif
    producer_mark = INPUT(consumers[r], mark_tick);
#ifdef BUG_SELECT_BY_PIPELINE
    RANK_CANDIDATES(producers, PRODUCER_PREFIX, dead_producer, selected == r);
#else
    RANK_CANDIDATES(producers, PRODUCER_PREFIX, dead_producer,
      is_fenced && PRODUCER_PREFIX(producers[selected], mark_tick) == producer_mark);
#endif
    for (selected : 0 .. 2) { assert(ranks[selected] < best_rank || HAS_READ(selected)) }
  :: else
  fi;
  skip
}

inline read_copy(source, r) {
  r != dead_consumer && CONSUMER_TICK(consumers[r]) < END_TICK(r) && COPY(source, r) != 0 && IS_TRUSTED(source, r) ->
  consumers[r] = consumers[r] | COPY(source, r) << 4 * CONSUMER_TICK(consumers[r])
}

inline run_pipeline(r) {
  if
  :: r != dead_producer && PRODUCER_TICK(producers[r]) < END_TICK(r) ->
    if
    :: producers[r] = producers[r] << 1
    :: is_nondeterministic || r == 0 -> producers[r] = producers[r] << 1 | 1
    fi
  :: read_copy(r, r)
  :: read_copy(NEXT(r), r)
  :: read_copy(LAST(r), r)
  :: is_disputed && !knows_dispute[r] -> knows_dispute[r] = true
  :: !HAS_FAULT -> dead_producer = r
  :: !HAS_FAULT -> dead_consumer = r
  :: !HAS_FAULT && !is_disputed ->
    d_step { has_restarted = true; for (other : 0 .. 2) { producers[other] = 1; consumers[other] = 0 }; skip }
  fi
}

inline run_gateway(r) {
  if
  :: is_disputed && !is_fenced -> is_fenced = true
  :: !is_fenced && FRAME(r) >= 0 && ARE_EQUAL(FRAME(r), FRAME(NEXT(r))) && CONTINUES(FRAME(r)) ->
    assert(CONSUMER_PREFIX(FRAME(r), DELIVERED_TICK) == delivered);
    delivered = FRAME(r);
    assert(HAS_DELIVERED(0) + HAS_DELIVERED(1) + HAS_DELIVERED(2) >= 2);
    assert(HAS_READ(0) + HAS_READ(1) + HAS_READ(2) >= 2);
    assert(is_nondeterministic || INPUT(delivered, DELIVERED_TICK) == 1 << DELIVERED_TICK)
  fi
}

/* No action has a timeout, and the manager may start a dispute at any time. */
inline run_manager(r) {
  if
  :: !is_disputed -> is_disputed = true
#ifdef BUG_HALT_WITHOUT_POSITIONS
  :: is_disputed && halt_tick == 0 -> halt_tick = 1
#else
  :: halt_tick == 0 && knows_dispute[r] && knows_dispute[NEXT(r)] && (!has_restarted || is_fenced) ->
    halt_tick = (STOP_TICK(r) > STOP_TICK(NEXT(r)) -> STOP_TICK(r) : STOP_TICK(NEXT(r)));
    halt_tick = (has_restarted && DELIVERED_TICK > halt_tick -> DELIVERED_TICK : halt_tick)
#endif
  :: halt_tick != 0 && IS_HALTED(0) && IS_HALTED(1) && IS_HALTED(2) && IS_REFUTED -> d_step { check_selection(r) }
  fi
}

init {
  if
  :: is_nondeterministic = true
  :: skip
  fi;
end:
  do
  :: atomic { if :: run_pipeline(0) :: run_gateway(0) :: run_manager(0) fi }
  :: atomic { if :: run_pipeline(1) :: run_gateway(1) :: run_manager(1) fi }
  :: atomic { if :: run_pipeline(2) :: run_gateway(2) :: run_manager(2) fi }
  od
}
