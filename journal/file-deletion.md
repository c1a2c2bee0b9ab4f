# Deleting files without stalling fsyncs

## Problem

Single ticks were late for no known reason: about 25 s after a total outage (recovery-under-load.md), and in bursts with sixty workers (dense-traffic.md).
A probe beside the cluster timed a 4 KiB `fdatasync` every 20 ms, and read the disk's counters four times a second. The file system was ext4 with `discard`.

Two of three bursts of late cycles began as the disk discarded 569 and 343 MiB. The probe's fsyncs then took 17 to 60 ms each. The third began with a
98 ms collection and an 81 ms fsync. A cut makes all workers delete their older snapshots at once.

## Options

| option | outcome |
| --- | --- |
| Ask operators to mount without `discard` | Rejected: the default must be safe |
| Reuse old snapshot files | Not built. Their sizes differ, and a half-overwritten file needs its own recovery rules |
| Sleep between deletions on the disk lane | Rejected: that lane also prepares the seal log's next segment |
| Unlink files over 4 MiB at once, and truncate them in steps on a thread | The disk still discarded 306 to 436 MiB in a quarter of a second. Most of it was probably the 1 MiB snapshots of sixty workers |
| The same from 256 KiB (chosen) | Three total outages had no late tick after their catch-up, and no fsync over 15 ms during the load. One run of the old code had none late either, with one fsync of 32 ms |

So deletion is shown to be a cause with sixty workers. For the tick after an outage it remains the likely one: that tick did not recur under the probe.
No run with sixty workers and the final threshold stayed on time for long enough to show its effect.

## A wrong first version

Truncating empties a file for everyone who has it open. The first version tracked the node's own handles and skipped hard links. The promise check then held a 64 MiB
snapshot open in another process, as a backup would, and saw it shrink to nothing. The kernel grants a write lease only on a file without other handles, so
that test replaced the tracking. A file that fails it is left to the kernel, which frees it all at once after its last reader.

With that version, three more total outages passed the history checker, and were on time after 3.5, 4.0 and 4.9 s. The three above had taken 2.4, 2.0 and 2.1 s, but a wrong path kept the checker from running.
