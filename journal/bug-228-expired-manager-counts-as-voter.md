# Bug 228: a manager with an expired certificate counts as a voter

A model that tested the operator's tools found it. One follower's certificate had expired, `status` showed no problem, and `safe-to-stop` approved the leader. After that stop, no leader was elected.

**Cause.** Only the sender of a Raft message was checked again, so the leader's open connection to that follower lasted.

**Fix.** The receiver checks its own certificate too. The leader then gets no answer, and shows it as down.

`safe-to-stop` also missed any other broken link between followers. Each now reports the managers that it cannot reach on their node port or Raft port, and one of the
remaining must be linked to a majority. A link counts only if it works in both directions, because the manager with the more recent log has to request the votes.
The first version probed only the node port, and so missed a filter on the Raft port.

**Cost.** One message in node protocol 3, one probe a second between any two managers, and one TCP connection a second from each follower to each other.

**Tests.** `RatisLogTest.followerWhoseCertificateHasExpiredIsNoActiveVoter`, `leaderLearnsOfABrokenLinkBetweenItsFollowers` and
`leaderLearnsOfAFilteredRaftPortBetweenItsFollowers`, and `ManagerMajorityTest`.
