# Bug 228: a manager with an expired certificate counts as a voter

A model that tested the operator's tools found it. One follower's certificate had expired, `status` showed no problem, and `safe-to-stop` approved the leader. After that stop, no leader was elected.

**Cause.** Only the sender of a Raft message was checked again, so the leader's open connection to that follower lasted.

**Fix.** The receiver checks its own certificate too. The leader then gets no answer, and shows it as down.

`safe-to-stop` also missed any other broken link between followers. Each now reports the managers that it cannot reach on their node ports, and one of the remaining must reach a majority.

**Cost.** One message in node protocol 3, and one probe a second between any two managers. A filter on the Raft port alone is not detected.

**Tests.** `RatisLogTest.followerWhoseCertificateHasExpiredIsNoActiveVoter` and `leaderLearnsOfABrokenLinkBetweenItsFollowers`, and `ManagerMajorityTest`.

**Still open.** The followers do not probe the Raft port. `RatisLogTest.leaderLearnsOfAFilteredRaftPortBetweenItsFollowers` is expected to fail.
