/*
 * Two senders feed one substation with different payloads, and each member receives any of them
 * first. Two members must never vote for different records in the first round of a tick, because
 * sealing.pml shows that they would then have to wait for the third member.
 *
 * Decisions are given, and may name any sender. Each BUG_ macro plants a bug that the check must find.
 */
#define TICKS 4
#define ALPHA 2
#define NO_SENDER 3

/* The sender that each decided record names, or 0 if it names none. */
byte entries[TICKS];
byte decided_end_tick;
byte end_ticks[2];
byte next_ticks[2];
/* The sender whose input is in the first vote for each tick, NO_SENDER, or 0. */
byte votes[TICKS];
hidden int position, pinned;

#ifdef BUG_SENDER_FROM_THE_NEWEST_RECORD
#define DELAY 1
#else
#define DELAY ALPHA
#endif
#if defined(BUG_ANY_SENDER_IS_COMPLETE)
#define IS_COMPLETE(input) (input == pinned || (input != NO_SENDER && pinned != NO_SENDER))
#elif defined(BUG_VOTE_WITH_AN_UNEXPECTED_INPUT)
#define IS_COMPLETE(input) (input == pinned || pinned == NO_SENDER)
#elif defined(BUG_VOTE_WITHOUT_A_SILENT_SENDER)
#define IS_COMPLETE(input) (input == pinned || input == NO_SENDER)
#else
#define IS_COMPLETE(input) (input == pinned)
#endif
#define MAY_START (next_ticks[m] < TICKS && next_ticks[m] < end_ticks[m] + ALPHA)

/* TickStarter.isComplete, for the input that the member holds. */
inline start_tick(input) {
  pinned = NO_SENDER;
  for (position : 0 .. end_ticks[m] - 1) {
    pinned = (position + DELAY <= next_ticks[m] && entries[position] > 0 -> entries[position] : pinned)
  }
  if
  :: IS_COMPLETE(input) ->
     assert(votes[next_ticks[m]] == 0 || votes[next_ticks[m]] == input);
     votes[next_ticks[m]] = input
  :: else
  fi;
  next_ticks[m]++
}

active [2] proctype member() {
  byte m = _pid;
end:
  do
  :: d_step { MAY_START -> start_tick(1) }
  :: d_step { MAY_START -> start_tick(2) }
  :: d_step { MAY_START -> start_tick(NO_SENDER) }
  :: d_step { end_ticks[m] < decided_end_tick -> end_ticks[m]++ }
  od
}

#define DECIDE(entry) \
  :: d_step { decided_end_tick < TICKS -> entries[decided_end_tick] = entry; decided_end_tick++ }

active proctype log() {
end:
  do
  DECIDE(0) DECIDE(1) DECIDE(2) DECIDE(NO_SENDER)
  od
}
