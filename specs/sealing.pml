/*
 * One tick of one input group, without restarts. All decisions must be equal, whatever inputs each
 * member has.
 *
 * Each BUG_ macro plants a bug that the check must find.
 */
#ifndef ROUNDS
#define ROUNDS 3
#endif
#define VALUES 3
#define HEARS(receiver, sender) true
#define SLOW_MEMBER 2

#if defined(BUG_VOTE_AFTER_A_REPORT)
#define MAY_PROPOSE (ROUND(OWN) <= 1)
#elif defined(BUG_COPY_WITHIN_A_ROUND)
#define MAY_COPY(round) (ROUND(OWN) <= round)
#elif defined(BUG_MERGE_IGNORES_A_VOTE)
#define IS_BINDING(estimate) false
#elif defined(BUG_ANY_MEMBER_VOTES_IN_THE_FIRST_ROUND)
#define MAY_VOTE_FIRST(m) true
#elif defined(BUG_COPY_OF_A_FIRST_ROUND_VOTE)
#define COPY_OF(estimate) estimate
#elif defined(BUG_VOTE_FOR_A_MERGE_OF_TWO)
#define IS_MERGE_A_VOTE true
#elif defined(BUG_MERGE_DEPENDS_ON_THE_MEMBER)
#define MERGE_OF_ALL VALUE(OWN)
#elif defined(BUG_EQUAL_REPORTS_DECIDE)
#define DECIDES(first, second) (first > 0 && first == second)
#define HAS_OWN_VOTE(vote) true
#endif

#include "rounds.h"
