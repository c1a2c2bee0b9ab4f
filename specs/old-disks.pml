/*
 * One tick of one input group, of which one member restarts on old disks, which may be from before
 * an earlier loss. All decisions must be equal.
 *
 * Each of these macros plants a bug in restarts.h that the check must find:
 * BUG_REPEAT_A_CONTESTED_ROUND, BUG_FIRST_ROUND_VOTE_AFTER_A_RESTART, BUG_KEEP_AN_EARLY_ANSWER.
 * The last needs a second member that restarts. Without it, -DRESTARTING_MEMBERS=2 takes minutes.
 */
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifdef BUG_KEEP_AN_EARLY_ANSWER
#define RESTARTING_MEMBERS 2
#elif !defined(RESTARTING_MEMBERS)
#define RESTARTING_MEMBERS 1
#endif
#define OLD_DISKS

#include "restarts.h"
