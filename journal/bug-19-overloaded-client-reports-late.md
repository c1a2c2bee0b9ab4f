# Bug 19: an overloaded rig client reported cycles over a second after their deadline

[Runs against the release](runs-against-the-release.md) showed it for 400 cycles, on a machine with 12% steal time. **It was not reproduced**, and nothing was changed.

**Attempts.** `smoke` ran for 45 s on two cores, with all workers paused for 15 s, so that their backlog reached the client at once.

| busy processes | real-time scheduling | latest report of 40,000, from the tick's start |
| --- | --- | --- |
| 8 | yes | 101 ms |
| 32 | no | 553 ms |

**Likely cause.** The client reports from a timer on its event loop, so a report is as late as that thread is kept from running. The second run shows that effect.
These runs had 40 substations. The original had thousands, and was not repeated.
