# Can the simulator's checks fail?

## Design

The production roles run on a simulated environment, and the history that the client saw is compared with the sequential
interpreter. Running Apache Ratis too was rejected: it owns threads and clocks, so a seed would not replay. A model provides its
guarantees instead. Messages pass through the real codec.

Of seeds 20 to 69, 7 failed in the same way: reading the absent links of a removed group never finished. Gateways now keep
serving and repairing the results of ended groups, and those seeds pass. The other 43 reached 443 ballot takeovers, 55 no-go
outcomes, 46 ticks in doubt, 193 recovered promises, 25 old disks and 13 total outages. None of their 49,566 cycles under single
faults was missed.

Of seeds 100 to 1699, one failed. In seed 1377, a worker restarted on an old disk and loaded a snapshot under its outdated assignment. The
current assignment then added revisions that the snapshot had already passed, and the only replica waited for ever for a handoff to one of
them. A replica now skips such revisions. The range reached 11,267 ballot takeovers, 1,258 no-go outcomes, 12,663
ticks in doubt, 1,147 old disks and 325 total outages. None of its 1.8 million cycles under single faults was missed.

Seed numbers in this entry predate the full, failing and corrupt disks, which changed every seed's faults. With them, 10 of
about 10,500 seeds failed, all in one way: a checkpoint's checksum did not cover its version, so a flipped bit there stopped the worker.

## Speed

50 seeds took 77 to 81 s of CPU on a contended 2-core machine. The guess was overhead per seed: class loading, native memory or logging.
The profile showed none of them. Most of the cost was warm-up: the running thread took 1,944 ms for each of the first 10 seeds, 460 ms
around seed 50, and 325 to 354 ms from seed 80 on, and other threads, which compile, took as much again. A range therefore runs on the
threads of one JVM, which compiles once. In the profile, the codec had 26% of the samples. It stays, because it is production code and
keeps nodes from sharing objects.

## Planted bugs

Each bug is a change of one statement, run on at most 8 seeds with overlapping faults.

| bug | seed | check that caught it |
| --- | --- | --- |
| A gateway votes before its fsync | 4 | `SealingMonitor`: no sync between proposal and vote |
| A gateway accepts below its promise | 7 | `SealingMonitor`: ballots descend |
| One vote decides a tick | 4 | Progress: a valid change timed out |
| A new proposer ignores accepted records | 4 | A command differs from the interpreter's |
| Gateways tag an epoch one tick late | 4 | Progress: a valid change timed out |
| Workers activate one tick early | 4 | Progress: a valid change timed out |
| A worker steps an epoch whose plan it lacks | 9 | Copies of a result differ |
| A snapshot is labelled with the previous tick | 4 | A command differs from the interpreter's |
| A migration ignores writes behind its scan | 4 | A command differs from the interpreter's |
| A cut does not wait for the result log | 4 | Progress: a cycle never gets its result |
| A rehearsal ignores a failed step | 6 | A defective change is committed |

Three more were run against unit tests:

| bug | check that caught it |
| --- | --- |
| A restarted gateway votes before it has caught up | `GroupSealerTest.restartedMemberWaitsForBothPeers` |
| A restarted gateway adopts no proposals | It passed `GroupSealerTest`; the new `memberWithAnEmptyDiskAdoptsUndecidedProposals` catches it |
| A replica exactly at an activation tick skips its migration | `WorkerTest`: outputs differ from the interpreter's |

## What failed

The first two bugs survived 8 seeds of history and progress checks. Breaking a Paxos rule changes a command only when several
faults fall within one round trip. `SealingMonitor` therefore checks the rules themselves, on every message.

Its ballot check was wrong twice. It first "caught" four unrelated bugs, because a gateway rightly repeats an old batch after a
new token. It then failed seed 28 of the correct code, because it compared replies to different peers, which have no order within
a turn. It now compares first transmissions to one peer. A catch counts only if the correct code passes the same seed.

## 100,000 seeds

Seeds 0 to 99,999 took 24 minutes on up to 32 cores. One failed: in seed 97707, a component had no caught-up and prepared replica long after
overlapping faults, the last of them an old disk during a change. The run counted 637,891 ballot takeovers,
67,127 no-gos, 950,940 ticks in doubt and 49,999 old disks.

### Seed 97707

The fear was lost state. None was lost: the cut's snapshot had an archive, and with the fix the same faults end in a verified history. But the
bug could give wrong commands.

A dump of every replica showed that the stalled component was healthy, and waited for a producer with one replica. The old disk held the
assignment in which that producer was only prepared, so the worker began to build its initial state. The current assignment arrived first,
and retired the creation revision. The finished state had no tick yet, which is `Long.MAX_VALUE`, so it passed the check against
outdated snapshots and became the state of a later revision. The replica then waited for ever. Its next plan would have started it from that
initial state: `WorkerTest.discardsInitialStateWhoseRevisionIsRetiredWhileItIsBuilt` gets a wrong output without the fix.

Each load is now checked against the revisions at its completion. The first version of the test passed without the fix, because the worker
learned the old activation tick from a publisher's backlog. Later commits changed what this seed does.

With that fix, seeds 0 to 99,999 passed at commit `5b1d998`, and again at `44e7528`.
At `5f94840`, seven of the first 30,000 seeds did not recover (recovery-under-load.md), and one was the false alarm below. All 100,000 passed at `491a2f4`.

## A false alarm: seed 6908

It reported a wrong command. All replicas agreed, and their steps showed three absent delayed inputs that the checker did not know. They were sealed in a group whose
only substation was removed before the client had sent it an input, so the client never read that group's log. With those three added by hand, the unchanged run passed. The feed
now locates every substation of an applied network.

## The CPU time of a seed

With slow components, signals and tracing, a seed seemed to cost 2.2 s, twice as much as before. A profile of 100 seeds on three threads is flat: the roles' own code, with no method above 3.4%. The monitors and the
final check take 7% together, and collections 2%. Once compiled, a seed takes 1.3 to 1.5 s. The rest was the compiler, which needed about half of the 308 s of that run.

Limits on inlining cut the same seeds to 222 s, but the last 50 took 9% longer (one run each; that with the limits also promoted every survivor at once, which saved 1 s). So `scripts/simulate` uses them for up to 500 seeds.
