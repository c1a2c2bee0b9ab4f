/*
 * One tick of one input group, of which two members restart, and one of them on old disks, which may
 * be from before an earlier loss. All decisions must be equal. The check needs 3 GB of memory.
 *
 * Each of these macros plants a bug in restarts.h that the check must find:
 * BUG_REPEAT_A_CONTESTED_ROUND, BUG_FIRST_ROUND_VOTE_AFTER_A_RESTART, BUG_KEEP_AN_EARLY_ANSWER.
 */
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifndef RESTARTING_MEMBERS
#define RESTARTING_MEMBERS 2
#endif
#define OLD_DISKS

#include "restarts.h"
