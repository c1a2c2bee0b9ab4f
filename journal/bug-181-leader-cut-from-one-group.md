# Bug 181: a leader that could not reach one group kept its role

**Found by** a model that tested the core. With the links to two of five gateways cut, that group's changes rolled back, and its cuts stopped.

**Cause.** The leader compared only majorities of all gateways.

**Fix.** With two or more unreachable gateways, it transfers its role to a manager that reaches more.

**Cost.** One field in node protocol 3. While two gateways are paused, the role can pass once a minute through all managers, because only a leader
notices that they are silent.

**Test.** `LeadershipTransferTest.transfersIfTwoOfFiveGatewaysAreUnreachableButNotForOne`.
