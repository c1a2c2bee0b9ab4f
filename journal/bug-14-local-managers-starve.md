# Bug 14: the managers of a local cluster elected no leader on busy cores

[A check of the promises under load](promise-check-under-load.md) found it. With 32 busy processes on 2 cores, and no permission
for real-time scheduling, no leader was elected in 14 s, and in a repetition none in 40 s.

**Cause.** Without that permission, `NodeJvm` started a local manager at nice 12, and Raft's threads could not raise their priority again.

**Fix.** A local manager starts at normal priority, as one under systemd always did. Its planning, its lanes and its compiler threads still
lower themselves. The same election took 2.1 s. Lowering every thread but Raft's was rejected: a new leader serves nothing until its event loop has run.

**Cost.** Without real-time scheduling, a manager's start and event loop compete with cycles. On two cores of a loaded machine, the change
of `smoke` missed 16 and 789 cycles, against 172 and 0 before. Four runs cannot tell that from noise.

**Test.** `NodeJvmTest.startsAManagerAtNormalPriorityWithoutRealTimePermission`. It failed before the fix only without the permission, and shows the cause, not a lost election.
