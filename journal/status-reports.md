# Status reports by exception

## Problem

The leader polled every worker five times a second, and each answer visited every replica and repeated every snapshot on the disk. With 4,000 replicas per worker, polls and
timers were a fifth of the event loop. So a worker delayed its progress reports by 15 to 100 ms, and every change waited for that. At 480 workers the leader made 3,329
socket writes a second, nearly all of them polls, and a quarter of its wake-ups were over 1 ms late.

## Decisions

**A watch list instead of a scan.** A replica is *steady* if it is live in a running fragment and a status says nothing else about it. A step cannot change that, and everything
that can adds the replica to the `WatchList`. Polls and timers visit that list, and one `TickCursor` per fragment. The alternative, a cached report per region, would rescan a whole
connected grid after each event. A temporary check compared the list with a full scan in every status of 458 simulator tests, and found no difference.
[The workers' share of a cycle](worker-cycle-cost.md) has the gain.

**Deltas by field.** `StatusEncoder` encodes each field of the status record, and sends those whose bytes differ from the previous status. The leader still gets a complete record, whose unchanged
parts are the same objects as before, so nothing else knows about deltas. Comparing bytes instead of objects costs an encoding per status, but a list that changes in place cannot go stale.

A delta builds on the last status that was *sent*. A poll names the newest one that the leader has, and any other gets a complete answer. So a lost message costs at most one poll, and never makes
a worker down. Building on the last *acknowledged* status would also keep answers small where a round trip exceeds 200 ms, but both sides would keep several statuses. It was not built.

**Progress at once.** A report leaves as soon as no live step is ready, and then at most every 5 ms. Samples of step times take at most 200 replicas a second, on average.

**Heartbeats instead of most polls.** Beyond 64 workers, a poll asks for up to four further statuses, 200 ms apart, and the workers take turns. A worker that is overdue is polled in every round.
A heartbeat's sequence is the poll's plus the time since the poll arrived, which is a lower bound of the leader's time when it was created. So the failure timeout, the clock offset
and "has reported since" keep their meaning, and a congested link still counts as down.

| at 480 workers, calculated | polls a second | packets a second, with acknowledgements | a crash is noticed after | longest stall that is not a failure |
| --- | --- | --- | --- | --- |
| A poll every 200 ms | 2,400 | 7,200 | 0.7 to 0.9 s | 0.7 s |
| A poll every 300 ms | 1,600 | 4,800 | 0.6 to 0.9 s | 0.6 s |
| **Heartbeats** | 480 | 5,280 | 0.7 to 0.9 s | 0.7 s |

Rarer polls were rejected, because that leader had already taken seven stalling workers for down. Heartbeats cost one thing: a worker that can send but receives nothing, or whose
disk hangs, counts as up for as much as 0.8 s longer. `HeartbeatTest` counts the polls at 130 simulated workers. The leader's CPU time at full size has not been measured with them.

## Left

Gateways still answer every poll in full, and the leader polls each node's trace once a second.
