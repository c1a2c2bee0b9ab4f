# Bug 28: a previous cluster's disk overwrote the managers' log

A model that tested the managers' storage found it. One manager restarted on its directory of an earlier cluster, whose term was
higher. It became the leader and replaced both peers' logs.

**Cause.** No data directory named its cluster or node.

**Fix.** Every role writes its name and the fingerprint of its certificate authority to `owner`, and refuses a directory that has
others. A cluster whose file has `authority_sha256` has always written `owner`, so it refuses data without one.

A cluster that an earlier release created must open data without `owner`, and recognizes it by its changes (`LogLineage`):

- A recovering manager adopts the most recent log only if that has the last applied change of every other. One whose log most
  managers contradict stops. The others do not vote until the conflict has ended.
- A gateway or worker takes no assignment until the leader has confirmed the last activation tick in its stored one.

A refused node deletes the `owner` that it has just written, so the directory still opens in its own cluster.

**Failed and rejected attempts.** The first version claimed any directory without `owner`, and a model that tested the fix repeated the
loss with a disk of the previous release. The addresses in Raft's configuration are equal for two clusters on the same machines. Data
that is older than the authority is legitimate after the authority was replaced. A record of earlier claims does not exist yet at the upgrade.

Before its first network, a cluster has no applied change, and so it adopted another's log and lost its safeguards and audit record. Each manager now
also presents its first and last submission or audited action. The most recent log must have each that a majority presents. One that only
a minority has may be uncommitted.

Two managers that had logged no submission and no action still adopted a foreign log. Their disks equal those of a manager that lagged and one on an old disk, so this was first taken for undecidable.
But refusing is safe in both cases, because such a log holds nothing: if a majority has one, and the most recent log has an applied change, nobody votes. The operator removes the foreign directory, or else empties the blank ones.
An empty disk does not count as blank. A foreign log that has never applied a change is still adopted, because its entries may be this cluster's uncommitted ones.

**Cost.** Whoever replaces the authority and keeps the data must make `owner` an empty file. A manager of an earlier release's cluster
replays its log once more at each start.

**Tests.** `TransportSecurityTest.refusesTheDataDirectoryOfAnotherClusterOrNode`, `DataDirectoryOwnerTest`, and `ReleasedClusterTest`, which
mixes the stored data of two releases. `LineageCheckTest` has the blank logs.
