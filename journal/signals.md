# Signals

In a pilot on the IEEE 118-bus case, a breaker reset in one area waited behind a shadow run in another, and a storm freeze refused it. A set-point and a reset were changes of the network.
They had to become inputs: sealed exactly once, audited, and applied within 200 ms.

## Who names the tick

| option | why, or why not |
| --- | --- |
| The client sends to the gateways, as a substation does | It needs no manager. But a repeated request is recognized only while that client lives, the audit record would be in the seal logs of many groups, and each client language would need the retry rule |
| Gateways seal a pending value into whichever tick comes next | Members would differ, which costs a second round on the protection path. Consensus would need a record of what was sealed, which survives cuts and changes of members |
| Gateways seal it as often as they see it, and consumers drop repetitions | Simple, but after a failover nobody knows the tick of its first application, or that it will never be applied |
| **The managers log an offer for one tick, and the decided record answers it** | An offer is an ordinary input, so sealing has no new rule and the Spin models still describe it. The price is two commits per value, and no signal without a leader |

The invariant is that a stream has one unanswered offer per value, and the next one needs the logged answer. A deposed leader can only repeat an offer, whose tick is decided once.

## The sensor part, not the links

The first plan put signals among the delayed inputs. But a group with a delayed link runs a second consensus instance at every tick, and publishes it only when all its links are decided. With a reset signal on each breaker,
all protection would have waited for the latest estimator of its group. As a sensor input, a signal costs nothing at the ticks that have none.

## Cases that needed a rule

| case | rule |
| --- | --- |
| The answers are lost, and a cut discards the record | The log ignores a cut that passes an unanswered offer. Otherwise "I no longer have that tick" would read as "missed", and the value would be sealed twice |
| A retry overtakes a newer value | Only a signal's newest value is retried. So values need no queue, and a group without a majority blocks no other group |
| Two groups seal at different ticks, and a change moves a consumer from one to the other between them | No retry while the streams of the consumers differ from those of the first offer. The sender is told `partly_applied` |
| A reset is delayed, and the breaker trips again meanwhile | A value's age counts from its first offer, and the dispatcher ignores a reset that is older than its trip |
| The leader's clock is wrong | It takes the median of the gateways' clocks, carried forward on its monotonic clock |
| A model sends ten values a second | The audit record drops from the signal with the most records, so a reset's record stays |

The simulator found one more case, in seed 47 of its first 120: a group missed its tick, a change then removed its consumer, and the retry's "nobody reads it" counted as success. After a miss, it now counts as one.

## New consumers

At first a consumer got only the values that were sent after it was added. Then a renamed scheme would run on its default limit while `signal list` showed the dispatcher's. So the managers keep each signal's current value, and
seal it again with its first origin tick after a change that adds a reader. A consumer replaces a held value only by one that is not older, so the others see no difference, not even in the age.
It is a requirement in the log ("some applied value must be sealed from tick T on") instead of a single action, so it survives missed ticks and changes of leader. Events are exempt: an old reset must not release a latch that is newly wired to it.

That left the first ticks of a consumer without the value, which was a wrong command. [Initial values](bug-650-restored-state-commands-an-old-set-point.md) close the gap, and the value is now sealed again only if it was pending at the activation.

Seed 701008 left a new consumer without the value (bug 555). Its group had ended the first offer as unread, another group sealed a retry after the activation, and that counted as a refresh. Only a value whose first offer follows the activation counts now.

## `reset_count`

Networks of the releases reset a breaker by increasing a parameter, and a revert must not do that by accident. That rule named a component type in `model`. It is now with the managers' code for earlier formats, and still applies to every revert.

## Time

The least time at 20 Hz is the lead of 25 ms, half a period on average, the seal and one commit: about 55 ms, and 80 ms at worst. With 1,180 substations the median was 67 to 68 ms, and with 118 it was 68, so the size of the network does not matter.
At 200 values a second the p99 rose to 118 to 131 ms, and the slowest of 4,767 took 214 ms, which exceeds the aim of 200 ms. The likely cause is a commit that outlasts the lead, which costs a retry; it was not traced.
A lead that follows the measured commit time would be the next step. The host took up to 0%, 3% and 15% of the CPU time in the three runs.
