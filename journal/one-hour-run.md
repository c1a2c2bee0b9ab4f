# The one-hour run

The first run of `scripts/soak-test`, at commit `5b1d998`, missed 122,325 of 28,800,000 cycles. It did not pass, for three reasons.

## The verifier reported 19,245,800 wrong commands

The first is in second 1,209 of the load, which is also the first second with a late cycle. Every command before it is confirmed.

The likely cause is in the rig. It reads the absent delayed inputs from the result log after the load, and the small disk had limited that log
to about 25 minutes. The history lists no absent input at all, although 122,325 cycles were late, and the tick before the first mismatch took 162 ms. One missing entry changes
the expected state of a component for good, and delayed inputs spread that to other regions. This is an inference: the entries are gone, so the
last 40 minutes cannot be verified. `AbsentLinkCollector` now reads them every two minutes, and names a range that no gateway returns.

## A minute of late cycles

121,310 of the misses came in seconds 1,473 to 1,539. They began 24 s after the last fault. The result logs reached their limit at about
second 1,430, and three gateways shared one disk with another test, so stalled fsyncs are the guess. Later deletions cost nothing.

## Gateway memory

A gateway that never restarted grew by about 2 MiB a minute in the first half hour. The two that had recovered from an empty or old disk were near 900 MiB by then.
The guess is promoted garbage: the heap has no limit below the JVM's default, so it grows instead of being collected. No collector log was kept.

A seven-minute run with that log confirmed the guess. Steady load promotes 2.5 MiB a minute, but one slow link promoted 110 MiB on its gateway, and
a paused worker 40 to 60 MiB. The parallel collector runs a full collection only when the old generation nears its *maximum*, a quarter of the machine's memory.

| option | result |
| --- | --- |
| A fixed `-Xmx` | Not built. It limits the network's size, and equal loads fill all replicas' heaps at about the same time |
| A concurrent collector | node-jvm-options.md: G1 paused for seconds, and Shenandoah cost 40% of the throughput |
| Shrink the heap after a collection | Not built. Growing it again touches new pages during a young collection, which has taken up to 320 ms |
| The node collects in its own time slot (chosen) | 39 collections on gateways and workers in an hour, of 50 to 108 ms. Replicas masked all of them |

A gateway that repairs its result log now also syncs four times a second, so that the fetched blocks die young. That was not measured by itself.

On two cores, one run of `hot-state` was overloaded from its first full collection on, so collections now wait while the machine is over 60% busy, up to three times
the threshold. The next run was overloaded in the same way without any collection, so the gain of that rule is not shown.

## The second run

At commit `00af4c4`, on 10 cores, none of 28,800,000 cycles was missed, and every command was confirmed. The history had 220 absent delayed inputs.
The gateways' median resident memory was 333 MiB in the first ten minutes and 336 MiB in the last. The result logs again reached their limit, at no cost. So
the guess of stalled fsyncs is not supported; a heap that grew into untouched pages would fit as well, but nothing proves it.

## The third run

At commit `99f7bcc`, workers kept outputs twice as long and pinned them after faults. On 8 cores, beside three other clusters and later the simulator, it missed 5,231 cycles; five change
windows were over the limit. Every command was confirmed. The workers' live heap was 60 to 112 MiB, up from 46 to 74, so their old generations outgrew the initial 150 MiB again and again.
That growth is the likely cause of the misses (recovery-under-load.md), but the neighbours were not excluded.

For the last 25 minutes the machine was over 60% busy. Three collections then started at over 400 MiB, and the workers' median resident memory rose from 422 to 616 MiB.
So the rule that defers collections has a measured cost and no measured gain. The hour has not been repeated with the larger initial heap.

## The fourth run

At commit `8712ed5`, with heaps of 512 MiB, memory and disk were flat and every command was confirmed. But it missed 148,822 cycles, and 15 change windows were over the limit, seven of them in one minute.
Clusters of 34 workers and the simulator used the other cores, and the host took about 1,250 core-seconds. Neither was recorded by the second, so the misses are not attributed. Sharing the machine again was a mistake.

## The fifth run

At commit `f4b42e2`, on 16 cores and without another cluster, it missed 6,103 cycles in five bursts, and every command was confirmed. A probe recorded the disk.
In four bursts, with 5,779 of the misses, 383 to 532 MiB were written within a second, and fsyncs took 45 to 91 ms. One of those came as the rig restored an old disk.
The writer of the other three is unknown; snapshots are capped at 64 MiB/s each. The fifth burst came during a worker's partition, with a quiet disk.
