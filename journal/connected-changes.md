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

