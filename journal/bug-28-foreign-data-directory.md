# Bug 28: a previous cluster's disk overwrote the managers' log

A model that tested the managers' storage found it. One manager restarted on its directory of an earlier cluster, whose term was
higher. It became the leader and replaced both peers' logs.

**Cause.** No data directory named its cluster or node.

**Fix.** Every role writes its name and the fingerprint of its certificate authority to `owner`, and refuses a directory that has
others. A directory of an earlier release has nothing to tell its cluster by, so the first node that opens it claims it.

**Cost.** Whoever replaces the authority and keeps the data must delete `owner`.

**Test.** `TransportSecurityTest.refusesTheDataDirectoryOfAnotherClusterOrNode`.
