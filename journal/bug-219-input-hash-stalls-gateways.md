# Bug 219: hashing large inputs saturates a gateway

**Found by** a model that compared the CPU time of the fixed code with that of `3c718a5`. With 100 substations that send 16,000 bytes at 20 Hz, the
release missed none of 20,000 cycles, and the fixed code 9,721. It was a regression from [bug 136](bug-136-digest-of-checksummed-payloads.md).

**Cause.** Each gateway computed a SHA-256 of every input on its event loop. Gateways run without the optimizing compiler, and so without the JDK's
SHA intrinsics: 140 MB/s at best.

**Fix.** The hash is the payload's remainder modulo a prime near 2^63, at 1.4 GB/s or more. The same load missed no cycle in two runs. The hash only
has to tell apart the inputs of a substation's own senders, which can already send any payload, so it needs no resistance to deliberate collisions.
Python computes it with one `%`.

Enabling the optimizing compiler for SHA-256 alone would have changed how all of a gateway's code is compiled. xxHash and CRC-32C are not in Python's
standard library.

**Test.** `InputHasherTest` checks the definition. No test measures the speed; the scenario above does, with `rig run` and `payload_bytes`.
