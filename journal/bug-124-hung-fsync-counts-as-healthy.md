# Bug 124: a node whose fsync hung counted as healthy

A model that tested the core under faults found it. A leader with a hung fsync kept its role, so changes and cuts stopped while
`status` listed no problem. A worker stopped its region's cuts, and `safe-to-stop` relied on any such node.

**Cause.** Heartbeats and polls need no disk.

**Fix.** `DiskMonitor` withholds polls from a gateway or worker while a write or fsync has run for 10 s, so it counts as down and is
repaired. A leader whose log is stalled transfers its role, and a follower counts as down once it lags. Stopping the process was
rejected: a stall of a shared disk would end every node.

**Cost.** A node on a disk that slow counts as down although it computes on time.

**Tests.** `DiskMonitorTest` and `LeadershipTransferTest`.
