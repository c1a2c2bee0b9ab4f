# Bug 20: cycles were missed with one site cut off and packet loss

[Runs on many machines](many-machines.md), before the workers were rewritten, missed 2% of cycles with one site cut off and 0.1% packet loss.
Losing the proposers' site cost one tick. **Neither was reproduced at that rate**, and nothing was changed.

The simulator later reproduced the first, and [a probe](hedged-frames.md#a-lost-packet-while-a-site-is-cut-off) cured it there.

**Attempts.** Three sites on loopback, each with a manager, a gateway and a worker; 6 substations at 20 Hz with three replicas. nftables dropped 0.1% of the packets between sites.
The first site was then cut off, and its substations fell silent.

| `input_wait_ms` | late ticks: all sites, of 600 | first 5 s after the cut | next 1,800 ticks | dropped packets |
| --- | --- | --- | --- | --- |
| 40 | 0 | 0 | 1 | 57 |
| 60, for the margin that distance would take | 0 | 0 | 2 | 61 |

**Likely cause.** With one site gone, each quorum needs the only remaining link, so a lost packet waits for TCP's retransmission. The
[analysis](../docs/schedulability.md#assumptions) leaves retransmissions, and a proposer that fails late in the input wait, to the margin. The original had 400 substations and real
delays, so it lost more packets per tick; these runs do not rule out its rate.
