/*
 * One member joins the two instances of each tick, and releases the sensor inputs before the delayed
 * links are decided. What it releases must be what the log has, in the epoch that the log gives it.
 *
 * Each instance is reduced to its decision, as sealing.pml and recovery.pml justify. The member
 * learns those in any order, also of instances that the log drops.
 *
 * Each BUG_ macro plants a bug that the check must find.
 */
#define TICKS 4

/* The records of the first instance. Only the last two say that the tick has a second one. */
mtype = { WHOLE, RANGE, SENSORS, SENSORS_WITH_ENTRY };
#define HAS_LINKS(record) ((record) == SENSORS || (record) == SENSORS_WITH_ENTRY)
#define ABSENT 1
#define PRESENT 2

mtype records[TICKS];
byte links[TICKS];
byte end_tick, released_end_tick;
/* An entry starts the next epoch after its tick. */
byte epoch;

/* The log as a function of the decisions. A range also covers the next tick. */
hidden byte position, expected_epoch, is_dropped;
inline find_expected(tick) {
  expected_epoch = 0;
  is_dropped = false;
  for (position : 0 .. tick - 1) {
    assert(is_dropped || records[position] != 0);
    expected_epoch = expected_epoch + (!is_dropped && records[position] == SENSORS_WITH_ENTRY);
    is_dropped = !is_dropped && records[position] == RANGE
  }
  skip
}

#ifdef BUG_RELEASE_AFTER_AN_ENTRY
#define MAY_PASS(record) ((record) == SENSORS_WITH_ENTRY || (record) == SENSORS || (record) == WHOLE)
#else
#define MAY_PASS(record) ((record) == SENSORS || (record) == WHOLE)
#endif
#ifdef BUG_RELEASE_INSIDE_A_RANGE
#define MAY_RELEASE(record) ((record) != 0)
#define FOLLOWS_RELEASED (MAY_PASS(records[released_end_tick - 1]) || records[released_end_tick - 1] == RANGE)
#else
#define MAY_RELEASE(record) ((record) != 0 && (record) != RANGE)
#define FOLLOWS_RELEASED MAY_PASS(records[released_end_tick - 1])
#endif
#ifdef BUG_JOIN_BEFORE_THE_LINKS_ARE_DECIDED
#define HAS_DECIDED_LINKS true
#else
#define HAS_DECIDED_LINKS (links[end_tick] != 0)
#endif
#ifdef BUG_LINKS_OF_A_WHOLE_RECORD
#define JOINS(record) true
#else
#define JOINS(record) HAS_LINKS(record)
#endif

/* The links of each appended tick. Every member must have the same, whenever it appends. */
byte appended_links[TICKS];

active [TICKS] proctype instances() {
  byte t = _pid;
end:
  do
  :: d_step { records[t] == 0 -> records[t] = WHOLE }
  :: d_step { records[t] == 0 -> records[t] = RANGE }
  :: d_step { records[t] == 0 -> records[t] = SENSORS }
  :: d_step { records[t] == 0 -> records[t] = SENSORS_WITH_ENTRY }
  :: links[t] == 0 ->
     atomic {
       if
       :: links[t] = ABSENT
       :: links[t] = PRESENT
       fi;
       assert(appended_links[t] == 0 || appended_links[t] == (HAS_LINKS(records[t]) -> links[t] : ABSENT))
     }
  od
}

active proctype member() {
end:
  do
  /* Consensus.appendIfDecided */
  :: d_step {
       end_tick < TICKS && records[end_tick] != 0 && (!HAS_LINKS(records[end_tick]) || HAS_DECIDED_LINKS) ->
       appended_links[end_tick] = (JOINS(records[end_tick]) && links[end_tick] != 0 -> links[end_tick] : ABSENT);
       assert(HAS_LINKS(records[end_tick]) || appended_links[end_tick] == ABSENT);
       epoch = epoch + (records[end_tick] == SENSORS_WITH_ENTRY);
       end_tick = end_tick + (records[end_tick] == RANGE -> 2 : 1);
       released_end_tick = (end_tick > released_end_tick -> end_tick : released_end_tick)
     }
  /* Consensus.findSensorEndTick */
  :: d_step {
       released_end_tick < TICKS && MAY_RELEASE(records[released_end_tick]) &&
       (released_end_tick == end_tick || FOLLOWS_RELEASED) ->
       find_expected(released_end_tick);
       assert(!is_dropped && epoch == expected_epoch);
       released_end_tick++
     }
  od
}
