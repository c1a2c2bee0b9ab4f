/*
 * One tick of one input group, whose members restart, also at the same time. One at a time does so
 * on an empty disk. All decisions must be equal.
 *
 * Each of these macros plants a bug in restarts.h that the check must find:
 * BUG_VOTE_WITHOUT_RECOVERY, BUG_RECOVER_FROM_ONE_PEER, BUG_NO_FENCING, BUG_OWN_DISK_IGNORED,
 * BUG_LEARN_WITHOUT_AN_OWN_VOTE, BUG_RECOVER_A_VOTE_AS_A_FIRST_REPORT.
 */
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define RESTARTING_MEMBERS 2

#include "restarts.h"
