# Slices and overload in the substation client

## Results delayed inputs

Every 100 ms, the client reported the final results of all due cycles in one turn: 4,000 at 2,000 substations. Whenever that met the start of a tick, the inputs
left up to 12 ms late. It was the largest delay in 30 of the slowest 54 ticks of three traced runs.

A turn now reports 32 results, and the loop polls its sockets and tasks between turns. A throwaway patch with slices of 50 had cut p99 from 28.9 to 23.3 ms, and p99.9 from 35.4 to 29.1; this
version was not measured alone. A first draft enlarged each slice by the count of cycles added since the last one, so that reports could not fall behind. That put the whole backlog
into the very turn that sends the inputs. Instead, a backlog that is still there at the next 100 ms timer is reported at once.

## Bug 287: an overloaded client reported cycles late

At 5,600 substations, 25,127 cycles were reported over 1 s after their deadline, the worst at 1.8 s. `sendInputs` queued without a bound, and timers ran behind that queue.

| option | verdict |
| --- | --- |
| Check deadlines on another thread | Listeners are promised one thread |
| Block the caller | The manual promises that no call blocks |
| Transmit no input whose tick is overdue | A device with a fast clock would lose inputs that the gateways accept today |
| Transmit no input that has waited longer than the deadline for the loop | Chosen. It needs only the monotonic clock, and such a cycle cannot be on time |

The cycle is still reported, and its answer still comes from the gateways, because a redundant client may have sent the same input. If even that is too much, or a listener blocks, `sendInputs` throws at a million queued inputs.

### The first fix was not enough

With 60 inputs of 64 KiB per tick, 1,286 cycles were still reported over a second late, the worst at 1.6 s. Their inputs had left on time. Netty runs queued tasks for up to a second before it fetches the due timers,
and each tick's task took longer than the period. Tasks now only append to an `InputQueue`, and each turn sends 512 KiB of it.

| latest report after the start of a tick, ms; three alternating runs | before | after |
| --- | --- | --- |
| 5,600 substations on ten cores | 2,643; 2,612; 1,932 | 477; 524; 357 |
| 60 inputs of 64 KiB on six cores | 1,811; 203; 727 | 666; 108; 814 |

The limit is 1,100 ms. It still failed for 5,600 substations on six cores, at up to 5.6 s, and for 2,000 on six cores with 9% steal, at 2.4 s. In the first, the inputs were that late themselves, because the client's loop
did not run. On ten cores with 20% steal, the rig's own young collections took up to 2.1 s.

`InputQueueTest`, `SubstationRoleTest` and `ClientOverloadTest` cover these rules.

### A connection per substation on saturated cores

With 600 clients and two busy processes on the cluster's four cores, the late reports came back. Each came at the moment at which its input was sent, so the client's loop had not run. `RealTimeGuard` had returned it to the normal priority,
behind the real-time loops of the nodes.

| priority of a saturated client | result |
| --- | --- |
| Normal | Of four runs, one had 52,651 late reports, the worst at 7.7 s, and one had 102. Two did not finish in 125 s |
| Above the nodes' loops: "Never demote the event loop of a real-time client" | None of three runs finished in 125 s. The clients probably starved the cluster |
| **Equal to theirs** | One run: the latest report came at 152 ms, and 29 of 144,000 cycles were missed |

The last build also [compiles less at its start](start-up-time.md), so that single run does not show this change's gain by itself. A loop that gets no CPU time for a second still reports late, because listeners are promised one thread.
`SubstationRoleTest` has that as an expected failure, and checks that the report comes as soon as the loop runs.

900 clients saturate four cores even without inputs, because gateways answer every tick on every connection. Of two such runs, one never applied its network, and the other never resolved its cycles.
