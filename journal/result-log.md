# The result log

## Problem

After any outage, a client must learn the final answer to every input and the command of every accepted one. Gateways discard
seal records at each cut, so they need a second, longer log. It must cost a cycle no time, and survive an empty disk.

## Options

These were compared by reasoning and arithmetic. Only the chosen ones were built, and none was timed by itself.

| question | rejected | chosen |
| --- | --- | --- |
| When to sync | Before delivering a command: a second fsync on every cycle's path. | Once a second, right after a tick's last command. Results are a function of seal records, and a cut waits for them. |
| How to store inputs | The payload: 100 to 8,000 bytes a cycle. | Length and CRC-32, 8 bytes. Two payloads are compared only when two clients send for one substation and tick. The price is that `explain` cannot show the payload. |
| Structure | The seal log's write-ahead log, which is read only from its start. | Indexed files of blocks that name their own substations. |
| Index | Every block in memory: 20 groups for 8 days are 14 million blocks. | Tick ranges per file in memory; block positions at the end of each file. |
| Empty disk | Copy a peer's log in order, then deliver. With 16 GiB at 5 MiB/s, that is 55 minutes without this gateway's commands. | Continue after the last cut, and fill the gap behind it in the background. |
| Where fetched history goes | The live file. The size limit would then delete recent results together with old ones. | Files of its own; deletion goes by each file's newest tick. |
| Acceptances | A batch when the tick is sealed, then one with the commands. | With the command, or alone after at most 250 ms. Refusals go at once. |

## What it costs

A record is 29 bytes plus the command, so Larkmoor writes 8,000 x 93 bytes a second, or 2.7 GB an hour on each of three
gateways. The default limit of 16 GiB holds about 6 hours; a week needs 450 GB. Epoch and provenance, 16 of those bytes, rarely
change and could move to the block.

## Cases that the first sketch missed

- A client that sends before a group exists, or after it is removed, would never get an answer. The log now has vacant blocks
  for both ranges, so ordinary reads and repair cover them.
- A deferred acceptance would hide a longer deadline from the client. The first tick with a new deadline is answered at once.
- The window of ticks that wait for commands is bounded at 1,024. Answers continue past it, and the tick is read again later.
- In the simulator, a read of absent links never finished after a group had left the assignment. Gateways repaired hosted groups
  only, so replacing disks in turn lost a retired group's results, and a rolled-back group's log never ended. A gateway that was
  down cannot tell a rollback from a retirement, so assignments now list ended groups with their last tick.
