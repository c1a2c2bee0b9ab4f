/*
 * One tick of one input group, of which one member restarts on old disks, which may be from before
 * an earlier loss. All decisions must be equal.
 *
 * Each of these macros plants a bug in restarts.h that the check must find:
 * BUG_REPEAT_A_CONTESTED_ROUND, BUG_FIRST_ROUND_VOTE_AFTER_A_RESTART.
 */
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#define RESTARTING_MEMBERS 1
#define OLD_DISKS

#include "restarts.h"
