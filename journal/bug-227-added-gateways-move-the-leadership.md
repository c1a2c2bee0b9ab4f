# Bug 227: added gateways move the leadership to a manager with an old cluster file

A model that read the fix of [bug 181](bug-181-leader-cut-from-one-group.md) suspected it, and a test showed it. Two gateways were added but not yet started, and only the leader had the new cluster file.

**Cause.** The leader counted two unreachable gateways, and its peers none. Such a peer starts no change once the new nodes are in use.

**Fix.** A peer reports the revision of its cluster file. One with an older revision takes over only from a leader whose disk hangs.

**Cost.** One field in node protocol 3. A leader that is cut off keeps its role until a peer has its cluster file.

**Test.** `LeadershipTransferTest.keepsTheLeaderIfThePeerDoesNotKnowTheAddedGateways`.
