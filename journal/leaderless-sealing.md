# Sealing without a leader

## Problem

[The first design](sealing.md) was Paxos with a standing promise. It masked a dead gateway, but every tick passed through one proposer:

- On 495 machines that stall, the proposer changed in 16% of the ticks, and the median tick was sealed 37 ms after its start, against 16 ms on quiet machines.
- It had one proposal in flight, and took over after an eighth of the deadline whatever the link delay. Admission counted neither, so `silent-feeds`
  (60 Hz, 10 ms between sites) was admitted and missed 3,116 of 102,600 cycles, nearly all while the proposer was paused (bug 286).
- A lost site added `input_wait_ms` to every tick of the groups that had a substation there.

## Options

| option | complete tick | incomplete tick | with one member stalled | verdict |
| --- | --- | --- | --- | --- |
| Pipeline the proposals, and derive the takeover timeout from the link delay | 1 hop | 2 hops | A timeout and 3 more hops if it is the proposer | Not built. It cannot meet `silent-feeds`, which has 7 ms to spare |
| Give the role to the fastest member | 1 hop | 2 hops | The same, less often | Not built. Stalls of 3 to 35 ms are over before any choice can follow them |
| Ballot 0 for the complete record, and Paxos for the rest | 1 hop | 2 hops | Complete ticks are unaffected; others wait as above | Not built. A group with one silent feed has no complete tick, and keeps both protocols |
| **Rounds without a leader** | 1 hop | 2 hops | Unaffected; 3 hops if the other two have different inputs | Chosen |

The plan was the third row. Working out its rules showed that a report of an incomplete tick must be fsynced and final anyway. Two equal reports then identify
the only record that a majority can have, so both members can vote for it without a proposer. Applied to every round, that leaves one message type, and no
ballots, promises, takeovers or keepalives. It resembles Ben-Or's protocol with its two phases merged, and a merge in place of the coin.

No deterministic protocol always terminates. This one does once two members hear each other and the third is either heard or silent. Three members that each hear only their
successor could rotate for ever, which takes three broken links.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Two estimates differ | Wait for the third until it is overdue by the measured delay | Merging at once. With equal link delays, a fault-free tick could then take four hops, which the bound would have to count |
| What an estimate carries | The payloads, so six copies of a record cross the network instead of two | A digest. It must resist a substation that crafts collisions, and such a hash costs about what the copy does without the optimizing compiler. Payloads also fill in a member that lacks an input |
| Why only one record is complete | The configuration names each input's session, one window ahead | A local rule, such as abstaining when two sessions are attached. Each of two members may hear only one of them, and their two votes then block the group while the third is down |
| Delayed links in the complete record | They are in the configuration too | Taking them from the epoch. An epoch activates within a window, so members could disagree on it |
| Which tick carries an entry | One that is announced a link delay ahead | The next one. Members learn of an activation at different times, and the third round of a tick that has waited for inputs misses the deadline of `silent-feeds` |
| Ranges of an outage | A range is a record of its first tick. Instances inside a decided range are dropped | Ordering a range against the ticks in flight |
| Lost messages | A member that waits asks, and its peers repeat | Acknowledgements, which double the packets |
| The link delay | The shortest recent round trip | The declared delay, which is 0 where nobody declared one |
| When an input wait ends | One turn after its time | At once. A gateway that resumes from a pause would report inputs as missing that are in its socket |

[Bug 310](bug-310-conflicting-inputs.md) later replaced the named senders, and `senders.pml`, by one fast quorum.

The window is one second. It bounds the ticks in flight, and is the delay after which a change of senders or members takes effect.

## A lost site

On 37 separate machines, the other sites missed 62% of their cycles for the 3.3 s in which a lost site's substations were still waited for: the input wait and two rounds sealed those ticks at 55 to 62 ms.

| option | verdict |
| --- | --- |
| The fast quorum votes for an incomplete record | Rejected. One fast clock and one ordinary stall would refuse a whole tick |
| Stop waiting for any regular sender after a few ticks | Rejected. An application that pauses could lose its next input, with no fault anywhere |
| Do that only if a member has fallen silent within two ticks of it | Built, and removed. Ticks no longer waited 0.3 s after the loss. But in simulator seed 2703341 a connected substation skipped two inputs just as one gateway crashed, and its next input was refused, which one fault must never cause |
| Ask the silent substation's client, and stop waiting if it does not answer within a round trip | [Built later](lost-site.md). It is the only exact evidence, and needs a new message in the substation protocol and both clients |

"Stop waiting for a lost site within a few ticks" has the third row, and "Wait for a paused substation whatever happens to a member" removes it. Requiring more ticks or several substations would only have made the refusal rarer.

## What the models found

| model | bounds | states | planted bugs |
| --- | --- | --- | --- |
| `sealing.pml` | 3 rounds, 3 records, two of which count as complete | 61,644 | 7 |
| `senders.pml` | 4 ticks, a window of 2, 2 senders | 1,105,563 | 4 |
| `recovery.pml` | 2 rounds, 2 restarts, also at the same time | 233,872 | 5 |
| `old-disks.pml` | 2 rounds, 3 restarts of two members, one of them on old disks | 24,722,964 | 3 |
| `membership.pml` | 3 ticks, a window of 2, 4 gateways | 360,083 | 2 |
| `membership-recovery.pml` | 2 ticks, a window of 1, one lost disk | 1,855,956 | 5 |

`old-disks.pml` takes 75 s, and each other under 25 s. With bit-state hashing, which can miss states, there was no violation either in recovery with 3 rounds (2.4 million states), with 3 restarts of any member (4.0 million), or in old
disks with 3 rounds (14.2 million). An earlier form of the last model with 3 ticks and a window of 2 was stopped after 60 million states without one.

