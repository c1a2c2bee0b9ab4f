/*
 * The members of one input group change while several ticks are in flight.
 * All decisions of a tick must be equal.
 *
 * Each of these macros plants a bug in members.h that the check must find:
 * BUG_EFFECT_FROM_THE_NEXT_TICK, BUG_VOTE_BEFORE_THE_MEMBERS_ARE_KNOWN.
 */
#ifndef TICKS
#define TICKS 3
#endif
#ifndef ALPHA
#define ALPHA 2
#endif
#define RESTARTING 0

#include "members.h"
