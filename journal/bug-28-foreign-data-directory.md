# Bug 28: a previous cluster's disk overwrote the managers' log

A model that tested the managers' storage found it. One manager restarted on its directory of an earlier cluster, whose term was
higher. It became the leader and replaced both peers' logs.

**Cause.** No data directory named its cluster or node.

**Fix.** Every role writes its name and the fingerprint of its certificate authority to `owner`, and refuses a directory that has
others. The first version claimed any directory without that file, and a model that tested the fix repeated the loss with a disk of the
previous release. A cluster whose file has `authority_sha256` has always written `owner`, so it now refuses data without one.

**Still open.** A cluster that an earlier release created must claim its own data at the upgrade, and cannot tell it from that of
another such cluster.

**Cost.** Whoever replaces the authority and keeps the data must make `owner` an empty file.

**Tests.** `TransportSecurityTest.refusesTheDataDirectoryOfAnotherClusterOrNode`, and `DataDirectoryOwnerTest`, whose last case shows the
open part and is expected to fail.
