# Bug 136: a payload that ends in its CRC-32 can be reported accepted for another

**Found by** a model that tested the clients. Two senders of one substation sent different readings, each followed by its little-endian CRC-32. Both
were told "accepted" for 20 of 20 ticks.

**Cause.** An answer names the sealed input by its length and CRC-32, and all such payloads have the same CRC-32.

**Fix.** A cycle record also has a 63-bit hash of the payload ([at first a SHA-256](bug-219-input-hash-stalls-gateways.md)), in the result log too (format 3). A session requests them with a prefix in its
identifier, as the Java and Python clients do. So the protocol keeps version 1, and clients and gateways can be upgraded in either order.

For any other session, the gateway remembers the hashes of the recent inputs, and inverts the CRC in the answer to one that collides.

**Still open:** a client that requests no hashes is still told "accepted" if its colliding input reaches a gateway after that gateway's answer, or
if it asks a gateway that has restarted since. The answer has no other field that such a client compares.
A few milliseconds suffice: a model that tested it got 32 such answers in 97 ticks. Inverting the CRC for every input that the gateway has not yet read would instead
report accepted inputs as refused, and withholding the answer would delay the commands of a sender that skips a tick.

**Cost.** One hash per input at the client and at each gateway, 8 bytes per logged input, and up to 8 MiB per gateway for sessions without hashes.

**Test.** `CycleTest.refusesInputIfAnotherChecksummedPayloadWasSealed`, `SubstationServerTest.sessionWithoutHashesGetsAnotherCrcOnlyIfItsPayloadCollides`, and
`test_client.py`. `SubstationServerTest.sessionWithoutHashesLearnsOfACollisionAfterItsAnswer` is expected to fail.
