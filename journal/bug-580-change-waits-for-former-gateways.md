# Bug 580: a change waited for gateways that had left its groups

**Found by** [the first run of the second target](national-grid.md). Its move was still `preparing` 170 s after the last copy had ended, with "no majority of the gateways of group region-1 has the plan". That group had left two slow gateways meanwhile.

**Wrong guesses.** A copy that had not started, because a pinned worker was never used; and relocations that kept every assignment from being current. The leader's log refuted both.

**Cause.** A transition holds each group's plan as of its planning, with the members of that time. Preparation counted votes among those, and the activation was requested from them and read from them. A held change has days in which gateways can be replaced.
The simulator's changes end within seconds, so none saw two replacements in one group.

**Fix.** All three take the members from the running deployment. Only a group that the change adds has the planned ones.

**Test.** `GatewayMembershipTest.changeIsAppliedAfterMembersWereReplacedSinceItsPlan`, with two and with three members replaced.
