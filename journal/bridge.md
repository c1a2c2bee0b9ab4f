# The bridge to field equipment

A model that played a protection engineer wrote its own Modbus bridge. After one trip, two redundant copies each wrote the coil 95 times in 5 s.

## Which bridge writes

| option | consequence |
| --- | --- |
| Both write, on a change | Two writes; with select-before-operate, each can refuse the other |
| Heartbeats between the bridges | A partition between them gives two writers, or none |
| A lease from the managers | A trip would depend on the managers, which are not on the path of a cycle, and on clocks |
| A lock register in the device | Neither protocol has compare-and-set |
| Both always send inputs, and the sealed one writes | No takeover time, but every tick has two competing values, and half of all cycles count as refused |
| One sends, and the other starts when ticks are empty; the sealed one writes (chosen) | The agreement that exists anyway elects a writer for each tick. A takeover costs a few ticks of inputs |

No protocol can make the write and the record of it atomic, so the breaker's feedback is that record. Waiting for it at every takeover would delay each trip that follows a crash by 2 s.
But a bridge can only have written for a tick that has its input. So the successor waits only if such a tick, or an unknown one, lies after the change of the command.

A first rule for who sends was "the owner of the newest sealed tick". With two ticks in flight, two bridges can then alternate forever, and neither ever sees a hold-off without the other.
That was found on paper. Now both stop when they see the other's input, and start again after a random delay.

The first run with real processes showed a second hole. A bridge that resumed from a pause sent inputs before it had read the answers, and took half of the stations back.
That was safe, but a bridge that can send and never hears would keep winning ticks, and the other would never see a hold-off without it. So a bridge stops sending when its answers are overdue.

The first limit for that, half a second, made a slow cluster worse. In one run with 1,200 stations, both bridges competed after the pause, and after the kill 244 of 400 trips expired, each with an alarm.
That run's cluster logs were not kept, so its cause is not proven, but reading the code showed two defects that fit. A stall of the cluster stopped the active bridge, so its standby saw empty ticks and competed.
And the client did not report a tick whose answer came over a second late unless it had sent an input; such a tick counted as another bridge's, and restarted the hold-off.
Now a bridge that is sending continues for 3 s, only one that has paused needs recent answers, and late empty ticks are reported. The benchmark has a stall since.

## What counts as a change

The first command after a start has no predecessor. Writing it closes a breaker that field staff have opened; not writing it loses a trip that was raised during a restart.
A change that is a minute old because a link was down poses the same question, and so does a command that may have been reset and raised again during an outage. So one key, `catch_up`, decides them all, and the default operates nothing and raises an alarm.

## Libraries

Both libraries' codecs run on Netty 4.2, without their own dependencies. Their clients are not used, because they queue a request and reconnect by themselves, so a write could leave after its deadline.

Reading the source of NeoSCADA 0.4.0, its only release in Maven Central, showed that no more than its framing is safe:

| class | defect |
| --- | --- |
| `SingleCommand`, `DoubleCommand` | The select flag is 0x100 in a byte, so a select is sent as an execute |
| `CauseOfTransmission` | The negative flag is 0x100 too, so a refusal of most causes reads as a confirmation |
| `AckBuffer` | Sequence numbers wrap at 32,767 instead of 32,768 |

So the link layer and the ASDUs are the project's own, and the tests have Wireshark's dissector decode every type of both directions.

## What failed

The first version closed the connection unless a Modbus response repeated the written value, as the specification says it does. pymodbus reads the coil back, and the example's trip coil resets itself.
The write counted as unanswered, and with a stuck breaker it was repeated every 1.2 s. Now only the address must match, and an unanswered write is repeated once.

## The JVM

One run each with 1,200 stations on ten cores, before the stall was a phase of the benchmark:

| options | cores of the active bridge | missed of about 240,000 cycles | collection pauses |
| --- | --- | --- | --- |
| Those of short commands: C1, serial collector | 1.42 | 5,588 | Not logged |
| C2, serial collector | 0.88 | 0 | 24 to 130 ms, every 8 s |
| C2, ZGC (chosen) | 1.01 | 0 | Not logged; ZGC collects concurrently |

These single runs do not show which of the two options removed the misses. A pause of 100 ms is enough to start a takeover, which decided for ZGC.

## Checks outside the tests

- Two bridges ran against a station on lib60870 (`7a388e3`): interrogation, 77,000 spontaneous ASDUs across the wrap of the sequence number, a refused and an accepted select with time tags, and an unknown type. The trip was executed once.
- A firewall dropped only the Modbus write, and the bridge was paused or killed while that write was in the kernel's queue. When the rule was removed 2.5 s later, the station received nothing, in both cases.
- Four planted bugs each fail `RedundancyTest`: no wait for another bridge, a hold-off of 0.3 s, no deadline, and sending without answers.
