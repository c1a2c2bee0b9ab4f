# Bug 14: the managers of a local cluster may elect no leader on busy cores

Open. [A check of the promises under load](promise-check-under-load.md) found it. With 32 busy processes on 2 cores, and no permission
for real-time scheduling, no leader was elected in 14 s.

**Cause.** Without that permission, `NodeJvm` starts a local manager at nice 12, and Raft's threads cannot raise their priority again.

**Why it is open.** A lower nice value trades elections for cycles: with managers at 5 and less nice background threads, `smoke`
[missed thousands of cycles instead of 34](node-jvm-options.md). A fix must lower all threads but Raft's, also while the JVM starts. That
has not been tried.

**Test.** `NodeJvmTest.startsAManagerAtNormalPriorityWithoutRealTimeScheduling` is expected to fail. It shows the cause, not a lost
election, which depends on the machine's load.
