# Concurrent changes in one connected graph

## Problem

A [change locked its regions](concurrent-changes.md), and one wide-area component makes the whole grid one region. Small edits then waited for a slow
migration anywhere in the grid, and a stream of them reached about 200 changes a minute. Fragments, rehearsals, activation and the log all assumed one pending epoch per region.

## The invariant

**An epoch number names one configuration forever.** A worker picks each component's newest revision up to the epoch of a tick, so it computes the right output from any
assignment that has the number, however stale. A change is numbered when it starts. If one before it is rolled back or overtaken, it gets a new number, and the old one never runs.
A slow or held change waits under a provisional number above all others. Its revisions keep the epoch under which they were prepared, by which workers keep its code and states.

Only the last option was built.

| option | result |
| --- | --- |
| Give the epoch at the commit | Every change pays a further round of assignments after its commit, and a node that lacks that round stalls at the activation. It also leaves open on which network a rehearsal ran |
| Renumber only the overtaken change | Those behind it keep numbers whose meaning has changed. A worker with an older assignment would run the overtaken edit in them |
| Prepare an overtaken change again | It loses its migration each time, so a stream of edits starves it |
| Renumber the slow change whenever another starts | Each edit restarts its rehearsal, and rewrites its revisions on all of its workers |
| Serialize changes with a component downstream in common | Nearly all have one. One change in half a second is 120 a minute |
| Number at the start, and defer what is slow | A lone change costs what it did. A slow one is renumbered twice |

## Further decisions

| question | choice and reason |
| --- | --- |
| What a rehearsal runs on | The edits of all lower epochs, where they reach the change or its consumers. Two edits that each pass alone can fail together. A failure counts only once all lower epochs are committed, because one of them may be the cause |
| Conflicts that locks cannot see | Planning also moves and reschedules entries, and two rewirings can close a loop between them. These are found after planning, and the later change waits. For 1 s it reserves its regions, or a stream would starve it |
| Admission at the commit | Only for changes that do more than swap code, and off the event loop. On the loop it took 6% of the leader's CPU time at 600 changes a minute. Commits are proposed in order without waiting for each other |
| Resolutions during a stream | They are planned for one version of the desired state, on which all nodes have reported, and a stream leaves none. Changes pause for up to 3 s, and then get 1 s, because one of them may be the remedy |
| Waves of a rollout | By area, which is what the health report names already. Before, a connected grid was one wave |
| The throttle on uncut epochs | It delayed each change by 5 s, which limits nothing when they wait concurrently. It now spaces their starts. Its threshold rose from 256 to 1,024, because 256 is 26 s of the full rate |

## What failed

- A change that followed another closely was rehearsed on live delayed inputs from before that one's activation. This was possible with serial changes too. The rehearsal now takes only later ticks.
- A group's revision is inherited by later epochs, and a slow component's rate started with whichever revision contained it. The first fix let no change commit behind a change of a rate.
  It was dropped for rates that name their epoch, which serializes nothing.
- The rig reported a violation in the first good run, because its rule for overtaking was still by region.

## Measurements

All nodes and the rig ran on one machine. Times are from submission until applied.

**30 edits beside a migration**, one a second, with 2,000 substations and 12,001 components. The aim is no miss, and 1 s for each edit. The first edit has not reached that.

| build; machine | missed of 2,000,000 | first edit | median | edits over 1 s |
| --- | --- | --- | --- | --- |
| First version; 12 cores, no steal | 0 | 1.40 s | 0.54 s | 5 |
| Start-up cache trained on concurrent changes, and checks that follow the edits; the same | 0 | 1.09 s | 0.54 s | 1 |
| That build; 32 cores whose host withheld about 30% of the CPU time that they asked for | 1,520 | 1.36 s | 0.82 s | 2 |
| The same | 4,140 | 1.62 s | 0.76 s | 6 |
| The same, with about 45% | 550,335 | 2.99 s | 1.08 s | 21 |

An independent checker recomputed every command of the second run, and found no violation. The rig failed the last three runs; their verdicts were not kept.
Of each edit's time, 0.32 to 0.39 s lie after the commit. The first also runs cold code, and pays for two layouts, its own and that of the deferral.
On the slow host the deferral came 0.4 s late. It waits for the workers to report that they are loading, although the plan already shows the size of the state.

**600 changes a minute** for 20 s, with 400 substations.

| build; machine | missed | changes a minute | median; maximum |
| --- | --- | --- | --- |
| First version without the start-up cache; 6 cores, 2 to 6% steal | 0 | 400 | 10.6 s |
| First version with it, under a profiler; no steal | 0 | 590 | 2.9 s; 3.9 s |
| Final; the 32 cores above | 0 | All 200 in 20.4 s | 0.53 s; 1.8 s |

A longer run on 12 cores kept up for 75 s, and was then stopped. It reported missed cycles twice, during 7 to 16% steal.

**Planning** of one component among 24,000 takes about 34 ms of CPU time beside simulated nodes, and the profile is flat.

**Starvation.** With 60 ms between the managers and the other nodes, and 20 changes a second, no node ever reported on the newest assignment. In the simulator no cut completed in 45 s.
Changes now pause after 10 s without a round of current reports.
