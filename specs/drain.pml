/*
 * The draining state of a dispute, which precedes the fence of trust.pml. That model covers it too,
 * because a replica there may pause at any time. This one has a nondeterministic component with three
 * replicas, a gateway that may fail at any time, and the majority of gateways that keeps running.
 *
 *   A selection makes the commands absent that the running gateways lack, so they must have every
 *   command that the other one has delivered.
 *
 * A history is a 1, followed by one bit for the output of each tick. Each BUG_ macro plants a bug that
 * the check must find.
 */
#define TICKS 3
#define TICK(history) (((history) > 1) + ((history) > 3) + ((history) > 7))
#define PREFIX(history, tick) (TICK(history) < (tick) -> 0 : (history) >> TICK(history) - (tick))
#define NEXT(r) (((r) + 1) % 3)
#define FAILING 0
#define RUNNING 1

mtype = { UNDISPUTED, DRAINING, FENCED };
mtype logged = UNDISPUTED;
mtype known[3] = UNDISPUTED;
byte histories[3] = 1;
byte delivered_ticks[2];

#define SHARES(r, tick) (PREFIX(histories[r], tick) != 0 && PREFIX(histories[r], tick) == PREFIX(histories[NEXT(r)], tick))
#define IS_AGREED(tick) (SHARES(0, tick) || SHARES(1, tick) || SHARES(2, tick))
#define CAN_DELIVER(gateway, r) (known[r] != FENCED && known[NEXT(r)] != FENCED && SHARES(r, delivered_ticks[gateway] + 1))

/* A replica that still steps can reach a stopped one, and agree with it. */
#ifdef BUG_DRAIN_WITH_A_QUORUM_OF_POSITIONS
#define HAS_POSITIONS (known[0] != UNDISPUTED && known[1] != UNDISPUTED)
#else
#define HAS_POSITIONS (known[0] != UNDISPUTED && known[1] != UNDISPUTED && known[2] != UNDISPUTED)
#endif

#ifdef BUG_FENCE_WITHOUT_DRAINING
#define IS_DRAINED true
#else
#define IS_DRAINED !IS_AGREED(delivered_ticks[RUNNING] + 1)
#endif

inline run_replica(r) {
  if
  :: known[r] == UNDISPUTED && TICK(histories[r]) < TICKS ->
    if
    :: histories[r] = histories[r] << 1
    :: histories[r] = histories[r] << 1 | 1
    fi
  :: known[r] != logged -> known[r] = logged
  :: CAN_DELIVER(FAILING, r) -> delivered_ticks[FAILING]++
  :: CAN_DELIVER(RUNNING, r) -> delivered_ticks[RUNNING]++
  fi;
  assert(logged != FENCED || delivered_ticks[FAILING] <= delivered_ticks[RUNNING])
}

init {
end:
  do
  :: atomic { run_replica(0) }
  :: atomic { run_replica(1) }
  :: atomic { run_replica(2) }
  :: atomic { logged == UNDISPUTED -> logged = DRAINING }
  :: atomic { logged == DRAINING && HAS_POSITIONS && IS_DRAINED -> logged = FENCED }
  od
}
