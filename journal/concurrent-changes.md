# Concurrent changes

## Problem

The managers had one queue and one transition. A relay setting waited for another region's 1 GiB move or held change, and was then refused,
because `apply` had pinned the epoch that it planned against. An older copy of the file undid other users' edits without a warning. A
committed change whose gateways were down stopped the cuts of every region.

## Decisions

The alternatives were rejected by reasoning, and not built.

| question | options | choice |
| --- | --- | --- |
| What a change locks | Components; regions; regions of the unretired revisions | The last. A group seals one activation at a time, so finer locks gain nothing. A region that a change has split still replays as one until its next cut |
| Delayed inputs, which cross regions | Only validate again at commit; also lock | Both. Validation alone lets a held change keep a link to a stream that another change has ended. So a reader takes a shared lock on the producer's name, and adding, removing or resetting it an exclusive one. Payload types and size limits are checked at commit |
| Where that check runs | In the state machine; on the leader | On the leader, against every commit that it has proposed. In the state machine, a later release's validator could replay an old log differently |
| Planning | Wholly serial; wholly optimistic | Neither. Loading code may hang for 60 s, so it is concurrent. Placement allocates identifiers and counts the other transitions, so it is serial; optimistic retries would be quadratic |
| The epoch in `status` | The highest applied; a separate counter; a fresh number after an out-of-order activation | The last. The highest does not rise when an overtaken change is applied, so `--base-epoch` would miss that change. A counter would differ from the epoch that `apply` prints, even in serial use |
| The request | A new list of edits; a second network | A second network, from which equal entries may be omitted. `set` sends one component, and the log stores only edited entries |
| `apply` without `--base` | The whole file with the planned epoch; the planned difference | The difference. It makes exactly the edits that the operator saw and confirmed, and waits for no other region |

The stored state needed no migration for its list of transitions, because a nullable value has the bytes of a list with at most one element.
`CodecTest` pins that.

## What failed

- A change without effect still needs a region to choose its activation tick, and used that of the first substation. Simulator seed 1122, the only
  failure among 2,100, submitted two removals of one component. The second lost its only entry, moved to the first region, and activated there after a
  later change. The same rule made a change that adds a region wait for the first region. Now the inputs of the edited entries also locate a change, and
  one whose regions are all gone is refused. A request with no edits at all still uses the first region.
- Two additions of one name were compared only in the fields that both had, so the later one deleted the other's further parameters. Found by reading.
- A wrong guess: that two removals could be invalid together by leaving no substation. An empty network is valid, so the test of the check at commit uses payload types.
- A base that is rebuilt from its commit has another JAR hash than the deployed one. The command therefore uploads the base's JARs too, and the managers compare contents.

## Measurements

Five regions of 20 substations. One change moves and migrates 1 GiB, and four small ones of other regions follow at 0.2 s intervals. Other builds
and clusters shared the machine, so the times are indicative. No run missed any of its 90,000 cycles.

| workers | seed | the four small changes | the migration |
| --- | --- | --- | --- |
| A stream for each component | 1 | 0.49 to 0.58 s | 10.0 s |
| | 2 | 0.63 to 0.68 s | 8.9 s |
| | 3 | 0.47 to 0.53 s | 8.2 s |
| Fragments | 1 | 1.14 to 1.57 s; repeated, 0.63 to 0.74 s | 11.2 s; 13.8 s |
| | 2 | 0.84 to 0.93 s; repeated, 0.52 to 0.55 s | 13.6 s; 6.1 s |
| | 3 | 0.47 to 0.59 s; repeated, 0.52 to 0.57 s | 7.9 s; 11.3 s |

Two changes of one run missed the target of 1.5 s. The managers' log shows 0.6 and 0.8 s from their submission to their plans. Planning runs at a low
priority, so the machine's other load is the probable cause, but that was not isolated, and nothing was fixed before the repetitions.

A region is no longer the unit of locking: see [concurrent changes in one connected graph](connected-changes.md).
