# Checking the trust rule

The first voting protocol had no model, and the random simulator injected no wrong memory. Each of its rules came from one failing
test. The protocol that replaced it is checked by a Spin model, by scenarios of the random simulator, and by tests that time one
fault exactly.

## The model

`specs/trust.pml` has one component, three replicas, one gateway and the log.

| version | states | result |
| --- | --- | --- |
| The gateway stores each replica's frame; two ticks | Unknown | Did not finish in 200 s |
| Frames are a function of the replicas' states; two ticks | 13,066,706 | No violation, 75 s |
| The same with one tick, the default | 405,930 | No violation; all 12 planted bugs are found |

With one tick no step follows the cut, so the model also asserts that no right replica ever takes a wrong state. It checks no
liveness, and has neither pipelines nor moves.

## Defects found

| found by | cause | invariant that cures it |
| --- | --- | --- |
| Reading; the model's `BUG_KEEP_OLD_GENERATION_SNAPSHOT` shows the violation | A worker revoked snapshots only if it saw the generation change in memory. After a power loss, two such snapshots could form a cut that ignores a resolution | The store records on disk up to which generation it has revoked |
| Late cycles without any fault, in 5 of 100 runs | A replica that had loaded a state sent nothing until its subscribers asked again, up to 700 ms later, but counted as recovered. Dropping the old host, or the next fault, then stalled the votes | A publisher sends its newest frame to a subscriber whose cursor has expired |
| Versions that diverge only in their state | The failure starts after the disputed snapshot, which therefore differs again. The region recomputed repeatedly, and a version that replaced the defective one was failed too | From a failure until the next cut, differing states are no dispute, and that cut names one |
| Versions that raise an error of the JVM | The resolution waited for the votes of independent steps later in the crashing fragment, so neither it nor a revert ended | Crashing components are judged alone |

## Tests of single findings

`TrustRuleTest`, `SnapshotDurabilityTest` and `StalledChangeTest` were run at `3faf640`, where each of their nine methods fails. The two
header tests fail there with a worker's exception on a wrong length. Restricted to the activation tick and to the tick, they fail with
a wrong command and with a change of another region that is rolled back.

## What large seed ranges found

The first range failed 12 of 1,600 seeds. Each round of fixes was followed by a larger one: 18 of 6,000 failed, then 15 of 10,000, then 1 of 10,000, then 5 of 20,000.
Seed numbers belong to the code of their time.

| seed | cause | invariant that cures it |
| --- | --- | --- |
| 395, 885 | A revert during a dispute made gateways report its activation tick as delivered. The failure then started after the disputed tick, and the dispute returned forever | Each further failure of a component starts earlier, and at last at the cut |
| 785 | The disputed tick was a snapshot tick. Only states were compared, so the consumers of a diverging output were failed. The first guess, equal clock readings by chance, was wrong | A vote covers every output since the cut, and the snapshot |
| 4515 | A correct step that shares a fragment with a stalled one never votes, and was awaited | Any first component whose complete votes differ is a cause |
| 375, 4444 | The snapshot of the disputed tick was thinned out, or shared a tombstone with its discarded predecessor | That snapshot is always written, and a discarded image is not |
| 3554 | A change merged a disputed region with one that was past the halt tick | All components of a region have one dispute, or it starts again |
| 283, 823 | A worker corrupted its own copies, reported a dispute, and so fenced a healthy region | A worker's report counts only if a quorum or a command needs that worker |
| 314 | With one replica dead, two transient faults in a row failed a correct component | Without every vote, the region recomputes up to six times |
| 2455 | A delayed input skipped the disputed tick, and a later value was sealed that the failure then changed | No subscription skips a disputed tick |
| 2838 | A repair added a host while a change prepared. Its rehearsal round did not know the component, and **a hanging version was committed** | A host is ready only with a report of a passed rehearsal |
| 4732 | A snapshot with a flipped bit counted as a copy, so the next disk loss **lost the state** | A worker reads its snapshots back before it counts as recovered |
| 4612, 6142 | A change raised the quorum, or gave two running hosts one replica index, while the third was down | Running hosts keep their quorum and their distinct votes |
| 424 | Copies that no quorum confirmed kept postponing the repair of the cut's snapshot | After one fallback to the cut, nothing postpones it |
| 86 | The share for catching up was below the fragment's own utilization | Only a gain on the live ticks is followed by a pause |
| 5533 | A move put the worker with wrong memory into a second pipeline, after it had spoiled its first | The former hosts stay until a cut has compared the states |
| 10920, 16854 | A move dropped one component of a fragment. That closed the fragment's retained outputs, of which a gateway still needed the others | A log closes with its last replica, and a replica leaves only between ticks |
| 13121 | The simulator restored one old disk twice, with a power loss still armed | It restores a copy |
| 14884 | Two running replicas differed. The others loaded the cut, and then gave that state up for another copy that no quorum confirmed | After failed copies, a replica keeps its state until the next cut |
| 18161 | A gateway that did not hear the leader started a ballot. The leader promised, the promise was lost, and two more ballots followed | A takeover during the input wait leaves out the silent leader. Before that, in 368b54e an idle leader ignored takeovers, which cured this seed, but a member then never recovered in `SealingFaultTest` |
| 8444 | A component with three replicas was added while one of three workers was down. Its two hosts got a quorum of one, and the one with wrong memory sent **a wrong command** | Two hosts of three declared replicas must agree |

For 5533, a recomputation in temporary replicas, without a fence, would be the general cure; it was not built. Comparing the sources' digests during the
copy would cover only some runs, because a download ends at the second equal digest. Keeping the former hosts of every pinned move would delay all of them.

## Retries on a slow link

With 3 s of link delay, a subscriber's retries make its publishers send 13 times the live traffic. Commit f86537f answers a retry with one frame, and has a
test. It was reverted because it changes when gaps are noticed, and restored in 113e5cb, with which 10,000 seeds passed.

## Planted bugs

Each bug was planted alone in the Java code, and seeds ran from 0 until one failed.

| bug | first failing seed | check that failed |
| --- | --- | --- |
| The quorum is always one | 3 | Copies of a result differ |
| Votes ignore the epoch | 24 | Copies of a result differ |
| Pipelines that share a worker are trusted alone | 3 | Wrong command |
| All former hosts share one vote | 3 | Missed cycles |
| A copied state steps its last tick again | 2 | Copies of a result differ |
| A fragment ends one tick before the activation | 5 | No progress |
| The snapshot of the cut is deleted | 0 | Never healthy |
| The first replica's digest decides a cut or a recomputation | 5 | Differing states stay undetected |
| A failure starts at the cut, before delivered results | 5 | Wrong command |
| A resolution also fails the components downstream of the cause | 15 | Never healthy after the remedy |

Three more were not caught in 250 seeds: a copied state needs no quorum of digests, the quorum may be lowered onto an outvoted replica, and a replica counts as
recovered without its snapshot. Each needs exact timing, which `DownloadTest`, `TrustRuleTest` and `SnapshotDurabilityTest` are meant to supply; those tests were not run against them.
