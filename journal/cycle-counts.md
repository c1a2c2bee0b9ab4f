# Cycle counts that do not fall

**Problem.** Counts started at zero with each gateway process. After restarts, the missed count showed 6,296 for a true 125,611.

| option | assessment, by reasoning |
| --- | --- |
| The manager sums increments and logs the total | A Raft entry every few seconds, and nothing is counted while managers are down |
| Derive counts from the result log | It expires, and lacks what only clients know: which cycles were late there |
| **Members store and merge totals** | Chosen |

Failed cycles are the same at every member, so their total carries the tick up to which it counts, and a member
adopts a higher one. A client's report of a late cycle has no tick and goes to every member. Adding own reports to a peer's total would
count twice those still queued, as after a pause. A member therefore reports the higher of the two, and continues from the peer's only
on first contact or after a second without reports. A gateway reports what it has fsynced, so counts are up to a second old.

**Reports without a session.** A restarted gateway dropped the reports that arrived before the client had attached again. With all three
disks replaced in turn during one outage, the simulated count was 480 of 482. Such reports now wait for their session. A count that was
adopted from a peer may already include them, so they are added only to a second count that never continues from a peer's, and the member
adopts its peer's next count again. Both simulated cases are now exact.

**Limits.** Reports are not acknowledged, so a broken connection loses those in flight, and a power loss of all members those of the last
second. The Java client defers them while it has no connection to any member; the Python client does not.
