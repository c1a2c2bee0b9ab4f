# Export, import and restore of state

## Problem

A new estimator must be able to start from gigabytes of prepared state, and a revert from the state before the reverted change.
Both must survive the loss of a machine from the commit on, and give every replica the same bytes.

## Options

The options were compared by reasoning; only the chosen ones were built.

| question | rejected | chosen |
| --- | --- | --- |
| Where does an image live? | In the managers' log, like a JAR: managers hold their state in the heap. In files on managers: a second replication protocol | On workers, as the snapshot of a reserved stream. Finding, transferring, checksumming and pacing exist already |
| How does it reach the operator? | A port for operators on each worker: a second place for authorization, and more firewall rules | The leader relays chunks and keeps nothing, so a transfer survives an election |
| What does an export read? | The live snapshot: a slow reader would retain every overwritten word. The last checkpoint: up to 160 s old at 2 GiB | A fresh snapshot, written to the worker's disk first |
| How does a running component get it? | As a revision that carries a state: replay, rewind and migration would each need a case | As a new stream under the same name, which `--reset-state` already did. The image takes the place of the initial state |
| What does a restore load? | The cut before the change, plus a replay: gateways would have to retain inputs, and producers rewind | A snapshot that each replica opens at its switch |

A restore point for every change would make each in-place swap of 2 GiB write 2 GiB on every replica, and keep the old state of a
migration in memory for the 32 s of that write. So large changes save one only on request.

## What went wrong

The first test that replaced a state without changing the definition stopped the manager. The admission check removed the old
component by value, and the new one was equal to it whenever it got the same hosts and size. `--reset-state` never met this, because it
applies to changed definitions only.

## A restore that timed out

`OperatorCommandsTest` failed once in CI: a restore waited 60 s for its second copy. A component with one replica gets its archive
from the next maintenance round, and a restore point taken before that had one holder for good. A simulated test with the two
changes back to back reproduced it. `HolderSelector` now completes the holders of every import, restore point and origin to two workers that are up, which
also covers a holder that has died since.
