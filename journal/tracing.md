# Tracing

**Problem.** At [full size](full-size-starting-point.md), a fifth of the cycles were late, and the product could not say why. Finding that they waited for slow machines took a patched build and offline scripts.
The manager also needs that knowledge within seconds, to leave such machines.

## How a cause is found

| option | assessment, by reasoning |
| --- | --- |
| Each frame carries the worst delay so far and its node | Exact for every cycle, without a message. But frames are voted on and stored, so the context needs a path beside them through every buffer, and it gives a name without a timeline |
| Every node sends its events to the leader | A worker with 400 small fragments records 57,000 a second |
| Nodes save the seconds around a late cycle | Only gateways know that a cycle was late, and the rig needs the punctual ones too |
| **Nodes store all events, and the leader asks backwards along one path** | Chosen. One function serves `explain --timing`, `status` and the rig. It costs about ten queries a path, so the leader samples eight paths a second |

No event names its cause. A frame's send and receipt share the subscription's id, and within a node the cause is the last earlier event of the right kind, because the event loop does the work that an event triggers at once.
The event loop only fills a ring buffer. A low-priority thread reads it in place once a second, and writes an unsynced file. Mapping the ring to a file was rejected, because a page under writeback can block the loop.

A tick counts as late once a majority of its gateways has reported a late command, and the path then checks the earliest one. A client's report of a miss has no tick, so it could not start a path.

## Wrong guesses about blame

They were found by stalling 48 simulated nodes, and comparing 900 paths with the known stalls.

- **Ordinary step time counted as delay.** A worker with 6.8 ms of steps in every tick outweighed most stalls. The time that the same fragment took in the two ticks before now counts a quarter. It is not dropped, because steps that are always too long also make cycles late.
- **Only votes were recorded, and not the estimates of the first round.** The round trip between the rounds then counted against the member that waited.
- **A receipt was matched with the last send before it, within the clock error.** Across sites that error exceeds the distance between two rounds, so paths ran forwards in time and broke off. The n-th receipt now belongs to the n-th send, unless a later one had the time to arrive.
- **A hedged frame seemed to be sent late** by the pipeline that helped out. That time now counts for the usual publisher. This was found by reading, and is tested with two stalled workers.

With those changes but the last, all 900 paths were complete. In 134, one node added over 15 ms, and in 118 of those it had stalled for over 5 ms on the path. The others that were read crossed one busy worker in two successive ticks.

Whether the sender or the receiver delayed a message cannot be seen. A stall of the receiver delays every message that arrives during it, and one of the sender only those between queueing and the flush, so the receiver is named.
The sender gets half the weight, which breaks the tie for a node whose link is slow in both directions.

## Lateness without inheritance

The time at which a node finishes includes all delays upstream, and an idle node has none. So lateness is made of three things that wait for no other node: a timer probe, the duration of work that peers do too, and the shortest round trip.

- A probe that is due while the role computes is skipped. Otherwise a worker with long steps would seem to stall.
- A node reports 16 of its fragments, those with the lowest hash, so that the leader's work does not grow with the network. It takes the median ratio to the peers, because scaling a sum up from a sample would multiply one stall.
- The polls are spread over the second. A burst of 600 would queue at the leader for milliseconds, in one direction, and so distort every offset. For the same reason an offset within the error is not corrected.

In three simulated runs of 60 s with 48 nodes, each stalled for a fixed share of the time with a median of 12%:

| measure | result |
| --- | --- |
| Correlation of lateness with the share, median over the seconds | 0.82, 0.94, 0.95 |
| Time until a node is called slow, at a share of 45% or more | 5 to 13 s |
| The same at 37 to 42% | 11 to 16 s, and once 46 s |
| Lowest share that was called slow | 22%, on a busy worker |
| Nodes that were called slow and then recovered without a change | 0 |

A manager that must react sooner to moderate shares can use the lateness itself, or probe more often: 213 probes in ten seconds give a share to about 3 points.

## Cost

The aim was under 3% of the nodes' CPU time. **It is missed** where nodes run many small fragments.

The workload is 400 substations with 2,400 components that do almost no work, on six workers, three gateways and three managers, without changes. The baseline is the same build without the recording, `TracedRole` and the polls.
All runs shared a busy machine with much steal time, so they compare pairs, and are no absolute figures.

| version | method | CPU time of all nodes | the trace threads' share |
| --- | --- | --- | --- |
| Columns of arrays, and hash maps of open phases | One run between two of the baseline, after 20 s of warm-up | +12 to 16% | 3.2% |
| "Pack and summarize trace events in one pass" | Three alternating pairs, after 20 s | +9.4%, +6.2%, +0.3% | 1.9% |
| "Read the clock once for the trace events of one message" | Three pairs, each side by side on eight cores, after 50 s | +10.3%, +6.9%, +7.8% | 1.7 to 2.0% |

In the last three pairs the compilers were still working, and more so with tracing. The event loops, the trace threads and the collector alone added 5.5%, 4.6% and 6.6% of the baseline's time without its compilers.
That is about 5 ms a second per node, or 0.5% of a core, beside a baseline of only 0.1 core. These runs are too noisy to show what sharing clock reads gained by itself. Reusing the buffers of the file's frames came after them.

A later build was profiled in that workload, on six reserved cores, for 24 s after 40 s of warm-up, with a sample of every thread each millisecond of CPU time:

| share of the role's CPU time | workers | gateways | managers | all |
| --- | --- | --- | --- | --- |
| The trace thread | 2.0% | 1.8% | 2.0% | 1.9% |
| Recording and polls, on the event loop | 0.9% | 0.8% | 0.9% | 0.8% |
| The compilers, for any code | 14% | 11% | 27% | 15% |

So the guess that half of the cost is on the event loop was wrong, at least for the recording itself. The profile cannot attribute the probe's 21 wake-ups a second, evicted cache lines or compilation, and the comparison with a build without tracing was not repeated.
Reading the usage counters is 0.3% of all CPU time. In a run whose cores were overloaded, so that most cycles were late, following critical paths took 28% of the managers' CPU time.

The same profile of the build of [the last runs at full size](full-size-with-spare-gateways.md) gave 2.2% and 0.9%, so the aim is still just missed in this workload. In those runs, whose steps do real work, the trace threads took 0.4% of all nodes' CPU time.

What could reach the aim, none of it built:

- A send that directly follows its fragment says nothing new, and sends are 40% of a worker's events. Storing each subscription's source once a second would replace them.
- A worker with hundreds of fragments could store every tick only while its own events are later than usual, and otherwise one in eight.
- The usage counters could be read every ten seconds.
