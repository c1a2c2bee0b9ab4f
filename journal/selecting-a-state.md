# Resolving a dispute by selecting a state

## The problem

Disputes, votes and output recording had caused 43 of 281 bugs. More than half of their fixes were reworked, and 11 were open. Two decisions were behind most of them.

1. A resolution first discarded the running states, and recomputed from the cut. For nondeterministic code, those states were the only ones that followed from the
   delivered commands. So workers recorded every output of a JAR, spilled and journaled it, and the managers collected, merged and logged it. That cost
   [a third more CPU time](cost-of-the-fixes.md), and did not survive a power loss.
2. A checksum covered one tick, so a quorum at tick t proved nothing about t-1. A resolution could fail a tick below a delivered one, which needed epoch barriers and three kinds of end tick.

## The design

Each replica chains a history hash through its outputs, and a resolution selects existing states. [The manual](../docs/workers.md#disputes) has the procedure.

The hash advances when the output or an input is present, or an input's hash has advanced. Otherwise it stays, because replicas divide idle ticks into ranges differently.
A frame also carries 32 bits of the previous hash. That tells a consumer whether its input has advanced, and a gateway whether the frame continues what it has delivered.

The hash is in the image header, so it passes through cuts, copies, migrations and exports without further code. An exported state therefore depends on its history, not only on its records.

## What changed from the first plan

`specs/trust.pml` has a producer and a consumer with hedged frames, two ticks, one death or a restart of all, and a gateway that may never learn of the dispute. It has 6.3 million states and
takes 26 s. Each row with a macro is a planted bug that it finds. The others were found by reading the code.

| first plan | why it fails | now |
| --- | --- | --- |
| Select the producer in the selected consumer's pipeline (`BUG_SELECT_BY_PIPELINE`) | A hedged consumer may have read the other two | Workers keep the input hashes of each step |
| Select it by the hash that the consumer read at F (`BUG_MARK_INPUT_AT_HALT_TICK`) | After the last delivered tick, the consumer can return to its own producer, which had left the delivered history earlier | By the hash read at the delivered tick |
| Every replica steps to F | Where pipelines share a worker, or a producer is dead, a consumer waits for a quorum that never comes | While halting, the first copy counts |
| Fence at the gateways (`BUG_NO_FENCE_AT_PUBLISHERS`) | Two consumers can then agree on one producer's value, and a gateway that is cut off from the managers delivers it | Publishers serve only subscribers of their own generation. No step waits for a gateway that is down, unless a replica is missing too |
| F is a little after the sealed tick (`BUG_HALT_WITHOUT_POSITIONS`) | A late assignment finds replicas past it, and a change can activate before it | They stop first, and F follows from their positions |
| The selected replica's commands up to F become late results | The recomputation discards them, as does a power loss. If its worker dies after one gateway has taken them, another selection gives the next gateway others. Keeping them is the recording again | They are absent |
| Report a replay that differs from the delivered hashes (`BUG_ACCEPT_FORK`) | Replicas that count steps in a field agree with each other after a restart, so nothing starts a dispute, and a lagging gateway delivers other values than its peers | The gateway checks the previous hash |
| Fence the consumers of the differing component | A gateway only knows which frame has no quorum, not where the difference began | One more log entry, for which workers report one hash per component |

Absent commands also mean that no value without a quorum leaves the workers. The alternative, failed commands, was [bug 184](bug-184-delayed-input-skips-disputed-tick.md): a failed step must leave the state unchanged.

The candidates are ranked before the recomputation, and the ranking is logged. The hashes behind it are only in memory. If all workers lose power between their snapshots and that entry,
the lowest replica index is selected, which can be one that had been outvoted.

## Options that were rejected

| option | reason |
| --- | --- |
| Lower the quorum onto the selected replica, and let the others copy it | It needs no new mechanism, but commands then depend on one worker's memory, and a transient fault needs a recomputation that leaves the states running, which doubles their memory |
| Keep the recomputed state at the last delivered tick if it has the delivered hash, and fail from there | Consumers would never contain a value without a quorum. But it alters computed ticks, needs exact reports of every gateway, and still needs the selection where it does not apply |
| Take each candidate wherever its replica has stopped | It saves one entry, but every component gets its own cut tick, and consumers need substitutes for the missing inputs |
| A cut of the whole region at F | It keeps one cut tick per region, but writes every state of a connected grid, and waits for the results of unrelated commands |

## Checking a history with a selection

The sequential interpreter cannot compute what a nondeterministic step left in the states downstream. So the simulator runs it twice, reads each selected snapshot from the workers' disks, and requires
equality in every word on which the two runs agree. It then continues from the selected states, so every later command is checked again. A command may be absent only inside a logged gap.

## CPU time

The rig ran 400 substations with six probes each, three replicas and six workers on an idle machine with 32 cores, for 15 s after a warm-up of 15 s. It ran the probe once built in and once from a JAR.
The two builds alternated. No cycle was missed. The figures are cycles per second and core.

| build | built in | JAR | more CPU time for the JAR |
| --- | --- | --- | --- |
| `4210232e` | 8,081, 8,282, 8,565 | 6,110, 7,130, 7,500 | 32%, 16%, 14% |
| With the selection | 6,814, 8,202, 7,394 | 6,711, 8,000, 6,853 | 2%, 3%, 8% |

The second build also has tracing, hedged frames and the new sealing, so the table does not tell what the hash costs a built-in type. Its first run waited 15 s for virtual CPUs.

With the optimizing compiler, the same network ran on three workers and six cores, in three alternating pairs. All nodes took 15.1, 15.0 and 15.1 s of CPU time built in, and 14.6, 15.5 and 14.2 s from the JAR, so the
difference is within the noise. Two earlier pairs, with up to 45% of the time stolen, gave 28.6 and 37.8 s against 26.7 and 30.5 s.

## A power loss everywhere

At first only a running gateway knew the delivered hash, so after a power loss everywhere a replay with other values continued unnoticed. That made bugs 1, 3, 141, 225 and 260 silent in the one
case in which they are most likely. A gateway now stores each feed's hash at the last logged tick, whenever it syncs its results, and checks the first frame after a restart against it.

| where to store it | verdict |
| --- | --- |
| In each result block | Exact, but clients read those blocks in a released format |
| On the workers | A further fsync each second, and a worker does not know what was delivered |
| In a file of its own | Two more fsyncs each second on the disk that seals |
| In the file of the cycle counts, which was already replaced each second | Chosen. A crash between that write and the sync of the results costs one gateway its check, but not its peers |

At first a fence discarded the stored hashes, because a new generation may start another history. A model that cut the power at each step of a dispute found the result: after the fence, no gateway could say what it had
delivered, so 40 lost ticks went unreported (bug 550). A mark now keeps its generation. That decides whether the next frame must continue it, but the gateway reports it either way.

A difference that begins in the last second is still unnoticed, because no gateway has its results. Only an fsync before each delivery would show it, which [bug 1](bug-1-delivered-ticks-failed.md) measured and rejected.

A nondeterministic successor of a version whose replicas already differed is failed only in a second dispute. `LateDisputeTest` therefore waits up to 20 s for it, where the recording took 10 s.

## Data of earlier releases

Their resolutions logged outputs that this release cannot use. `FormatThreeTrust` decodes those records and marks what is unfinished, and a manager refuses to start if its log ends with such a mark.
Converting an open dispute was rejected: the candidates that it needs were discarded when it began.

The first refusal was useless, which a run with the real release showed. While the manager refused, the gateway started a seal log in the new format, and the earlier release could no longer open it.
Gateways and workers on earlier data now write nothing until a leader has sent them a command.

Reverts of log format 2 keep their own rules, because a later format can finish one. `FormatTwoRevertRules` has them all. Converting such a revert at start-up was rejected: the entries that follow it in the log already depend on those rules.
So `logVersion` stays in a revert. `Requeue` repairs what such a revert can cause, and concurrent changes have since come to need it too.

An entry's stored version tells the rest, so `FormatTwoEntries` and `FormatThreeEntries` check such an entry by its release's rules, apply it by today's, and then drop what its release dropped.
That took the region locks, and two flags, out of the live state machine. These remain in live records, because the state that they describe can outlast an upgrade:

| field | what it marks |
| --- | --- |
| `Submission.logVersion`, `Revert.logVersion` | The rules of a revert |
| `Transition.scope`, if null | A change that was planned with its regions locked. Giving it a scope would make a format 2 revert wait for an epoch that it has overtaken in the log |
| `Details.keepsLaterEdits`, `Result.outageEndTick`, if false or 0 | A change whose automatic revert period began in an earlier release |
| `Resolve.requeuedEpochs`, `StoreArtifact` | Data that only old entries have |

A copy of all the old entries and their state machine in the migration package would remove these, but is over 2,000 lines.

## Lines of code

The aim was 2,000 fewer lines of production code, and it is missed. These are the added minus the deleted lines of each commit in `src/main`, without the simulator, the rig and the benchmarks.

| commits | lines |
| --- | --- |
| "Resolve a dispute by selecting a state" | -1,869 |
| The history hash, and its check after a power loss (four commits) | +137 |
| "Let the gateways take the agreed commands before a dispute's fence" | +170 |
| Seven smaller repairs and refactorings | +167 |
| **The disputes** | **-1,395** |
| The conversion and the refusal of earlier releases' data (six commits) | +600 |
| **With that** | **-795** |

A search of the class files for members that nothing references found none in the dispute code, so no remainder of the recording is left to delete.

## Mistakes that the simulator found

- The fragments of a region were planned from each component's cut. A selected cut is ahead of the region's, so a version that had started in between was planned as its predecessor, and never stepped. 19 of 100 seeds with a defective version stalled.
- A replica that returned during a dispute kept a state from before the cut, whose inputs had expired. The candidates then waited for their timeout of 10 s.
- F followed from the highest position of any replica. In seed 2354 a flipped bit put one of them 2,000 ticks ahead, and the dispute lasted 34 s. Positions far beyond the sealed tick no longer count.
- In seed 30263, one wrong worker stopped a region for 14 s (bug 553). A subscription reported a tie if it had made no progress since the previous check, which also holds for one that was idle, as before an activation.
  A check then only had to fall between the second copy and the third. A tie must now be seen at two checks.

The audit record first announced a lost state when the consumers stopped. A script that restarted the only consumer at that line lost 38 delivered ticks, which the recording had kept by then.
That line and the problem `component_failed` now follow the selection, and an earlier line says to keep those workers running. A restart before the selection still loses the ticks, as one before the recording did.