- **The first design was refuted in 18 steps.** It let a member learn a decision from the votes of its two peers. One of them loses its disk, the other
  answers its recovery before voting, and the learner, which published the tick, answers with an older estimate. So a member decides only with a durable vote of its own, and
  a gateway that is no member only fetches. The Paxos version could also learn before its own fsync.
- **Old disks need a rule that ballots gave for free.** A disk from before an earlier loss can hold a vote from a history that was abandoned. So a restarted member never
  sends in a round that another estimate has reached. It continues in the next one, without a vote.
- Four planted bugs did not break agreement at first, because different votes block a round instead of splitting it, and decisions are counted in order. The models now also assert
  that later rounds have one voted record, and that all voters of a tick assume the same members.

## What the simulations found

`SealingFaultTest` found no violation in 3,964 seeds, which also change members and let two sessions feed each substation. The last 2,400 also ran at 4 and 120 Hz, and compared the archives. Its single gateway refused to start after a torn write, for two reasons. A range is logged again when it is decided, so a decision
could survive without its copy; the check now counts the estimate. And the simulated disk could tear an entry so that one bit was missing, which is taken for corruption. The
first remedy garbled exactly that tear, which fitted the fault model to the product. The log now [tells the two apart](bug-165-torn-write-or-flipped-bit.md).

A restarted member fetched 64 KiB, or one record, per round trip. With larger records and a period below the round trip, it never caught up. A reply now has at least the ticks of four round trips.

The timeout of a request for retransmission was halved at every decision, so a group that was merely slow kept asking. With syncs of up to 40 ms, three members sent 419 requests in 200 ticks. It is now halved
once a second, and they send 106.

With one faulty gateway, `SingleFaultTest` now allows 8 ms of virtual time from a ready tick to its release, instead of 32.

## Bugs planted in the Java code

| planted bug | caught by |
| --- | --- |
| Send an estimate before its fsync | `SealingFaultTest`, seed 0 |
| Vote without recovery; recover from one peer | Seeds 2 and 18 |
| A merge ignores a vote | Seed 3 |
| Start ticks beyond the window | Seed 7 |
| Vote for the merge of two records | `TickInstanceTest` only |
| Any sender makes a record complete | `SealingLatencyTest` |
| Count the vote of a restarted member | Nothing at first; now `GroupSealerTest` |
| Put an entry in the next tick | Nothing at first, because every member heard the manager at the same time; now `SealingLatencyTest` |

## Measurements

In the simulator, `scripts/simulate --latency NETWORK --seconds 110 --seeds 1,2,3` stalls gateways and workers as contended machines do. Each run has 88,000 cycles, and frames are hedged.

| network | sealing | missed | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| `stalls-large` | Paxos | 34; 0; 0 | 33.8; 29.5; 29.6 | 94; 72; 74 |
| `stalls-large` | Without a leader | 0; 0; 0 | 30.3; 26.2; 26.2 | 78; 59; 58 |
| `connected-stalls-large` | Paxos | 124; 0; 17 | 40.2; 35.7; 35.6 | 102; 81; 91 |
| `connected-stalls-large` | Without a leader | 0; 0; 0 | 35.1; 31.0; 31.1 | 80; 66; 68 |

A gateway's messages to its peers fell from 57 to 26 a second in `stalls-large`, which is one per peer and tick. They are a small part: it also sends about 24 batches of frames and 6 of results per tick.
Since any two members include one that has sealed the tick, a worker could subscribe to two gateways instead of three. That is not built.

With real processes on ten cores, `silent-feeds` missed 0 of 102,600 cycles, against 3,116 before. Its p50 was 43 ms and its slowest cycle 71 ms, with a deadline of 75. The ticks that carry an activation took 63 ms
while a gateway was paused.

The cost of six copies is not established. `dense-large` ran three times with each protocol, before the change to the timeout, on a machine that other work overloaded. Both missed cycles in two runs. The gateways used
19, 32 and 41 CPU seconds with Paxos, and 26, 31 and 39 without a leader; the only quiet run was the first of these. If a quiet machine confirms a loss, first-round votes could carry a keyed hash instead of the payloads.
`stalls-large` has not run with real processes.

## Where sealing's CPU time goes

The profile is of the simulator, which runs the gateways' own code without TLS or system calls, on the network of `dense-large` with three gateways. A profile of real processes failed, because a third of the machine's time was stolen.

| part | share of the gateways' 12,186 samples |
| --- | --- |
| Polling the groups | 37%: starting ticks 16, publishing 9, sending and appending 7 |
| Encoding batches, and taking the peers' messages | 6%; 8% |
| Taking inputs | 4%, nearly all the lookup of the substation |
| Delivery, and the frames from workers | 12%; 16% |

No method has over 4.2% itself, and the largest are the first reads of a group's small objects. Taking an input already allocates nothing, and all groups share each fsync and batch. So the cost is per group and poll, which only one
instance for all groups of the same hosts would remove. That is not built, because a group that waits for an input must not hold back the others.

| attempt | result |
| --- | --- |
| Skip the starting of ticks in polls that only an estimate has caused | No gain: 2,808 samples in sealing against 2,625, on `larkmoor` for 60 s, in one run each on a busy machine. Dropped |
| A hash instead of the payloads in the first round | Not built. A member that lacks an input gets it from its peers' estimates. With a hash that costs a round trip, in just the ticks that are nearly late |

The same run had 2,406 samples in sealing before the fast quorum and the second instance for delayed inputs.
