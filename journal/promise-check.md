# Independent check of the promises

A model that wrote none of the product's code listed the promises (now [guarantees](../docs/guarantees.md)), wrote its own
scenarios, and checked the clients' histories with the acceptance checker, which shares no code with the product.

Each run had 3 managers, 3 gateways, 3 workers and at most 4 substations, without `group` and almost wholly with automatic
placement. Components had self and mutual delayed inputs; feeds had drops, duplicates, delay and jitter. The deadline was 400 ms.
The machine had 2 cores and a load average of up to 36, so the runs say nothing about the 99.9% of P2. Nodes took up to 144 s to
start, and a run was stopped after 260 s. The build was 2f7a389; later fixes were not checked.

## Runs

| run | changes | faults | result |
| --- | --- | --- | --- |
| Topology, 3 replicas | 12, overlapping: empty, two invalid, substation added, regions merged and split, a component and a substation removed and added again, `command_from` exchanged, new deadline | Wiped gateway, stale worker and gateway disks, partition of the leader and a gateway | 5,985 rows, no violation. A first attempt timed out, because it included the build |
| One replica | Migration, 1 to 3 to 1 replicas, substation added with a move, upgrade | Wiped worker, stale worker disk, all nodes killed just after a commit | 6,000 rows, no violation; the committed change was applied |
| Partitions, 2 replicas | Substation replaced and added again with a merge, migration, upgrade, empty | Gateway and worker partitioned for 26 s, one-way partition of another gateway | 5,852 rows, no wrong command or epoch; findings 1 and 2. Its total outage with lost disks was due after the load had ended, so the checker reported `fault_not_injected` |
| Clocks, 2 replicas | Addition and removal of a substation rolled back, two invalid, a substation's name reused for a component, migration, whole network replaced and restored | Clocks an hour fast and slow, paused worker, paused gateway majority | No verdict. One attempt timed out after a slow start; a shortened one, whose gateway pause was not injected, is finding 4 |

## Findings

1. **Slow recovery under CPU starvation; open.** After the partitions had ended, connections kept closing with "the peer does not
   respond" for about 50 s. All inputs were refused for 30 s, and a committed change took 58 s to be applied. The likely cause, not
   proven: `Connection.sweep` allows a new connection 2 s for its first byte, with no backoff, while the peer queues TLS work,
   including that of abandoned attempts, on one thread. A backoff would delay reconnection after a partition, so it needs a
   measurement.
2. **45 `silent_cycle` violations in the same run.** Those cycles were reported late up to 1.8 s after their tick, over the limit
   of 1.4 s. The sampled reports came in a few bursts, which suggests that the rig's process was not scheduled. No cycle stayed
   unreported. This was not repeated on an idle machine.
3. **Log volume; open.** The rig's client logs about 7 warnings a second while one gateway is down, from code that nodes share.
4. **The rig did not finish after whole groups were removed; open.** In the shortened clocks run, every change ended as expected,
   but the rig still waited for results 67 s after the last one was applied. The build lacks 367c304, which keeps serving the
   results of ended groups and may be the fix. That is not confirmed. To repeat it, replace all substations in one change, and
   restore them in the next.

## Not covered

Timeliness, large states, a total outage together with lost disks, a wiped manager, five managers, revert, and real power loss.

## Reruns after the fixes

These were run by an author of the code, so they are not independent. Handshakes now get more time after each failed attempt, and repeated
failures are logged at powers of two.

- The partition scenario passes the checker, this time including its total outage with lost disks. Refusals stayed at the feeds' own rate
  through both partitions, and no cycle was silent. The machine was idle, so this does not show that finding 1 is fixed under starvation.
- The clocks scenario finishes, with no wrong command. The checker reports `tick_sequence` twice: while the whole network is replaced, no
  substation is fed, and it expects a row for every tick.
