# JARs beside the log

## Problem

JARs were entries of the managers' log, so each was in every manager's heap, in every Raft snapshot, and in the image that a restarted manager copies before it votes. That limited one to 16 MiB,
which is less than common numeric libraries.

## Options

| option | result |
| --- | --- |
| Keep the chunks in the log, and move them to disk as they are applied | A snapshot must then include the files, and each change would wait behind an upload |
| Files, and a restarted manager copies them before it votes | Up to 4 GiB would stand between a restart and an election |
| Files that a majority fsyncs before the log lists them | Chosen |

The durability is that of an entry. The leader offers an upload, followers pull it, and only then is `AddArtifact` proposed. Every manager copies what the log lists and it lacks, from any other.
A manager with an empty disk votes without its JARs, which is safe, because no vote depends on them. But it has not recovered: `status` shows `jar_missing`, and `safe-to-stop` refuses the other managers.

A manager deletes a file only after the leader's polls have left it out for a minute, and only if its own log is as new as the leader's list. Otherwise a manager that is still replaying its log would delete everything.
JARs of earlier releases stay in the replicated state until a majority has written them to files.

## Measurements

One run each, with seven nodes on eight busy cores, and data directories in memory.

| a JAR of 255 MiB | |
| --- | --- |
| `apply`, with three replicas | 41 s; 0 of 388 cycles missed in the whole run |
| The same `apply` again, which uploads nothing | 6 s |
| Growth of a manager's peak resident memory | 11 to 16 MiB |
| Growth of a worker's | 235 to 261 MiB, for the compressed JAR off the heap |
| A manager with an empty disk has recovered | 11 s |

The time was not profiled. Managers and the command run without the optimizing compiler, and so hash and encrypt without the JVM's intrinsics.

With both followers behind 5 Mbit/s, a 4 MiB JAR took 30 s to apply, although one copy needs 7 s. Workers had chosen a manager at random. They now leave one for another that is untried or was twice as fast, and it takes 14 s.

Workers fetch only from managers. A JAR of 256 MiB for 400 workers is 100 GiB from three machines, so at that size workers should copy from each other.
