/*
 * The members of one input group change, and any gateway loses its disk at any moment.
 * All decisions of a tick must be equal.
 *
 * Each of these macros plants a bug in members.h that the check must find:
 * BUG_RECOVER_FROM_ANY_TWO_GATEWAYS, BUG_DECISIONS_NOT_FETCHED, BUG_NEW_MEMBER_SKIPS_RECOVERY,
 * BUG_LATER_MEMBERS_NEED_NO_ANSWERS, BUG_OBSERVER_LEARNS_FROM_VOTES,
 * BUG_FIRST_ROUND_VOTE_WITHIN_THE_WINDOW.
 */
#ifndef TICKS
#define TICKS 2
#endif
#ifndef ALPHA
#define ALPHA 1
#endif
#define RESTARTING 15

#include "members.h"
