# Assignments as deltas

## Problem

Every version of the desired state rebuilt each changed region's layout, encoded every node's whole assignment, and sent it to the nodes whose bytes differed.
A connected grid is one region, and a cut is a new version, so both a swap of one component and plain steady state reassigned the whole grid. In a profile of
2,000 substations, applying an assignment blocked a worker for 9 to 46 ms about every 6 s. A large assignment also shared its connection with the polls, so on a slow
link its node counted as down.

## Options

| option | verdict |
| --- | --- |
| Keep whole assignments, and add a message for cuts | It cures steady state only. A cut also retires revisions and must not overtake a resolution, so two messages would need an order between them |
| Compress each assignment against the previous one | Small messages, but the leader still derives everything, and the node still decodes everything |
| Cache each region's layout | That was the design so far. It gains nothing in a connected grid |
| Keyed entries, derived incrementally and sent as deltas | Chosen. Cuts are entries of their own in the same ordered stream |

Only the last was built.

## Design

**Entries.** What changes at different times is in different entries: a component, its cut, its route, a fragment, an epoch, each revision of a group. In `EntryTable`, an
owner provides entries and subscribes nodes to keys, with reference counts. So no code computes a node's assignment. It follows from the subscriptions, and the table records the edits.

**What is derived again.** `IdMap` finds the changed components by comparing two arrays of references. `StepGraph` follows an edit downstream only while it changes a planned
finish, and `FragmentEntries` rebuilds only the stages that it touches. A few passes over the edited region remain: a summary for every edit, `isPipelined` after a move,
and the regions and connected parts after an edge has changed.

**Deltas are addressed by content.** The first idea was a base *version*. That is wrong with two leaders, because each skips other versions: an entry that one has added
and the other has never seen would stay. A delta names the sum of the hashes of the entries that it builds on instead. A new leader then sends no entries to a node that is current.

**Nothing is resent after a timeout.** A probe follows on the same connection, and a node that lacks its base asks for the whole assignment. So a slow transfer is never repeated,
and needs no progress timer. Updates above 32 KiB use the bulk connection. A queue of unacknowledged deltas would avoid the whole assignment after a loss, but losses are rare.

**On disk** there are two atomic files, the assignment and the updates since. An appended log would write less, but cannot tell a damaged last record from an interrupted write.
The node would then start on an older assignment than it has acknowledged, and delete the snapshots and votes that only the newer one names. The two files are merged after an
acknowledgement, so that no change waits for it.

**Preparations** go only to workers that rehearse or switch something. The others get the epoch's number, without which they step none of its ticks. Each worker used to
subscribe to every group of the region for the activation tick; now it takes one group upstream of each edited revision.

**Checking.** With assertions, which the simulator and all tests enable, the leader compares every incremental result with that of a builder without history.
`AssignmentDeltaTest` also compares what nodes have joined, and compares the fragments with `Fragments.partition`.

## Measurements

`LayoutBenchmark` replays the log of a connected grid of 24,006 components on 60 workers, of which 43 are used, and three gateways. Times are thread CPU time, the median of five entries in
the third replay, on a busy machine; one run each. "Before" ran on one thread here, and used several in a real manager.

| log entry | layout before, ms | after | sent before, kB | after | nodes before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Swap of one: prepared | 253 | 6.5 | 9,114 | 15 | 46 | 46 |
| The same: applied | 269 | 3.9 | 9,097 | 2.3 | 46 | 6 |
| One component added: prepared | 293 | 83 | 9,293 | 15 | 46 | 46 |
| One replica moved: prepared | 325 | 54 | 9,456 | 10 | 46 | 46 |
| Its former host dropped | 109 | 49 | 8,593 | 0.1 | 43 | 4 |
| A cut | 207 | 91 | 8,920 | 1,976 | 46 | 46 |
| The first network: prepared | 510 | 762 | 7,568 | 12,216 | 63 | 63 |

At 2,406 components, a swap takes 2.9 instead of 20 ms, and a move 6 instead of 30.

- **A cut first got slower:** 355 ms, because each component rebuilt all its entries and subscriptions. Replacing only the cut entry brought it to 91 ms.
  One entry per block of components would be smaller, but a move would then resend its whole block.
- **A whole assignment is 60% larger,** because each stream has its own route entry. It is sent for the first network, and to a node that has missed an update.
- **Moves and new edges still cost a pass over the region,** mostly in `Region.findAll`, which `PipelineJoins` repeats, and in `ConnectedParts`.

With real processes, three swaps of one component among 4,000 connected substations took 1.2, 1.6 and 1.0 s, and a swap of 50 took 3.4 s, with no missed cycle inside them. That was one run with nine
gateways and 12 workers on 12 cores, with a profiler and about 15% steal; the target is 0.5 s. In the fastest, planning ended after 220 ms, the three workers had applied their delta after 380, the commit
came after 520 and the activation after 850. With three gateways, those were saturated, and most cycles missed.
