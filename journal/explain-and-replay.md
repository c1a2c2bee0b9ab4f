# Answering a week later

## Problem

`explain` had only a CRC of each input and an epoch number. Payloads were deleted with the seal log after each cut, about every 10 s,
as were snapshots. Managers kept the edits of 32 changes. The result log's fixed 16 GiB lasted 6 hours at 8,000 cycles a second.
The gateway's event loop had no CPU time to spare.

## Input payloads

| option | verdict |
| --- | --- |
| Put them in the result log | Peers would repair them. But each input is copied on the event loop and written twice. |
| Rewrite each obsolete seal segment by group, with an index | Fast queries, but every byte is read, decoded and written again, whether or not anyone asks. |
| Rename the obsolete segment, with its range of ticks in the name | Chosen. It costs two comparisons per seal record. A query scans 16 MiB for one group's share, so a replay of all groups reads each segment once per group. |

A segment also holds proposals that lost. The entry that marks a decision may be in a later segment, so the archive does not look
for it: it returns the last record per tick, and the reader compares it with the result log's digests and tries the next gateway.

## The starting state

| option | verdict |
| --- | --- |
| Export the last cut | Covers only the last seconds. |
| Operators export on a timer | Nobody has set it up before the first incident. |
| Managers choose and track long-lived cuts | Survives the loss of workers by repair, but needs log entries and transfers. |
| Workers rename, instead of deleting, the snapshot in the first 10 s of every 5,120 s | Chosen. Intervals are 10 s times a power of two with a phase below 10 s, so all replicas of a region pick the same tick without a message. |

Regions write snapshots at different ticks. A replay therefore starts each region alone, and takes delayed inputs from other
regions out of the seal records. A range that crosses a merger of two regions has no common starting tick, and is refused.

## Disk space

A fixed limit is either too small for a week or larger than the disk. A share of the total size overfills a disk that three gateways
share. Limits now follow the free space. The cost is that another program that fills the disk shortens the history, so the real
horizon is in `status` and has an alert.
