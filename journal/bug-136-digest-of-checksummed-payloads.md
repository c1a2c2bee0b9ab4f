# Bug 136: a payload that ends in its CRC-32 can be reported accepted for another

**Found by** a model that tested the clients. Two senders of one substation sent different readings, each followed by its little-endian CRC-32. Both
were told "accepted" for 20 of 20 ticks.

**Cause.** An answer names the sealed input by its length and CRC-32, and all such payloads have the same CRC-32.

**Fix.** A cycle record also has a 63-bit hash of the payload ([at first a SHA-256](bug-219-input-hash-stalls-gateways.md)), in the result log too (format 3). A session requests them with a prefix in its
identifier, as the Java and Python clients do. So the protocol keeps version 1, and clients and gateways can be upgraded in either order.

For any other session, the gateway remembers the hashes of the recent inputs, and inverts the CRC in the answer to one that collides.
That alone left 32 wrong answers in 97 ticks, because the colliding input came a few milliseconds after the answer. So a result with the CRC and length of the session's previous input
now waits for its input of that tick, at most until the input wait ends. Every deadline allows for that.

**Still open:** such a client is still told "accepted" if its colliding input arrives after the input wait, is its first with that CRC since it attached, or if it asks a gateway that has restarted since.
The answer has no other field that it compares. Inverting the CRC for every input that the gateway has not read would report accepted inputs as refused, since another gateway may have read them.

**Why no gateway can close it.** Take two runs in which a gateway has sealed a payload, and has read no input of that tick from the session. In one, the client has sent that payload through another gateway. In the other, it is about to send a colliding one.
The gateway cannot tell them apart, yet the client compares only the CRC and length, so any answer is wrong in one run. Without an answer, a session that sends nothing would get no commands. Only the client can close it, by requesting hashes.

**Failed attempt.** Only payloads that end in their CRC-32 collide in practice, and they all have the CRC `0x2144DF1C`. So the gateway inverted that CRC whenever it had not read the session's input. The open test passed,
and so did all others. But a single sender of such payloads was then told "refused" for every accepted input that one gateway had missed, which any partition or restart causes.
`sessionWithoutHashesIsToldOfAnAcceptedInputThatThisGatewayHasMissed` now shows that.

**Cost.** One hash per input at the client and at each gateway, 8 bytes per logged input, and up to 24 MiB per gateway for sessions without hashes. If such a session skips a tick, its command can
take until the end of the input wait.

**Test.** `CycleTest.refusesInputIfAnotherChecksummedPayloadWasSealed`, `SubstationServerTest.sessionWithoutHashesGetsAnotherCrcOnlyIfItsPayloadCollides`, `resultThatCouldCollideWaitsForTheInputUntilTheInputWaitEnds`, and
`test_client.py`. `SubstationServerTest.sessionWithoutHashesLearnsOfACollisionAfterItsAnswer` is expected to fail.
