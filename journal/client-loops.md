# Thousands of client connections on one gateway

## Problem

With a connection per substation, 1,000 substations at 20 Hz worked on ten cores, and 1,600 missed every cycle. The gateways' loops used only half a core, and thousands of bulk connections timed out.

A run with 1,600 showed three causes:

- The rig's 16 client threads took 4.3 cores, all at the start of each tick and at real-time priority. That is 44 us per connection and tick. It left a gateway about the half of a core that it used, so its loop was saturated after all.
- That loop also accepted connections, one per turn. Its turns were long, and 3,200 to 3,700 connections waited in each listen queue.
- Each client opens a bulk connection at its first late cycle, and dials again when that times out.

One loop cannot serve the target anyway. A connection costs it at least 14 us per tick, half of that in the kernel, and 2,400 connections at 60 Hz are 144,000 of those a second.

## Decision

A gateway has up to four client loops, one per two cores. They accept and do all handshakes. A node's connection then moves to the cycle loop, and so do those of the first 32 clients, so that a few concentrators
cross no thread. The other clients stay, and their messages cross in batches. A handshake whose socket has closed is no longer computed.

## Measurements

The rig costs more than the gateway, so a C program played the substations: four threads, one TLS connection each, inputs of 100 bytes, 10 s after a warm-up. One gateway, two workers and a stateless component per
substation shared ten cores with it. Other cores of the machine were busy, and the results vary widely. Each figure is one run.

| substations | one loop: missed | client loops: missed | client loops: CPU of the cycle loop; of each of the four others |
| --- | --- | --- | --- |
| 2,400 at 20 Hz | 100% | 3.7%; with the pause below, 0 and p99.9 38 ms | 33%; 31% |
| 1,200 at 60 Hz | 100% | 2.6%, 71% and 61%; with the pause, 24% and 74% | 62%; 50% |
| 2,400 at 60 Hz | 100% | 97% with the pause | 80%; 70% |

The runs with 3.7%, 71% and 61% came half an hour later, and their generator was often late itself. The run with 74% had the default retransmission timeout, and its generator was late most often. An earlier version of the generator requested no input hashes and had three threads. It missed 0.3%, 45% and 100% with client loops.

**A pause of 300 us after each batch**, so that both loops wake less often, saved a tenth of the CPU time, and missed more in the one adjacent pair of runs. The later runs differ by more than that, so the comparison is open. It is in "Pause a client loop after each batch", and removed in the next commit.

With the rig and three gateways on ten cores, 1,600 substations still miss 93%, against 100%. The rig logs 412 failed connections instead of 15,097, but its clients take five of the cores.

## Fewer connections

A client kept a session with every configured gateway, which for 2,400 clients and twelve gateways is 28,800 connections and as many heartbeats a second. It now asks three at a time for locations, and only
while a substation is unlocated or its own gateways are silent. It opens a bulk connection only for a result that may be lost: when a later command has arrived, or none for a second.

## What stands in the way of 2,400 at 60 Hz

- A client loop needs 26 to 28 us per connection and tick on this virtual machine. Two thirds are kernel time, of which sending, with the receiver's half of loopback, is the most. Only fewer system calls would lower that, as with io_uring.
- The cycle loop needs 7 to 9 us, so one gateway ends at about 110,000 inputs a second. The target needs each substation's three gateways to be chosen from at least six.
- The Java client needs 44 us, which for three gateways each is 19 cores.

One attempt on 32 cores, with the Java client at 60 Hz and a single run of each size, **failed**:

| substations; gateways | steal | result |
| --- | --- | --- |
| 800; 6 | 35% | 79% missed, with no violation. The last two seconds missed 19% |
| 1,200; 6 | about 20% | Not finished after 105 s |
| 1,600; 9 | under 1% | Not finished after 105 s, with 27 cores busy on average |
| 2,400; 12 | about 16% | Not finished after 105 s |

At 800, a cycle cost 104 us in the client's loop, 117 in the client loops of its three gateways, 66 in their cycle loops and 39 in workers. 32 cores have 222 us for each of 144,000 cycles a second, and a cycle's six
sends and six receives take about that by themselves. In a profile at 300 substations, the client's loop spent 53% in `send` and 14% in TLS, and a gateway's client loop 45% in waiting for and waking from `epoll`.
